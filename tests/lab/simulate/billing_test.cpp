// The report of the real delivery records agrees with what the subscribers released, and with the injected faults.
#include <gmock/gmock.h>

#include "lab/simulate/billing_check.h"
#include "lab/simulate/random_scenario.h"
#include "tests/lab/simulate/test_simulation.h"

namespace feedrelay::lab {
namespace {

// Returns the causes of the gaps that last a second.
std::set<std::string> check_billing_of_events(const std::string& events) {
  const SmallNetwork network{.feed = "bitrate_mbps = 0.3, gop_ms = 1000", .subscription_count = 2, .events = events};
  const Report report = check_billing(network.make_plan());
  EXPECT_THAT(report["failures"], testing::IsEmpty()) << report["failures"].dump(1);
  std::set<std::string> causes;
  for (const Report& gap : report["delivery_report"]["gaps"]) {
    if (gap["seconds"].get<double>() >= 1) causes.insert(gap["cause"].get<std::string>());
  }
  return causes;
}

std::set<std::string> check_billing_of_blackout(std::string_view action, std::string_view target) {
  return check_billing_of_events(fmt::format(
      R"({{at_s = 4, action = "{}", target = "{}", duration_s = 6, gaps_allowed = true}})", action, target));
}

TEST(BillingTest, EachBlackoutHasItsCause) {
  EXPECT_THAT(check_billing_of_blackout("cut", "venue_link:0:*"), testing::ElementsAre("venue"));
  EXPECT_THAT(check_billing_of_blackout("kill", "edge:1:*"), testing::ElementsAre("network"));
  EXPECT_THAT(check_billing_of_blackout("cut", "access:*"), testing::ElementsAre("last_mile"));
  EXPECT_THAT(check_billing_of_blackout("stall", "subscribers:*"), testing::ElementsAre("host"));
}

TEST(BillingTest, ASubscriberThatExitsInAShortInterruptionIsBilledExactly) {
  EXPECT_THAT(check_billing_of_events(R"({at_s = 8, action = "cut", target = "access:*", duration_s = 0.2},
                                         {at_s = 8.02, action = "leave", count = 2})"),
              testing::IsEmpty());
}

class BillingSeedTest : public testing::TestWithParam<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Seeds, BillingSeedTest, testing::Range<uint64_t>(0, 6));

TEST_P(BillingSeedTest, TheReportAgreesWithTheRun) {
  const Report report = check_billing(make_test_plan(generate_billing_scenario(GetParam()).get_text()));
  EXPECT_THAT(report["failures"], testing::IsEmpty()) << report["failures"].dump(1);
}

}  // namespace
}  // namespace feedrelay::lab
