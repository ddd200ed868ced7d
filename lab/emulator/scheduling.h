// Ranks the threads and processes of a run, which would have machines of their own in a real network.
// journal/thousand-nodes.md compares the options.
#pragma once

#include <sched.h>
#include <sys/resource.h>

#include <cstdint>

#include "base/units.h"

namespace feedrelay::lab {

// With a longer delay, relays can wait for a core, and only releases cannot.
inline constexpr Duration kMinRankedDelay = 1s;

enum class Priority : uint8_t { kIdle, kLow, kNormal, kRealTime };

// Applies to the calling thread, as far as that is permitted. Safe after vfork.
inline void set_priority(Priority priority) {
  constexpr int kLowNiceIncrement = 5;
  const sched_param parameters{.sched_priority = priority == Priority::kRealTime ? 1 : 0};
  if (priority == Priority::kIdle) sched_setscheduler(0, SCHED_IDLE, &parameters);
  if (priority == Priority::kLow) setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + kLowNiceIncrement);
  if (priority == Priority::kRealTime) sched_setscheduler(0, SCHED_RR, &parameters);
}

inline Priority choose_subscriber_priority(Duration delay) {
  return delay > kMinRankedDelay ? Priority::kRealTime : Priority::kNormal;
}

}  // namespace feedrelay::lab
