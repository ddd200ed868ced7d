#include "roles/protocol/gateway_coverage.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

constexpr EpochId kEpoch{1};
constexpr Duration kTimeout = 400ms;

Coverage make_coverage(Duration begin, Duration end, Duration report_time = 10s) {
  return {kEpoch, WallTime{report_time}, WallTime{begin}, WallTime{end}};
}

WallTime merge_ends(const Coverage& first, const Coverage& second) {
  GatewayCoverage coverage;
  coverage.add_report("first", first);
  coverage.add_report("second", second);
  return coverage.merge_reports(kEpoch, kTimeout).value_or(Coverage{}).end;
}

TEST(GatewayCoverage, ContinuesPastAHoleThatASiblingCanFill) {
  EXPECT_EQ(merge_ends(make_coverage(7s, 8s), make_coverage(7500ms, 9900ms)), WallTime{9900ms});
}

TEST(GatewayCoverage, EndsAtAHoleThatPrecedesThePacketsOfEverySibling) {
  EXPECT_EQ(merge_ends(make_coverage(7s, 8s), make_coverage(8500ms, 9900ms)), WallTime{8s});
}

TEST(GatewayCoverage, IgnoresAGatewayThatHasStoppedReporting) {
  EXPECT_EQ(merge_ends(make_coverage(7s, 8s), make_coverage(7s, 9s, 10s - 2 * kTimeout)), WallTime{8s});
  EXPECT_EQ(merge_ends(make_coverage(7s, 8s, 10s - 2 * kTimeout), make_coverage(9s, 9900ms)), WallTime{9900ms});
}

TEST(GatewayCoverage, DoesNotRelyOnASiblingThatMayHaveFailedWithThePublisher) {
  EXPECT_EQ(merge_ends(make_coverage(7s, 8s), make_coverage(7s, 9s, 10s - kTimeout * 3 / 5)), WallTime{8s});
}

TEST(GatewayCoverage, IgnoresOtherEpochsAndOvertakenReports) {
  GatewayCoverage coverage;
  coverage.add_report("gateway", make_coverage(7s, 8s));
  coverage.add_report("gateway", make_coverage(7s, 9s, 9500ms));
  EXPECT_EQ(coverage.merge_reports(kEpoch, kTimeout).value_or(Coverage{}).end, WallTime{8s});
  EXPECT_FALSE(coverage.merge_reports(EpochId{2}, kTimeout));
}

}  // namespace
}  // namespace feedrelay
