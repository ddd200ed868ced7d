#include "runtime/clock.h"

#include <sys/timex.h>

#include <ctime>

namespace feedrelay {
namespace {

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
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
  thread_local HostClock clock;
  thread_local Instant expiry = kLongAgo;
  const Instant before = read_monotonic_clock();
  if (before < expiry) return clock;
  expiry = before + 1s;
  timex state{};
  const int status = ntp_adjtime(&state);
  const Instant after = read_monotonic_clock();
  if (status < 0) return clock = {read_wall_clock().time_since_epoch() - after.time_since_epoch()};
  const Duration time =
      std::chrono::seconds{state.time.tv_sec} + state.time.tv_usec * ((state.status & STA_NANO) != 0 ? 1ns : 1000ns);
  clock = {time - after.time_since_epoch()};
  if (status != TIME_ERROR) clock.max_error = state.maxerror * 1us + (after - before);
  return clock;
}

}  // namespace feedrelay
