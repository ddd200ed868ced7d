#include "platform/clock.h"

#include <sys/timex.h>

#include <algorithm>
#include <atomic>
#include <ctime>
#include <fstream>
#include <mutex>

#include "core/base/random.h"
#include "platform/slew_filter.h"

namespace feedrelay {
namespace {

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

// Reads again if the thread was preempted between two readings.
SlewFilter::Sample read_filter_sample() {
  constexpr int kMaxAttemptCount = 5;
  constexpr Duration kMaxReadDuration = 5us;
  for (int attempt = 1;; ++attempt) {
    const SlewFilter::Sample sample{read_clock(CLOCK_MONOTONIC_RAW), read_clock(CLOCK_BOOTTIME),
                                    read_clock(CLOCK_MONOTONIC)};
    if (attempt == kMaxAttemptCount || read_clock(CLOCK_MONOTONIC_RAW) - sample.raw_time < kMaxReadDuration)
      return sample;
  }
}

class FilteredClock {
 public:
  Duration read_time() {
    const Duration raw_time = read_clock(CLOCK_MONOTONIC_RAW);
    if (const Duration age = raw_time - sample_time_.load(); age > kSampleInterval) update_offset(age);
    return SlewFilter::scale_raw_time(raw_time) + offset_.load();
  }
  Duration get_lead() const { return lead_; }

 private:
  // The clock falls behind by a microsecond in the first interval, and by 0.1 ms in the second.
  static constexpr Duration kSampleInterval = 1ms;
  static constexpr Duration kMaxSampleAge = 100ms;
  static constexpr Duration kMinLeadStep = 1ms;

  void update_offset(Duration sample_age) {
    std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock && sample_age < kMaxSampleAge) return;
    if (!lock) lock.lock();
    const SlewFilter::Sample sample = read_filter_sample();
    filter_.add_sample(sample);
    offset_ = filter_.get_offset();
    const Duration lead = SlewFilter::scale_raw_time(sample.raw_time) + filter_.get_offset() - sample.monotonic_time;
    if (std::chrono::abs(lead - get_lead()) > kMinLeadStep) lead_ = lead;
    sample_time_ = sample.raw_time;
  }

  std::mutex mutex_;
  SlewFilter filter_{read_filter_sample()};
  std::atomic<Duration> offset_ = filter_.get_offset();
  std::atomic<Duration> sample_time_ = Duration{};  // On the raw clock.
  std::atomic<Duration> lead_ = Duration{};
};

FilteredClock& get_filtered_clock() {
  static FilteredClock clock;
  return clock;
}

HostClock read_kernel_clock() {
  timex state{};
  const int status = ntp_adjtime(&state);
  if (status < 0 || status == TIME_ERROR) return {};
  const Duration time =
      std::chrono::seconds{state.time.tv_sec} + state.time.tv_usec * ((state.status & STA_NANO) != 0 ? 1ns : 1000ns);
  return {time - read_monotonic_clock().time_since_epoch(), state.maxerror * 1us};
}

}  // namespace

Instant read_monotonic_clock() { return Instant{get_filtered_clock().read_time()}; }

Duration read_monotonic_clock_lead() { return get_filtered_clock().get_lead(); }

WallTime read_wall_clock() { return WallTime{read_clock(CLOCK_REALTIME)}; }

Duration read_thread_cpu_time() { return read_clock(CLOCK_THREAD_CPUTIME_ID); }

ClockPair read_clock_pair() {
  constexpr int kSampleCount = 3;
  ClockPair best;
  Duration best_interval = Duration::max();
  for (int sample = 0; sample < kSampleCount; ++sample) {
    const Instant before = read_monotonic_clock();
    const WallTime wall_time = read_wall_clock();
    const Duration interval = read_monotonic_clock() - before;
    if (interval >= best_interval) continue;
    best_interval = interval;
    best = {before + interval / 2, wall_time};
  }
  return best;
}

HostClock read_host_clock() {
  thread_local HostClock kernel_clock;
  thread_local Instant expiry = kLongAgo;
  const ClockPair now = read_clock_pair();
  if (now.monotonic_time >= expiry) {
    expiry = now.monotonic_time + 1s;
    kernel_clock = read_kernel_clock();
  }
  // The bound does not cover a step since it was read, or a clock that differs from the kernel's in this process.
  const Duration offset = now.wall_time.time_since_epoch() - now.monotonic_time.time_since_epoch();
  return {offset,
          std::min(kernel_clock.max_error + std::chrono::abs(offset - kernel_clock.offset), kUnsynchronizedClockError)};
}

uint64_t read_monotonic_clock_id() {
  std::string boot_id;
  if (!(std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id)) return 0;
  const Duration suspended_time = read_clock(CLOCK_BOOTTIME) - read_clock(CLOCK_MONOTONIC);
  return hash_text(boot_id + std::to_string(std::chrono::round<std::chrono::seconds>(suspended_time).count()));
}

}  // namespace feedrelay
