// Decides from a live pull's own data whether its link delivers what the upstream holds.
#pragma once

#include <algorithm>
#include <span>
#include <utility>

#include "core/base/ids.h"
#include "core/base/units.h"

namespace feedrelay {

// A link fails by a lack of rate or by loss. Neither test reacts to packets that the upstream lacks too, to a keyframe
// or to catch-up, so a node never blames its link for a fault further upstream.
class DeliveryCheck {
 public:
  // The link has delivered `delivered` of the feed's playing time, in place of `required`. `backlog` is the playing
  // time that still waits at the upstream, or in the link's queue.
  void add_rate_sample(Duration required, Duration delivered, Duration backlog, Duration max_deficit) {
    // No more was required than has been waiting.
    deficit_ += std::min(required, std::exchange(backlog_, backlog) + delivered) - delivered;
    deficit_ = std::clamp<Duration>(deficit_, 0s, std::min(backlog, 2 * max_deficit));
  }

  // `missing` are the packets that the upstream has sent and that should have arrived, in ascending order. `now`
  // is on a clock that stops while the link is silent.
  void add_loss_sample(Duration now, std::span<const SequenceRange> missing) {
    if (missing.empty() || missing.front().begin >= watched_end_) {
      watch_start_ = now;
      watched_end_ = missing.empty() ? 0 : missing.back().end;
    }
    repair_time_ = now - watch_start_;
  }

  Duration get_backlog() const { return backlog_; }
  Duration get_deficit() const { return deficit_; }
  // True if the link has fallen behind the feed's rate by `max_deficit`, or has not filled a hole in `repair_timeout`.
  bool is_failing(Duration max_deficit, Duration repair_timeout) const {
    return deficit_ > max_deficit || repair_time_ > repair_timeout;
  }

 private:
  Duration deficit_{};
  Duration backlog_{};
  Sequence watched_end_ = 0;  // The holes before it were reported at watch_start_.
  Duration watch_start_{};
  Duration repair_time_{};
};

}  // namespace feedrelay
