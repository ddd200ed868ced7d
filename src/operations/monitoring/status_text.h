// The output of `feedrelay status`.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace feedrelay {

// `status` is the document at /status, and `view` the one at /network.
std::string format_process_status(const nlohmann::json& status);
std::string format_network_status(const nlohmann::json& view);
// Of the document of /versions.
std::string format_version_status(const nlohmann::json& view);

// True only in the state on_air.
bool is_network_healthy(const nlohmann::json& view);

}  // namespace feedrelay
