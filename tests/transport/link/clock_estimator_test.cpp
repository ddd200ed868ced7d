#include "transport/link/clock_estimator.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "core/base/random.h"
#include "core/feed/source_clock.h"

namespace feedrelay {
namespace {

struct ClockCase {
  double drift_ppm = 0;
  Duration extra_inbound_delay{};
  Duration extra_outbound_delay{};
  Duration jitter{};
};

class ClockEstimatorTest : public testing::TestWithParam<ClockCase> {};

// The extra delays begin after 10 s, and last for the rest of an hour.
TEST_P(ClockEstimatorTest, StaysWithinFiveMillisecondsOfTheTrueOffset) {
  const ClockCase& parameters = GetParam();
  ClockEstimator estimator;
  Random random(1);
  Duration max_error{};
  for (Duration time{}; time < 1h; time += 70ms) {
    const Duration offset = 1234ms + scale_duration(time, parameters.drift_ppm * 1e-6);
    const int extra_factor = time > 10s ? 1 : 0;
    const Duration inbound =
        75ms + extra_factor * parameters.extra_inbound_delay + random.draw_duration(0s, parameters.jitter);
    const Duration outbound =
        75ms + extra_factor * parameters.extra_outbound_delay + random.draw_duration(0s, parameters.jitter);
    estimator.add_sample(Instant{time}, 0, inbound + offset, outbound - offset);
    if (time > 2s) max_error = std::max(max_error, std::chrono::abs(estimator.get_offset().value_or(0s) - offset));
  }
  EXPECT_LT(to_milliseconds(max_error), 5);
}

INSTANTIATE_TEST_SUITE_P(DriftAndRouteChanges, ClockEstimatorTest,
                         testing::Values(ClockCase{200, 0ms, 0ms, 8ms}, ClockCase{-200, 0ms, 0ms, 8ms},
                                         ClockCase{0, 100ms, 0ms, 3ms}, ClockCase{100, 100ms, 0ms, 3ms},
                                         ClockCase{-100, 100ms, 0ms, 3ms}, ClockCase{100, 0ms, 100ms, 3ms},
                                         ClockCase{-100, 0ms, 100ms, 3ms}, ClockCase{100, 30ms, 60ms, 3ms}));

TEST(ClockEstimatorQueueTest, IgnoresASampleWithANegativeRoundTrip) {
  ClockEstimator estimator;
  for (int index = 0; index < 10; ++index)
    estimator.add_sample(Instant{index * 1s}, 0, 1010ms, index == 5 ? -2990ms : -990ms);
  EXPECT_EQ(estimator.get_offset(), 1000ms);
  EXPECT_EQ(estimator.get_round_trip(), 20ms);
}

// The true offset is 1 s. Each direction takes 10 ms, and the inbound one has a queue of 200 ms.
Duration estimate_offset_behind_queue(std::vector<ClockEstimate> prior_estimates) {
  ClockEstimator estimator;
  estimator.set_prior_estimates(std::move(prior_estimates));
  EXPECT_FALSE(estimator.get_offset());
  for (size_t index = 0; index < 200; ++index) estimator.add_sample(Instant{index * 50ms}, index % 2, 1210ms, -990ms);
  return estimator.get_offset().value_or(0s);
}

TEST(ClockEstimatorPriorTest, AdoptsTheEstimateWithTheShortestRoundTrip) {
  EXPECT_EQ(estimate_offset_behind_queue({{1030ms, 80ms}, {1000ms, 20ms}, {1020ms, 60ms}}), 1000ms);
}

TEST(ClockEstimatorPriorTest, IgnoresEstimatesOfOtherClocksAndWorseOnes) {
  EXPECT_EQ(estimate_offset_behind_queue({{900ms, 20ms}, {1300ms, 20ms}, {1050ms, 300ms}, {1050ms, -1s}}), 1100ms);
}

TEST(ClockEstimatorPriorTest, CorrectsAWrongEstimateOnceTheQueueHasDrained) {
  ClockEstimator estimator;
  estimator.set_prior_estimates({{1050ms, 20ms}});
  estimator.add_sample(Instant{}, 0, 1210ms, -990ms);
  estimator.add_sample(Instant{1s}, 0, 1010ms, -990ms);
  EXPECT_EQ(estimator.get_offset(), 1000ms);
  EXPECT_TRUE(estimator.get_estimate(Instant{50s}));
  EXPECT_FALSE(estimator.get_estimate(Instant{70s}));
}

TEST(ClockEstimatorQueueTest, IgnoresAQueueThatMovesToTheOtherDirection) {
  ClockEstimator estimator;
  for (Duration time{}; time < 15s; time += 100ms) {
    const Duration inbound_queue = time >= 3s && time < 9s ? 130ms : 0ms;
    const Duration outbound_queue = time >= 9s ? 130ms : 0ms;
    estimator.add_sample(Instant{time}, 0, 75ms + inbound_queue + 1234ms, 75ms + outbound_queue - 1234ms);
    ASSERT_EQ(estimator.get_offset(), 1234ms) << to_seconds(time);
  }
}

class ClockEstimatorPauseTest : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(PathCounts, ClockEstimatorPauseTest, testing::Values(1, 2));

// A new link's first messages wait during a pause, and the next ones come after another pause.
TEST_P(ClockEstimatorPauseTest, CorrectsTheOffsetOfSamplesThatWaitedInASocket) {
  ClockEstimator estimator;
  const auto add_samples = [&](Duration time, Duration wait) {
    for (size_t path = 0; path < GetParam(); ++path)
      estimator.add_sample(Instant{time}, path, 30ms + wait + 1234ms, 30ms - 1234ms);
  };
  for (Duration wait = 1500ms; wait > 1s; wait -= 100ms) add_samples(0s, wait);
  for (Duration time = 4s; time < 5s; time += 100ms) add_samples(time, 0s);
  EXPECT_EQ(estimator.select_offset(0s), 1234ms);
  EXPECT_EQ(estimator.get_round_trip(), 60ms);
}

TEST(ClockEstimatorQueueTest, DoesNotTakeADrainingQueueForASteadyRoundTrip) {
  ClockEstimator estimator;
  for (Duration time{}; time < 10s; time += 100ms)
    estimator.add_sample(Instant{time}, 0, 30ms + std::max<Duration>(5s - time, 0s) / 10 + 1234ms, 30ms - 1234ms);
  EXPECT_EQ(estimator.select_offset(0s), 1234ms);
}

// Both paths lose 50 ms in one direction, the first after 5 s and the second at `second_change_time`. Until then,
// that direction's delay varies by up to `variation`. By default the wall clocks are far off.
Duration estimate_offset_after_shortening(Duration second_change_time, Duration variation, Duration host_offset = 0s) {
  ClockEstimator estimator;
  for (Duration time{}; time < 30s; time += 100ms) {
    const Duration queue = variation * (time / 100ms % 5) / 4;
    estimator.add_sample(Instant{time}, 0, 75ms + 1234ms, (time < 5s ? 75ms + queue : 25ms) - 1234ms);
    estimator.add_sample(Instant{time}, 1, 80ms + 1234ms, (time < second_change_time ? 80ms + queue : 30ms) - 1234ms);
  }
  return estimator.select_offset(host_offset);
}

TEST(ClockEstimatorRouteTest, IgnoresAShorterDirectionWhileAnotherPathConfirmsTheOffset) {
  EXPECT_EQ(estimate_offset_after_shortening(1h, 20ms), 1234ms);
  EXPECT_EQ(estimate_offset_after_shortening(1h, 0ms), 1234ms);
}

TEST(ClockEstimatorRouteTest, CorrectsTheOffsetOnceAQueueOfAllPathsHasDrained) {
  EXPECT_EQ(estimate_offset_after_shortening(5s, 20ms), 1259ms);
}

TEST(ClockEstimatorRouteTest, IgnoresAShorterDirectionOfAllPathsAfterASteadyRoundTrip) {
  EXPECT_EQ(estimate_offset_after_shortening(5s, 3ms), 1234ms);
  EXPECT_EQ(estimate_offset_after_shortening(5s, 0ms, 1235ms), 1234ms);
}

// The samples are those of the shorter direction above. Only the wall clocks differ.
TEST(ClockEstimatorRouteTest, CorrectsTheOffsetOnceAConstantQueueOfAllPathsHasDrained) {
  EXPECT_EQ(estimate_offset_after_shortening(5s, 0ms, 1257ms), 1259ms);
}

// The local clock gains `shift` within `shift_duration`. Returns the largest error from `settling_time` after that.
Duration measure_error_after_shift(Duration shift, Duration shift_duration, Duration settling_time, uint64_t seed) {
  Random random(seed);
  const Duration start_time = random.draw_duration(10s, 13s);
  const auto get_offset = [&](Duration time) {
    return scale_duration(shift, std::clamp(to_seconds(time - start_time) / to_seconds(shift_duration), 0.0, 1.0));
  };
  ClockEstimator estimator;
  SourceClock clock(0s, 1s);
  std::array<Duration, 2> outbound{};
  Duration max_error{};
  for (Duration time{}; time < 40s; time += 100ms) {
    for (size_t path = 0; path <= seed % 2; ++path) {
      if (time % 700ms == 0s) outbound[path] = random.draw_duration(75ms, 78ms) - get_offset(time);
      estimator.add_sample(Instant{time}, path, random.draw_duration(75ms, 78ms) + get_offset(time), outbound[path]);
    }
    clock.update(Instant{time}, estimator.select_offset(1h), estimator.get_round_trip(), {.offset = 1h});
    if (time > start_time + shift_duration + settling_time)
      max_error = std::max(max_error, std::chrono::abs(clock.get_offset() - get_offset(time)));
  }
  return max_error;
}

// An expected failure: the minima from before and after the slew add up to a round trip that never existed. SlewFilter
// prevents such input, unless the raw clock shifts too.
TEST(ClockEstimatorShiftTest, KnownFailureRecoversFromAFastSlew) {
  const Duration offset_error = measure_error_after_shift(100ms, 1200ms, 7s, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(offset_error, 20ms), "offset_error");
}

// An expected failure: a symmetric path with an offset of 1,284 ms gives the same samples.
TEST(ClockEstimatorRouteTest, KnownFailureFindsTheOffsetOfAnInitiallyAsymmetricPath) {
  ClockEstimator estimator;
  for (Duration time{}; time < 30s; time += 100ms) estimator.add_sample(Instant{time}, 0, 105ms + 1234ms, 5ms - 1234ms);
  const Duration offset_error = std::chrono::abs(estimator.select_offset(0s) - 1234ms);
  EXPECT_LE(offset_error, 50ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(offset_error, 20ms), "offset_error");
}

}  // namespace
}  // namespace feedrelay
