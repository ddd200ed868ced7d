#include "transport/link/site_loss_tracker.h"

#include <gtest/gtest.h>

#include <vector>

namespace feedrelay {
namespace {

class SiteLossTrackerTest : public testing::Test {
 protected:
  // `losses` has the loss of each site, by its index.
  SiteLossTracker::Summary run_windows(int window_count, const std::vector<double>& losses) {
    std::vector<LinkLoss> links;
    links.reserve(losses.size());
    for (const double loss : losses) links.push_back({links.size(), 1000, 1000 * loss, 1000});
    SiteLossTracker::Summary summary;
    for (int index = 0; index < window_count; ++index) summary = tracker_.update(now_ += 200ms, links, is_experiment_);
    return summary;
  }

  SiteLossTracker tracker_;
  Instant now_{1h};
  bool is_experiment_ = false;
};

TEST_F(SiteLossTrackerTest, WeakSitesDoNotAddToTheLossOfAFullUplink) {
  run_windows(20, {0, 0, 0, 0, 0.5, 0.5, 0.5, 0.5});
  const auto summary = run_windows(1, {0.2, 0.2, 0.2, 0.2, 0.6, 0.6, 0.6, 0.6});
  EXPECT_NEAR(summary.common_loss, 0.2, 1e-9);
  EXPECT_NEAR(summary.healthy_loss_ratio, 0.5, 1e-9);
}

TEST_F(SiteLossTrackerTest, SitesStayWeakAfterASuspensionAndWhenHealthySitesLeave) {
  run_windows(20, {0, 0.4, 0.4, 0.4, 0.4, 0.4, 0, 0, 0, 0});
  run_windows(50, {0});
  EXPECT_EQ(run_windows(20, {0, 0.4, 0.4, 0.4, 0.4, 0.4}).common_loss, 0);
}

TEST_F(SiteLossTrackerTest, UnevenLossStartsNoExperimentButDoesNotEndOne) {
  const std::vector<double> losses{0, 0, 0.4, 0.4, 0.4, 0.4};
  EXPECT_EQ(run_windows(1, losses).common_loss, 0);
  is_experiment_ = true;
  EXPECT_NEAR(run_windows(10, losses).common_loss, 0.2, 1e-9);
}

// Adds `links` to each of the sites 0 and 1.
std::vector<LinkLoss> make_two_sites(const std::vector<LinkLoss>& links) {
  std::vector<LinkLoss> both = links;
  for (const LinkLoss& link : links) both.emplace_back(link).site = 1;
  return both;
}

TEST_F(SiteLossTrackerTest, TwoSitesHaveToRecoverWithTheWholeRateOfAllOfTheirLinks) {
  run_windows(1, {0.5, 0.5, 0.5, 0.5});
  const LinkLoss served{.sent_packets = 100, .reported_packets = 100, .delivered_bytes = 1150, .required_bytes = 1000};
  const LinkLoss paused{.required_bytes = 1000};
  EXPECT_FALSE(tracker_.update(now_ += 200ms, make_two_sites({served, paused}), true).has_recovered_sites);
  EXPECT_FALSE(tracker_.update(now_ += 200ms, std::vector{served, served}, true).has_recovered_sites);
  EXPECT_TRUE(tracker_.update(now_ += 200ms, make_two_sites({served, served}), true).has_recovered_sites);
  is_experiment_ = true;
  EXPECT_FALSE(run_windows(1, {0, 0.5, 0.5, 0.5}).has_relapsed_sites);
  EXPECT_TRUE(run_windows(1, {0.5, 0.5, 0, 0}).has_relapsed_sites);
}

TEST_F(SiteLossTrackerTest, ASiteThatLimitsItsOwnRateDoesNotRecover) {
  run_windows(1, {0.5, 0.5, 0.5, 0.5});
  LinkLoss link{.sent_packets = 100, .reported_packets = 100, .is_limited = true};
  EXPECT_FALSE(tracker_.update(now_ += 200ms, make_two_sites({link}), true).has_recovered_sites);
  link.is_limited = false;
  EXPECT_FALSE(tracker_.update(now_ += 200ms, make_two_sites({link}), true).has_recovered_sites);
  EXPECT_TRUE(tracker_.update(now_ += 3s, make_two_sites({link}), true).has_recovered_sites);
}

TEST_F(SiteLossTrackerTest, LossAtEverySiteCountsAgainAtWeakSites) {
  run_windows(20, {0, 0, 0.2, 0.2, 0.2});
  EXPECT_NEAR(run_windows(5, {0.4, 0.4, 0.4, 0.4, 0.4}).common_loss, 0.4, 1e-9);
}

}  // namespace
}  // namespace feedrelay
