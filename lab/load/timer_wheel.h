// The timers of thousands of subscriptions. Setting one touches no other timer, unlike in a tree or a heap.
#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "core/base/prefetch.h"
#include "core/base/units.h"

namespace feedrelay::lab {

// An Owner has a public member `timer_tick`, which starts as kNoTick, and outlives the wheel's last run. Before its
// timer expires, prefetch_stage is called with each number below its kPrefetchStageCount.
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
    for (; next_tick_ <= now.time_since_epoch() / kResolution; ++next_tick_) {
      for (Owner* owner : get_bucket(next_tick_)) due_owners_.push_back(owner);
      get_bucket(next_tick_).clear();
    }
    // Each owner passes through a pipeline, whose stages load what the one before has found the address of.
    constexpr size_t kDepth = Owner::kPrefetchStageCount + 1;
    for (size_t step = 0; step < due_owners_.size() + kDepth; ++step) {
      for (size_t stage = 0; stage <= std::min(step, kDepth); ++stage) {
        if (step - stage >= due_owners_.size()) continue;
        Owner& owner = *due_owners_[step - stage];
        if (stage == 0) {
          prefetch_object(owner);
        } else if (owner.timer_tick >= next_tick_) {
          continue;
        } else if (stage < kDepth) {
          owner.prefetch_stage(stage - 1);
        } else {
          owner.timer_tick = kNoTick;
          on_expiry(owner);
        }
      }
    }
    due_owners_.clear();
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
