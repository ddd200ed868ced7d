#include "runtime/clock.h"

#include <sys/timex.h>

#include <algorithm>
#include <ctime>
#include <fstream>

#include "base/random.h"

namespace feedrelay {
namespace {

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

HostClock read_kernel_clock() {
  timex state{};
  const int status = ntp_adjtime(&state);
  if (status < 0 || status == TIME_ERROR) return {};
  const Duration time =
      std::chrono::seconds{state.time.tv_sec} + state.time.tv_usec * ((state.status & STA_NANO) != 0 ? 1ns : 1000ns);
  return {time - read_clock(CLOCK_MONOTONIC), state.maxerror * 1us};
}

}  // namespace

Instant read_monotonic_clock() { return Instant{read_clock(CLOCK_MONOTONIC)}; }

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
