// Where and until when a thread sleeps, for other threads to read.
#pragma once

#include <sched.h>

#include <atomic>

#include "core/base/units.h"

namespace feedrelay {

class SleepState {
 public:
  void begin_sleep(Instant deadline) {
    core_.store(sched_getcpu(), std::memory_order_relaxed);
    deadline_.store(deadline, std::memory_order_relaxed);
  }
  void end_sleep() { deadline_.store(kLongAgo, std::memory_order_relaxed); }

  // kLongAgo while the thread runs.
  Instant get_deadline() const { return deadline_.load(std::memory_order_relaxed); }
  // Of the latest sleep, whose timer belongs to that core.
  int get_core() const { return core_.load(std::memory_order_relaxed); }

 private:
  std::atomic<Instant> deadline_ = kLongAgo;
  std::atomic<int> core_ = 0;
};

}  // namespace feedrelay
