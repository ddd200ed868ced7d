// The timers of thousands of subscriptions. Setting one touches no other timer, unlike in a tree or a heap.
#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "core/base/prefetch.h"
#include "core/base/units.h"

namespace feedrelay::lab {

// An Owner has a public member `timer_tick`, which starts as kNoTick, and outlives the wheel's last run.
template <class Owner>
class TimerWheel {
 public:
  static constexpr int64_t kNoTick = INT64_MAX;

  explicit TimerWheel(Instant now) : next_tick_(now.time_since_epoch() / kResolution) {}

  // The timer expires within kResolution after `deadline`, or else earlier: an earlier deadline is not postponed.
  void set_deadline(Owner& owner, Instant deadline) {
    if (deadline >= kNever) return;
    const int64_t tick =
        std::clamp(deadline.time_since_epoch() / kResolution + 1, next_tick_, next_tick_ + kTickCount - 1);
    if (tick >= owner.timer_tick) return;
    owner.timer_tick = tick;
    get_bucket(tick).push_back(&owner);
  }

  // Calls on_expiry(owner) for each timer that is due. It may set deadlines.
  template <class Callback>
  void run_timers(Instant now, const Callback& on_expiry) {
    while (next_tick_ <= now.time_since_epoch() / kResolution) {
      const int64_t tick = next_tick_++;
      due_owners_.swap(get_bucket(tick));
      for (size_t index = 0; index < due_owners_.size(); ++index) {
        if (index + 3 < due_owners_.size()) prefetch_object(*due_owners_[index + 3]);
        if (index + 2 < due_owners_.size()) due_owners_[index + 2]->prefetch_members();
        if (index + 1 < due_owners_.size()) due_owners_[index + 1]->prefetch_buffers();
        Owner& owner = *due_owners_[index];
        if (owner.timer_tick != tick) continue;
        owner.timer_tick = kNoTick;
        on_expiry(owner);
      }
      due_owners_.clear();
    }
  }

 private:
  static constexpr Duration kResolution = 125us;
  static constexpr int64_t kTickCount = 2048;

  std::vector<Owner*>& get_bucket(int64_t tick) { return buckets_[static_cast<size_t>(tick % kTickCount)]; }

  int64_t next_tick_;
  std::array<std::vector<Owner*>, kTickCount> buckets_;
  std::vector<Owner*> due_owners_;
};

}  // namespace feedrelay::lab
