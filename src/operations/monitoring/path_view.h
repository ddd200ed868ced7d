// The paths of the network view. A link's state counts against its paths only if neither of its ends explains it.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "operations/monitoring/telemetry.h"

namespace feedrelay {

// The paths into gateways from the nodes of `sender_role`: other regions' gateways, or the own region's ingests.
nlohmann::json create_path_views(const NetworkConfig& config, const NodeSummaries& summaries, Role sender_role);

}  // namespace feedrelay
