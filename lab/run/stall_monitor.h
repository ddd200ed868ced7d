// Measures how late this machine runs a thread that does nothing but sleep.
#pragma once

#include <atomic>
#include <thread>

#include "lab/emulator/scenario_clock.h"
#include "lab/emulator/thread_setup.h"

namespace feedrelay::lab {

class StallMonitor {
 public:
  struct Stall {
    Duration time{};
    Duration length{};
  };

  // Stalls before time zero do not count.
  explicit StallMonitor(const ScenarioClock& clock)
      : thread_([this, &clock](const std::stop_token& stop) {
          set_up_thread("stall-monitor");
          for (Duration time = clock.read_time(); !stop.stop_requested();) {
            std::this_thread::sleep_for(kSleepTime);
            const Duration previous_time = std::exchange(time, clock.read_time());
            const Duration length = time - previous_time - kSleepTime;
            if (previous_time >= 0s && length > longest_stall_.length) longest_stall_ = {previous_time, length};
          }
        }) {}

  // Returns the longest stall.
  Stall stop() {
    thread_ = {};
    return longest_stall_;
  }

 private:
  static constexpr Duration kSleepTime = 1ms;

  Stall longest_stall_;
  std::jthread thread_;
};

}  // namespace feedrelay::lab
