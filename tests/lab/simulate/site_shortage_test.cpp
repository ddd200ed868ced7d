// A site of eight feeds whose access link is too slow for a while. The checker verifies the suspensions' reason, order
// and end.
#include "tests/lab/simulate/test_simulation.h"

namespace feedrelay::lab {
namespace {

// The feeds take 25.3 Mbit/s with their headers.
Plan make_site_plan(std::string_view event, int queue_ms, int duration_s) {
  return make_test_plan(fmt::format(
      "name = \"test\"\nduration_s = {}\n"
      "topology = {{venues = 1, ingests_per_venue = 1, regions = 1, gateways_per_region = 1, edges_per_region = 4}}\n"
      "feeds = {{count = 8, bitrate_mbps = 3, gop_ms = 1000, keyframe_ratio = 8}}\n"
      "access_links = {{rtt_ms = 10, rate_mbps = 31, queue_ms = {}, loss_percent = 1}}\n"
      "subscribers = {{rights_holders = 1, subscriptions = 40, shared_sites = true}}\n"
      "events = [{}]\n"
      "expect = {{max_suspended_percent = 100}}\n",
      duration_s, queue_ms, event));
}

void expect_complete_feeds(const Plan& plan, size_t complete_count) {
  std::map<size_t, double> percents;  // Of the subscriptions, by rank.
  for (const PlannedSubscription& subscription : plan.subscriptions)
    percents[subscription.stream] += 100.0 / static_cast<double>(plan.subscriptions.size());
  ASSERT_EQ(percents.size(), 8);
  double suspended_percent = 0;
  for (auto entry = std::next(percents.begin(), static_cast<ptrdiff_t>(complete_count)); entry != percents.end();
       ++entry)
    suspended_percent += entry->second;
  const Report report = Simulation(plan, {}).finish();
  expect_pass(report);
  EXPECT_NEAR(report["subscriptions"]["max_suspended_percent"].get<double>(), suspended_percent, 0.01);
}

class SiteShortageTest : public testing::TestWithParam<int> {};

TEST_P(SiteShortageTest, ASiteThatTakes93PercentKeepsSevenFeedsComplete) {
  expect_complete_feeds(
      make_site_plan(R"({at_s = 4, action = "impair", target = "access:*", rate_mbps = 23.5, duration_s = 24})",
                     GetParam(), 32),
      7);
}

TEST_P(SiteShortageTest, ASiteThatTakes60PercentKeepsFourFeedsComplete) {
  expect_complete_feeds(
      make_site_plan(R"({at_s = 4, action = "impair", target = "access:*", rate_mbps = 15, duration_s = 10})",
                     GetParam(), 19),
      4);
}

TEST_P(SiteShortageTest, AShortageThatTheDelayAbsorbsSuspendsNothing) {
  expect_complete_feeds(
      make_site_plan(R"({at_s = 4, action = "impair", target = "access:*", rate_mbps = 18, duration_s = 3})",
                     GetParam(), 12),
      8);
}

TEST_P(SiteShortageTest, SlowEdgesAreNoShortageOfTheSite) {
  expect_complete_feeds(
      make_site_plan(
          R"({at_s = 4, action = "impair", target = "edge:0:75%", direction = "forward", rate_mbps = 1.5, duration_s = 7})",
          GetParam(), 12),
      8);
}

TEST_P(SiteShortageTest, ALongerRouteDoesNotHideALaterSlowEdge) {
  expect_complete_feeds(make_site_plan(R"({at_s = 2, action = "impair", target = "access:*", rtt_ms = 380},
      {at_s = 10, action = "impair", target = "edge:0:1", direction = "forward", rate_mbps = 2.4, duration_s = 9})",
                                       GetParam(), 20),
                        8);
}

TEST_P(SiteShortageTest, ABlackoutIsNoShortageOfTheSite) {
  expect_complete_feeds(
      make_site_plan(R"({at_s = 4, action = "cut", target = "access:*", duration_s = 3, gaps_allowed = true})",
                     GetParam(), 14),
      8);
}

INSTANTIATE_TEST_SUITE_P(QueueMilliseconds, SiteShortageTest, testing::Values(50, 3000));

}  // namespace
}  // namespace feedrelay::lab
