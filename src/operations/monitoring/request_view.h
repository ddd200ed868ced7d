// The requesters of the network view: those that are without service now, and those that were refused for good.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "operations/monitoring/telemetry.h"

namespace feedrelay {

// One entry for each region, rights-holder, state and reason. A requester that asks several gateways counts once.
nlohmann::json create_request_views(const NetworkConfig& config, const NodeSummaries& summaries);
// The fields of `region` that sum up those `views`.
nlohmann::json count_requests(const nlohmann::json& views, const std::string& region);

}  // namespace feedrelay
