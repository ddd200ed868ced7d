// Derives a clock of steady rate from the kernel's clocks. A time service changes the rate of CLOCK_MONOTONIC by up to
// 10% while it corrects the wall clock, and a suspend stops it. Peers cannot tell either from a change of the route.
#pragma once

#include "core/base/units.h"

namespace feedrelay {

// The filtered clock starts at CLOCK_MONOTONIC, and follows it while its rate is within kMaxRateCorrection of
// CLOCK_MONOTONIC_RAW. It leaves out the rest of a faster slew, which thus acts like a step of the wall clock, and it
// counts the time of a suspend.
class SlewFilter {
 public:
  // NTP's limit for the frequency error of an oscillator.
  static constexpr double kMaxRateCorrection = 500e-6;

  // The same moment on CLOCK_MONOTONIC_RAW, CLOCK_BOOTTIME and CLOCK_MONOTONIC.
  struct Sample {
    Duration raw_time{};
    Duration boot_time{};
    Duration monotonic_time{};
  };

  // The filtered clock is this plus get_offset. Neither ever decreases, so they need not be read atomically.
  static Duration scale_raw_time(Duration raw_time) { return raw_time - scale_duration(raw_time, kMaxRateCorrection); }

  explicit SlewFilter(const Sample& first);
  void add_sample(const Sample& sample);
  Duration get_offset() const { return offset_; }

 private:
  Duration raw_time_;
  Duration suspended_time_;
  Duration excluded_time_;  // Of CLOCK_BOOTTIME.
  Duration offset_;
};

}  // namespace feedrelay
