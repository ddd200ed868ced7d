// Whether a relay's feed needs any capacity.
#pragma once

#include <algorithm>

#include "core/feed/feed.h"

namespace feedrelay {

// True if nothing has been published for half of the margin with which `feed` arrives. A feed that this node or an
// upstream has shed may have packets that it lacks.
inline bool is_off_air(Instant now, const Feed& feed) {
  if (feed.get_offer().shortage != Shortage::kNone) return false;
  const Epoch* epoch = feed.find_newest_epoch();
  return epoch == nullptr || epoch->is_source_silent(now + std::max<Duration>(epoch->get_arrival_margin(), 0s) / 2);
}

}  // namespace feedrelay
