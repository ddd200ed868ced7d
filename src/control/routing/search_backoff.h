// Limits the share of time in which a feed that stays late searches for other sources.
#pragma once

#include <algorithm>

#include "core/base/units.h"

namespace feedrelay {

// A search that helps ends within 1.5 delays. One that does not has a cause that all upstreams share, such as
// congestion, which its queries, hedges and detours prolong. Each pause is twice as long as the one before, up to eight
// delays.
class SearchBackoff {
 public:
  void update(Instant now, bool is_late, Duration delay) {
    if (!is_late) {
      *this = {};
    } else if (pause_begin_ == kNever || now >= pause_begin_ + pause_) {
      pause_begin_ = now + delay * 3 / 2;
      pause_ = std::clamp(2 * pause_, 2 * delay, 8 * delay);
    }
  }
  bool is_paused(Instant now) const { return now >= pause_begin_; }
  Instant get_pause_begin() const { return pause_begin_; }

 private:
  Instant pause_begin_ = kNever;
  Duration pause_{};
};

}  // namespace feedrelay
