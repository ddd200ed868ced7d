// The document behind /versions and `feedrelay status --versions`.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "operations/monitoring/telemetry.h"

namespace feedrelay {

// Has `nodes`, with null values for one that is not heard, and `clients`, with one entry for each name and version.
nlohmann::json create_version_view(const NetworkConfig& config, const NodeSummaries& summaries);

}  // namespace feedrelay
