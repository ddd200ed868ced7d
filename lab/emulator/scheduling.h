// Ranks the threads and processes of a run, which would have machines of their own in a real network.
// journal/thousand-nodes.md and journal/slow-host.md compare the options.
#pragma once

#include <sched.h>
#include <sys/resource.h>

#include <algorithm>
#include <cstdint>

#include "core/base/units.h"

namespace feedrelay::lab {

// With a longer delay, relays can wait for a core, and only releases cannot.
inline constexpr Duration kMinRankedDelay = 1s;

// Except for the last two, each value is a nice increment. A thread's share of a full machine follows its weight, so
// the few busy threads need more of it than the many light ones.
enum class Priority : uint8_t {
  kNormal = 0,
  kBusyEdge = 4,
  kArchive = 6,
  kVenue = 9,
  kSmallEdge = 14,
  kBackground = 19,
  kIdle,
  kRealTime
};

// Applies to the calling thread, as far as that is permitted. Safe after vfork.
inline void set_priority(Priority priority) {
  constexpr int kMaxNiceValue = 8;  // Relative to other programs, which must not starve a run.
  const sched_param parameters{.sched_priority = priority == Priority::kRealTime ? 1 : 0};
  if (priority < Priority::kIdle) {
    const int nice_value = getpriority(PRIO_PROCESS, 0);
    setpriority(PRIO_PROCESS, 0,
                std::min(nice_value + static_cast<int>(priority), std::max(nice_value, 0) + kMaxNiceValue));
  } else {
    sched_setscheduler(0, priority == Priority::kIdle ? SCHED_IDLE : SCHED_RR, &parameters);
  }
}

inline Priority choose_subscriber_priority(Duration delay) {
  return delay > kMinRankedDelay ? Priority::kRealTime : Priority::kNormal;
}

}  // namespace feedrelay::lab
