#include "transport/link/uplink_meter.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

constexpr DataRate kDemand = DataRate::from_mbps(1000);

// 40 subscribers whose repairs raise the send rate to `kDemand / (1 - loss)`, as far as the meter allows.
class UplinkMeterTest : public testing::Test {
 protected:
  void run_for(Duration duration) {
    for (const Instant end = sample_.time + duration; sample_.time < end;) {
      const DataRate send_rate = std::min(meter_.get_limit(), kDemand * std::min(1.4, 1 / (1 - loss_)));
      loss_ = std::max(random_loss_, 1 - uplink_rate_ / send_rate);
      sample_.time += 100ms;
      sample_.sent_bytes += send_rate.get_bytes(100ms);
      sample_.sent_packets += send_rate.get_bytes(100ms) / 1400;
      sample_.reported_packets += send_rate.get_bytes(100ms) / 1400;
      sample_.lost_packets += send_rate.get_bytes(100ms) / 1400 * loss_;
      sample_.links.clear();
      for (uint64_t index = 0; index < 40; ++index) {
        const std::optional<uint64_t> last_reference_site = meter_.find_last_reference_site();
        const bool is_policed = has_policers_ && last_reference_site && index <= *last_reference_site;
        const double loss = is_policed ? 1 - uplink_rate_ / kDemand : index < lossy_link_count_ ? loss_ : other_loss_;
        sample_.links.push_back({std::max(index, first_site_link_count_ - 1), 1000, 1000 * loss, 1000});
      }
      for (uint64_t index = 0; index < unreported_link_count_; ++index) sample_.links.push_back({100 + index, 1000});
      sample_.lossy_review_count = loss_ > 0.04 ? sample_.lossy_review_count + 1 : 0;
      sample_.reviewed_links += 40;
      sample_.round_trip_seconds += 40 * 0.03;
      if (has_probes_) meter_.set_probe_loss(meter_.needs_probes() && !is_loss_at_sites_ ? loss_ : 0);
      meter_.update(sample_.time, {sample_});
      min_limit_ = std::min(min_limit_, meter_.get_limit());
    }
  }

  void run_until_limited() {
    for (int step = 0; step < 10 && meter_.get_limit() == kUnlimitedRate; ++step) run_for(100ms);
  }

  UplinkMeter meter_;
  UplinkSample sample_{.time = Instant{1h}, .demand = kDemand};
  DataRate uplink_rate_ = kUnlimitedRate;
  double random_loss_ = 0;
  size_t lossy_link_count_ = 40;
  double other_loss_ = 0;               // Of the remaining links.
  uint64_t first_site_link_count_ = 1;  // Every other site has one.
  uint64_t unreported_link_count_ = 0;  // In addition to the 40.
  bool has_probes_ = false;
  bool is_loss_at_sites_ = false;  // The probes then lose nothing.
  bool has_policers_ = false;
  double loss_ = 0;
  DataRate min_limit_ = kUnlimitedRate;
};

TEST_F(UplinkMeterTest, FindsTheRateOfAFullUplinkAndNoticesItsReturn) {
  uplink_rate_ = kDemand * 0.5;
  run_for(1s);
  EXPECT_TRUE(meter_.is_confirmed());
  EXPECT_NEAR(meter_.get_limit() / uplink_rate_, 1, 0.05);
  uplink_rate_ = kUnlimitedRate;
  sample_.waiting_count = 1;
  run_for(1500ms);
  EXPECT_GT(meter_.get_limit(), kDemand * 1.1);
}

TEST_F(UplinkMeterTest, LossThatTheProbesShareConfirmsTheFirstLimitThatEndsIt) {
  has_probes_ = true;
  uplink_rate_ = kDemand * 0.5;
  run_until_limited();
  while (meter_.is_experiment()) {
    EXPECT_LT(meter_.get_limit(), kDemand);
    run_for(100ms);
  }
  EXPECT_TRUE(meter_.is_confirmed());
  EXPECT_NEAR(meter_.get_limit() / uplink_rate_, 1, 0.05);
}

TEST_F(UplinkMeterTest, ACapThatTheProbesDoNotPassIsFoundByReferenceSites) {
  has_probes_ = is_loss_at_sites_ = true;
  uplink_rate_ = kDemand * 0.5;
  run_for(3s);
  EXPECT_TRUE(meter_.is_confirmed());
  EXPECT_NEAR(meter_.get_limit() / uplink_rate_, 1, 0.1);
}

// They act like an uplink of their total rate, except at a reference site, which is still sent its whole rate.
TEST_F(UplinkMeterTest, PolicersAtAllSitesConfirmNothing) {
  has_probes_ = is_loss_at_sites_ = has_policers_ = true;
  uplink_rate_ = kDemand * 0.5;
  run_for(60s);
  EXPECT_EQ(meter_.get_confirmation_count(), 0);
}

TEST_F(UplinkMeterTest, LossThatTheProbesAndOneSiteInTenDoNotShareLimitsNothing) {
  has_probes_ = is_loss_at_sites_ = true;
  lossy_link_count_ = 36;
  uplink_rate_ = kDemand * 0.5;
  run_for(10s);
  EXPECT_TRUE(meter_.needs_probes());
  EXPECT_FALSE(meter_.has_common_loss());
  EXPECT_EQ(min_limit_, kUnlimitedRate);
  uplink_rate_ = kUnlimitedRate;
  run_for(1s);
  EXPECT_FALSE(meter_.needs_probes());
}

// Repairs cover this loss, so an experiment's pauses can only cost packets.
TEST_F(UplinkMeterTest, RandomLossThatTheProbesDoNotShareLimitsNothing) {
  has_probes_ = is_loss_at_sites_ = true;
  random_loss_ = 0.2;
  run_for(10s);
  EXPECT_TRUE(meter_.needs_probes());
  EXPECT_FALSE(meter_.has_common_loss());
  EXPECT_EQ(min_limit_, kUnlimitedRate);
}

TEST_F(UplinkMeterTest, RandomLossThatTheProbesShareConfirmsNothing) {
  has_probes_ = true;
  random_loss_ = 0.2;
  run_for(10s);
  EXPECT_EQ(meter_.get_confirmation_count(), 0);
}

TEST_F(UplinkMeterTest, LossThatDoesNotDependOnTheRateIsNotTheUplinks) {
  random_loss_ = 0.2;
  run_for(3s);
  EXPECT_EQ(meter_.get_limit(), kUnlimitedRate);
  EXPECT_EQ(meter_.get_confirmation_count(), 0);
  EXPECT_GT(min_limit_, kDemand * 0.5);
}

TEST_F(UplinkMeterTest, InterruptionsStartNoExperiment) {
  for (int count = 0; count < 10; ++count) {
    random_loss_ = 0.7;
    run_for(200ms);
    random_loss_ = 0;
    run_for(100ms);
  }
  EXPECT_EQ(min_limit_, kUnlimitedRate);
}

TEST_F(UplinkMeterTest, LossAtOneSiteWithMostOfTheSubscriptionsStartsNoExperiment) {
  random_loss_ = 0.3;
  lossy_link_count_ = first_site_link_count_ = 37;
  run_for(5s);
  EXPECT_EQ(min_limit_, kUnlimitedRate);
}

TEST_F(UplinkMeterTest, WeakSitesBesideTheLossOfHealthyPathsStartNoExperiment) {
  random_loss_ = 0.6;
  lossy_link_count_ = 16;
  other_loss_ = 0.05;
  run_for(5s);
  EXPECT_EQ(min_limit_, kUnlimitedRate);
}

TEST_F(UplinkMeterTest, LossThatAThirdOfTheSitesDoNotShareStartsNoExperiment) {
  random_loss_ = 0.4;
  lossy_link_count_ = 27;
  run_for(5s);
  EXPECT_EQ(min_limit_, kUnlimitedRate);
}

TEST_F(UplinkMeterTest, FullUplinkIsFoundAfterSitesWereWeak) {
  random_loss_ = 0.4;
  lossy_link_count_ = 27;
  run_for(5s);
  random_loss_ = 0;
  lossy_link_count_ = 40;
  uplink_rate_ = kDemand * 0.5;
  run_for(1500ms);
  EXPECT_TRUE(meter_.is_confirmed());
  EXPECT_NEAR(meter_.get_limit() / uplink_rate_, 1, 0.1);
}

TEST_F(UplinkMeterTest, ExperimentLastsUntilTheWorkersReportWithoutItsLimit) {
  random_loss_ = 0.2;
  run_until_limited();
  ASSERT_LT(meter_.get_limit(), kUnlimitedRate);
  for (int step = 0; step < 30 && meter_.get_limit() < kUnlimitedRate; ++step) run_for(100ms);
  ASSERT_EQ(meter_.get_limit(), kUnlimitedRate);
  EXPECT_TRUE(meter_.is_experiment());
  run_for(300ms);
  EXPECT_FALSE(meter_.is_experiment());
}

TEST_F(UplinkMeterTest, ForeignLossThatDeclinesDuringARepeatedExperimentConfirmsNothing) {
  random_loss_ = 0.5;
  run_for(3s);
  ASSERT_EQ(meter_.get_limit(), kUnlimitedRate);
  for (int step = 0; step < 50 && meter_.get_limit() == kUnlimitedRate; ++step) run_for(100ms);
  ASSERT_LT(meter_.get_limit(), kUnlimitedRate);
  random_loss_ = 0.1;
  run_for(600ms);
  EXPECT_FALSE(meter_.is_confirmed());
}

TEST_F(UplinkMeterTest, LossWhoseThroughputFallsWithEachCutConfirmsNothing) {
  // Links that are sent little report little loss.
  for (int step = 0; step < 50; ++step) {
    const double limit_fraction = std::min(1.0, meter_.get_limit() / kDemand);
    random_loss_ = limit_fraction > 0.6 ? 0.6 : limit_fraction > 0.2 ? 0.45 : limit_fraction > 0.1 ? 0.33 : 0;
    run_for(100ms);
    EXPECT_FALSE(meter_.is_confirmed());
  }
}

TEST_F(UplinkMeterTest, AnExperimentThatLosesItsSitesConfirmsNothing) {
  random_loss_ = 0.4;
  run_until_limited();
  ASSERT_TRUE(meter_.is_experiment());
  first_site_link_count_ = 38;
  run_for(2s);
  EXPECT_EQ(meter_.get_confirmation_count(), 0);
  EXPECT_EQ(meter_.get_limit(), kUnlimitedRate);
}

TEST_F(UplinkMeterTest, LossThatEndsDuringTheFirstExperimentConfirmsNothing) {
  random_loss_ = 0.5;
  run_until_limited();
  ASSERT_TRUE(meter_.is_experiment());
  random_loss_ = 0;
  run_for(2s);
  EXPECT_EQ(meter_.get_confirmation_count(), 0);
  EXPECT_EQ(meter_.get_limit(), kUnlimitedRate);
}

TEST_F(UplinkMeterTest, SitesWithoutReportsDoNotHideAFullUplink) {
  unreported_link_count_ = 20;
  uplink_rate_ = kDemand * 0.5;
  run_for(1s);
  EXPECT_TRUE(meter_.is_confirmed());
}

TEST_F(UplinkMeterTest, LossThatBeginsAtAFewSitesAndEndsDuringAnExperimentConfirmsNothing) {
  random_loss_ = 0.5;
  first_site_link_count_ = 38;
  run_for(1s);
  first_site_link_count_ = 1;
  run_for(200ms);
  ASSERT_TRUE(meter_.is_experiment());
  random_loss_ = 0;
  run_for(2s);
  EXPECT_EQ(meter_.get_confirmation_count(), 0);
}

TEST_F(UplinkMeterTest, LossAtLessThanHalfOfTheServedSitesKeepsAConfirmedLimit) {
  run_for(1s);
  uplink_rate_ = kDemand * 0.6;
  run_for(1s);
  ASSERT_TRUE(meter_.is_confirmed());
  sample_.demand = kDemand * 0.5;
  random_loss_ = 0.35;
  lossy_link_count_ = 18;
  run_for(700ms);
  EXPECT_NEAR(meter_.get_limit() / uplink_rate_, 1, 0.1);
}

TEST_F(UplinkMeterTest, UnevenLossLiftsNoLimitThatHasStoodForSeconds) {
  run_for(1s);
  uplink_rate_ = kDemand * 0.6;
  run_for(4s);
  ASSERT_TRUE(meter_.is_confirmed());
  sample_.demand = kDemand * 0.2;
  random_loss_ = 0.35;
  lossy_link_count_ = 22;
  run_for(1s);
  EXPECT_LT(meter_.get_limit(), kUnlimitedRate);
}

TEST_F(UplinkMeterTest, AnUplinkThatBecomesSlowerAgainKeepsItsLimit) {
  run_for(1s);
  uplink_rate_ = kDemand * 0.6;
  run_for(1s);
  ASSERT_TRUE(meter_.is_confirmed());
  sample_.demand = kDemand * 0.5;
  uplink_rate_ = kDemand * 0.35;
  run_for(2s);
  EXPECT_NEAR(meter_.get_limit() / uplink_rate_, 1, 0.1);
}

TEST_F(UplinkMeterTest, LossAtHalfOfTheSitesStartsNoExperiment) {
  random_loss_ = 0.3;
  lossy_link_count_ = 20;
  run_for(5s);
  EXPECT_EQ(min_limit_, kUnlimitedRate);
}

}  // namespace
}  // namespace feedrelay
