// The document behind /network, the dashboard and `feedrelay status`. docs/monitoring.md lists its fields.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "core/config/network_config.h"
#include "operations/monitoring/delivery_view.h"
#include "operations/monitoring/telemetry.h"

namespace feedrelay {

// Lists every configured node, feed and path between regions, whether or not a summary mentions it.
nlohmann::json create_network_view(const NetworkConfig& config, const NodeSummaries& summaries,
                                   const DeliveryView& delivery);

}  // namespace feedrelay
