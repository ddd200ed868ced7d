// Suspends a relay's searches when they have become the load that keeps its links failing.
#pragma once

#include <algorithm>
#include <cstddef>

#include "core/base/units.h"

namespace feedrelay {

// A fault makes each feed change a few pulls, and each link change its health twice. If links fail because control
// messages overload the nodes or the network between them, every change causes more messages and more changes. So
// changes have a budget. Beyond it the node is *damped*: it follows link state alone, with longer timeouts, which takes
// fewer messages than a healthy network does. Each damping that follows another closely lasts twice as long.
//
// One fault can also fail most links at once, and the node must then search. Its changes end soon, so without lasting
// congestion only changes that go on for more than a delay exhaust the budget.
class ChurnLimiter {
 public:
  struct Sample {
    size_t change_count = 0;  // Of pulls and of link health, since the last update.
    size_t live_feed_count = 0;
    Duration delay{};
    bool is_congested = false;  // Messages keep waiting in this node, or on most of its links.
  };

  void update(Instant now, const Sample& sample);
  bool is_damped(Instant now) const { return now < end_time_; }

 private:
  Instant update_time_ = kLongAgo;
  double change_count_ = 0;  // Less the budget's refill.
  double burst_count_ = 0;   // The changes that have counted recently.
  Instant end_time_ = kLongAgo;
  Duration duration_{};  // Of the last damping.
};

}  // namespace feedrelay
