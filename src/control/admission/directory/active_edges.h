// Which edges of a region a directory uses. core/config/edge_activation.h has the purpose.
#pragma once

#include <vector>

#include "control/admission/directory/region_view.h"

namespace feedrelay {

// Keeps active the edges that have clients, and the first ones in the order of activation: at least
// kMinActiveEdgeCount that can serve, with room for `load` once more. Returns those that were dormant.
std::vector<EdgeView*> activate_edges(Instant now, RegionView& region, DataRate load);

}  // namespace feedrelay
