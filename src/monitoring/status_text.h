// The output of `feedrelay status`.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace feedrelay {

// `status` is the document at /status, and `view` the one at /network.
std::string format_process_status(const nlohmann::json& status);
std::string format_network_status(const nlohmann::json& view);

// True if no node is unhealthy or unreachable, and no path is down, too slow or limited to small packets.
bool is_network_healthy(const nlohmann::json& view);

}  // namespace feedrelay
