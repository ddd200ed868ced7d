// What `feedrelay grant --srt` does in place of writing a profile.
#pragma once

#include "app/cli/command.h"
#include "core/config/network_config.h"

namespace feedrelay {

// Chooses two edges for `holder`, writes their URLs to `output_path`, adds the grant to network.toml and tells the
// nodes.
ExitStatus issue_srt_grant(const std::string& config_path, const Credentials& holder, const std::string& output_path);

}  // namespace feedrelay
