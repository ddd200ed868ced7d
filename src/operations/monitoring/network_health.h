// The one state of the network, and its problems, which the dashboard and `feedrelay status` both show.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "operations/monitoring/delivery_view.h"

namespace feedrelay {

// `view` has the nodes, paths, feeds and regions of a /network document. Lists each cause once, the most severe first.
nlohmann::json assess_network(const nlohmann::json& view, const DeliveryView& delivery);

}  // namespace feedrelay
