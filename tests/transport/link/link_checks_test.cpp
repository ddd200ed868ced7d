// The three measurements by which a receiver judges a link: its deliveries, its loss and its trains.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "core/base/random.h"
#include "transport/link/delivery_check.h"
#include "transport/link/loss_check.h"
#include "transport/link/timing.h"
#include "transport/link/train_meter.h"

namespace feedrelay {
namespace {

constexpr Duration kDelay = 2500ms;
constexpr Duration kInterval = 20ms;

class DeliveryCheckTest : public testing::Test {
 protected:
  static constexpr Duration kMaxDeficit = 250ms;
  static constexpr Duration kRepairTimeout = 500ms;

  // The upstream receives `supply`, and the link carries up to `capacity`, both as multiples of the feed's rate.
  // Returns true if the link counted as failing at any time.
  bool deliver_for(Duration duration, double supply, double capacity) {
    bool has_failed = false;
    for (Duration time{}; time < duration; time += kInterval) {
      backlog += scale_duration(kInterval, supply);
      const Duration delivered = std::min(backlog, scale_duration(kInterval, capacity));
      backlog -= delivered;
      check.add_rate_sample(kInterval, delivered, backlog, kMaxDeficit);
      has_failed |= is_failing();
    }
    return has_failed;
  }
  bool is_failing() const { return check.is_failing(kMaxDeficit, kRepairTimeout); }
  void report_holes(Duration time, const std::vector<SequenceRange>& holes) { check.add_loss_sample(time, holes); }

  DeliveryCheck check;
  Duration backlog{};
};

TEST_F(DeliveryCheckTest, ALinkJustBelowTheFeedsRateFailsWhenItsDeficitReachesTheLimit) {
  EXPECT_FALSE(deliver_for(4s, 1, 0.94));
  EXPECT_TRUE(deliver_for(400ms, 1, 0.94));
  deliver_for(1s, 1, 1.25);
  EXPECT_FALSE(is_failing());
}

TEST_F(DeliveryCheckTest, AFaultFurtherUpstreamAndItsCatchUpDoNotFailTheLink) {
  EXPECT_FALSE(deliver_for(2s, 0, 1.25));
  EXPECT_FALSE(deliver_for(kInterval, 100, 1.25));
  EXPECT_FALSE(deliver_for(10s, 1, 1.25));
}

TEST_F(DeliveryCheckTest, KeyframesDoNotFailALinkWithTheFeedsMeanRate) {
  for (int index = 0; index < 10; ++index) {
    EXPECT_FALSE(deliver_for(kInterval, 25.5, 1));
    EXPECT_FALSE(deliver_for(1s - kInterval, 0.5, 1));
  }
}

TEST_F(DeliveryCheckTest, EarlierCatchUpDoesNotHideAStall) {
  deliver_for(10s, 3, 3);
  EXPECT_TRUE(deliver_for(kMaxDeficit + 2 * kInterval, 1, 0));
}

TEST_F(DeliveryCheckTest, OneHoleThatIsNeverFilledFailsTheLink) {
  for (Duration time{}; time <= kRepairTimeout; time += kInterval) {
    const auto newest = static_cast<Sequence>(100 + time / kInterval);
    report_holes(time, {{5, 6}, {newest, newest + 1}});
    EXPECT_FALSE(is_failing());
  }
  report_holes(kRepairTimeout + kInterval, {{5, 6}});
  EXPECT_TRUE(is_failing());
  report_holes(kRepairTimeout + 2 * kInterval, {});
  EXPECT_FALSE(is_failing());
}

TEST_F(DeliveryCheckTest, ConstantLossThatIsRepairedDoesNotFailTheLink) {
  // Every report lists 20 holes, and each hole stays for 20 reports.
  for (Sequence oldest = 0; oldest < 1000; ++oldest) {
    report_holes(kInterval * oldest, {{oldest, oldest + 20}});
    ASSERT_FALSE(is_failing());
  }
}

class LossCheckTest : public testing::Test {
 protected:
  // Sends 30 packets per interval. Returns true if the link counted as lossy at any time.
  bool send_for(Duration duration, double loss_fraction) {
    const Instant start_time = now;
    while (now < start_time + duration) {
      uint64_t received_count = 0;
      for (int index = 0; index < 30; ++index) received_count += random.draw_fraction() < loss_fraction ? 0 : 1;
      check.add_packets(now += kInterval, 30, received_count);
    }
    return check.get_lossy_time() > start_time;
  }

  LossCheck check;
  Random random{1};
  Instant now{1000s};
};

TEST_F(LossCheckTest, TheLossOfAHealthyLinkPasses) { EXPECT_FALSE(send_for(1h, 0.05)); }

TEST_F(LossCheckTest, BurstsAtTheLossRateOfAHealthyLinkPass) {
  for (int index = 0; index < 100; ++index) {
    ASSERT_FALSE(send_for(2 * kInterval, 1));
    ASSERT_FALSE(send_for(38 * kInterval, 0));
  }
}

TEST_F(LossCheckTest, AnInterruptionThatOneSampleReportsPasses) {
  check.add_packets(now, 10'000, 0);
  EXPECT_EQ(check.get_lossy_time(), kLongAgo);
}

TEST_F(LossCheckTest, HeavyLossIsNoticedAndForgottenWithinAFifthOfTheDelay) {
  send_for(1min, 0);
  EXPECT_TRUE(send_for(kDelay / 5, 0.25));
  EXPECT_LT(check.get_lossy_duration(), kDelay / 5);
  send_for(1min, 0.5);
  EXPECT_GT(check.get_lossy_duration(), 59s);
  send_for(kDelay / 5, 0.01);
  EXPECT_FALSE(send_for(1min, 0.01));
}

TEST_F(LossCheckTest, LossThatEndedWhileTheLinkWasIdleDoesNotReturn) {
  ASSERT_TRUE(send_for(kDelay, 0.5));
  const Instant lossy_time = check.get_lossy_time();
  for (int index = 0; index < 12; ++index) check.add_packets(now += 1s, 1, 1);
  EXPECT_FALSE(send_for(kDelay, 0));
  EXPECT_EQ(check.get_lossy_time(), lossy_time);
}

TEST_F(LossCheckTest, CountsOfSinglePacketsAddUp) {
  for (int index = 0; index < 1000; ++index) check.add_packets(now, 1, index % 20 == 0 ? 0 : 1);
  EXPECT_EQ(check.get_lossy_time(), kLongAgo);
  for (int index = 0; index < 1000; ++index) check.add_packets(now, 1, index % 4 == 0 ? 0 : 1);
  EXPECT_EQ(check.get_lossy_time(), now);
}

// Plays the upstream of a TrainMeter.
struct TrainLink {
  TrainRequest request_train() { return meter.request_train(now, feed_rate, kDelay); }
  // The path has `rate_factor` times the feed's rate.
  void deliver_train(TrainRequest train, double rate_factor, size_t path_index = 0) {
    for (size_t index = 0; index < train.length; ++index) {
      now += (feed_rate * rate_factor).get_duration(kFullPacketBytes);
      meter.receive_progress(now, path_index, {.train_id = train.id, .is_train = true});
    }
  }
  bool deliver_progress(TrainRequest train) { return meter.receive_progress(now, 0, {.train_id = train.id}); }
  void measure_rate(double rate_factor) {
    const TrainRequest train = request_train();
    deliver_train(train, rate_factor);
    deliver_progress(train);
  }
  TestResult get_result_after(Duration duration) { return meter.get_result(now += duration, feed_rate, kDelay); }

  DataRate feed_rate = DataRate::from_mbps(20);
  TrainMeter meter;
  Instant now{1000s};
};

class TrainMeterTest : public testing::Test, protected TrainLink {};

TEST_F(TrainMeterTest, AFastTrainIsLossyUntilOnePathHasDeliveredMostOfIt) {
  const TrainRequest train = request_train();
  deliver_train({train.id, static_cast<uint8_t>(train.length / 2)}, 10);
  deliver_progress(train);
  EXPECT_EQ(get_result_after(0s), TestResult::kPassed);
  EXPECT_TRUE(meter.is_lossy());
  deliver_train(train, 10, 1);
  EXPECT_FALSE(meter.is_lossy());
}

RC_GTEST_PROP(TrainMeterRateTest, PassesHealthyLinksAndFailsThoseWithoutSpareRate, (bool is_healthy)) {
  TrainLink link{DataRate::from_mbps(*rc::gen::inRange(64, 100'000) / 1000.0)};
  link.measure_rate(*(is_healthy ? rc::gen::inRange(125, 10'000) : rc::gen::inRange(10, 101)) / 100.0);
  RC_ASSERT(link.get_result_after(kDelay / 10) == (is_healthy ? TestResult::kPassed : TestResult::kFailed));
}

TEST(TrainMeterJitterTest, JitterFailsNoIdleLinkAndPassesNoChokedOne) {
  Random random(1);
  for (const Duration jitter : {15ms, 25ms, 40ms}) {
    for (int trial = 0; trial < 200; ++trial) {
      const bool is_idle = trial % 2 == 0;
      TrainLink link;
      const TrainRequest train = link.request_train();
      const Duration spacing = (link.feed_rate * (is_idle ? 10 : 0.5)).get_duration(kFullPacketBytes);
      std::vector<std::pair<Instant, uint64_t>> arrivals;
      arrivals.reserve(train.length);
      for (int index = 0; index < train.length; ++index)
        arrivals.emplace_back(link.now + index * spacing + random.draw_duration(0s, jitter), index);
      std::ranges::sort(arrivals);
      for (const auto& [time, index] : arrivals)
        link.meter.receive_progress(link.now = time, 0, {.sent_count = index, .train_id = train.id, .is_train = true});
      link.deliver_progress(train);
      EXPECT_EQ(link.get_result_after(kDelay / 10), is_idle ? TestResult::kPassed : TestResult::kFailed) << trial;
    }
  }
}

TEST_F(TrainMeterTest, TheRatesOfPathsAddUp) {
  const TrainRequest train = request_train();
  deliver_train(train, 0.7);
  EXPECT_TRUE(deliver_progress(train));
  EXPECT_EQ(get_result_after(10ms), TestResult::kPending);
  deliver_train(train, 0.7, 1);
  EXPECT_EQ(get_result_after(0ms), TestResult::kPassed);
  EXPECT_FALSE(meter.has_spare_capacity(feed_rate));
  EXPECT_TRUE(meter.has_spare_capacity(feed_rate * 0.5));
}

TEST_F(TrainMeterTest, OnlyASecondLostTrainFailsTheLink) {
  const TrainRequest first_train = request_train();
  deliver_progress(first_train);
  EXPECT_EQ(get_result_after(kDelay / 10), TestResult::kPending);
  const TrainRequest second_train = request_train();
  EXPECT_NE(second_train.id, first_train.id);
  deliver_progress(second_train);
  EXPECT_EQ(get_result_after(kDelay / 10), TestResult::kFailed);
}

TEST_F(TrainMeterTest, RequestsOneTrainUntilItsResultExpires) {
  const TrainRequest train = request_train();
  now += kDelay;
  EXPECT_EQ(request_train().id, train.id);
  measure_rate(2);
  EXPECT_EQ(request_train().length, 0);
  EXPECT_EQ(get_result_after(kDelay), TestResult::kPending);
  EXPECT_GT(request_train().length, 0);
}

TEST_F(TrainMeterTest, AnEarlierTrainDoesNotCount) {
  const TrainRequest old_train = request_train();
  meter.reset();
  const TrainRequest train = request_train();
  deliver_train(old_train, 10);
  EXPECT_FALSE(deliver_progress(old_train));
  deliver_train(train, 0.9);
  deliver_progress(train);
  EXPECT_EQ(get_result_after(kDelay / 10), TestResult::kFailed);
}

TEST_F(TrainMeterTest, ANewConnectionHasNoResult) {
  measure_rate(2);
  meter.reset();
  EXPECT_EQ(get_result_after(0ms), TestResult::kPending);
}

}  // namespace
}  // namespace feedrelay
