#include "platform/slew_filter.h"

#include <gtest/gtest.h>

#include "core/base/random.h"

namespace feedrelay {
namespace {

class SlewFilterTest : public testing::Test {
 protected:
  // CLOCK_MONOTONIC gains `rate` on the raw clock. Returns the time that the filtered clock has counted.
  Duration run_for(Duration duration, double rate, Duration max_read_delay = {}) {
    const Duration start_time = get_time();
    for (const Duration end = clocks_.raw_time + duration; clocks_.raw_time < end;) {
      const Duration step = std::min(random_.draw_duration(1ms, 50ms), end - clocks_.raw_time);
      clocks_.raw_time += step;
      clocks_.boot_time += scale_duration(step, 1 + rate);
      clocks_.monotonic_time += scale_duration(step, 1 + rate);
      const Duration previous_offset = filter_.get_offset();
      const Duration read_delay = random_.draw_duration(0s, max_read_delay);
      filter_.add_sample({clocks_.raw_time, clocks_.boot_time + read_delay, clocks_.monotonic_time + 2 * read_delay});
      EXPECT_GE(filter_.get_offset(), previous_offset);
    }
    return get_time() - start_time;
  }
  Duration get_time() const { return SlewFilter::scale_raw_time(clocks_.raw_time) + filter_.get_offset(); }

  Random random_{1};
  SlewFilter::Sample clocks_{9000h, 9007h, 9001h};
  SlewFilter filter_{clocks_};
};

TEST_F(SlewFilterTest, FollowsACorrectionOfTheOscillatorFrequency) {
  for (const double rate : {0.0, 80e-6, -450e-6, 450e-6}) {
    run_for(10min, rate);
    EXPECT_LT(std::chrono::abs(get_time() - clocks_.monotonic_time), 1us) << rate;
  }
}

TEST_F(SlewFilterTest, DoesNotAccumulateReadErrors) {
  run_for(1h, 80e-6, 200us);
  EXPECT_LT(std::chrono::abs(get_time() - clocks_.monotonic_time), 200us);
}

TEST_F(SlewFilterTest, LeavesOutAFastSlewPermanently) {
  for (const double rate : {0.083, -0.083}) {
    EXPECT_LT(std::chrono::abs(run_for(12s, rate) - 12s), 7ms);
    EXPECT_LT(std::chrono::abs(run_for(10min, 0) - 10min), 2ms);
  }
}

TEST_F(SlewFilterTest, CountsASuspend) {
  clocks_.boot_time += 300ms;
  EXPECT_LT(std::chrono::abs(run_for(1ms, 0) - 301ms), 1us);
}

}  // namespace
}  // namespace feedrelay
