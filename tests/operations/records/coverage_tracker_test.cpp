#include "operations/records/coverage_tracker.h"

#include <gtest/gtest.h>

#include <cstdlib>

#include "operations/records/record_coverage.h"

namespace feedrelay {
namespace {

using Times = std::map<std::string, WallTime>;
constexpr WallTime kNoon{1'800'014'400s};

class CoverageTrackerTest : public testing::Test {
 protected:
  Record create_event(EventKind kind, const std::string& region, WallTime end) {
    return {.series = {"", ++last_id_}, .event = kind, .subject = region, .start = end - 10min, .duration = 10min};
  }
  std::optional<WallTime> add_activity(const std::string& region, WallTime end, WallTime now = kNoon) {
    return tracker_.add_records(std::vector{create_event(EventKind::kRegionActive, region, end)}, now);
  }
  void read_stored_records(const std::vector<Record>& records) {
    std::string path = testing::TempDir() + "coverage-XXXXXX";
    ASSERT_NE(mkdtemp(path.data()), nullptr);
    RecordFiles files(path);
    ASSERT_TRUE(files.append_records(records));
    tracker_.read_files(files, config_);
    std::filesystem::remove_all(path);
  }

  NetworkConfig config_{.nodes = {{"a-gateway", Role::kGateway, "a"}, {"b-gateway", Role::kGateway, "b"}}};
  CoverageTracker tracker_;
  uint64_t last_id_ = 0;
};

TEST_F(CoverageTrackerTest, CoverageEndsWithTheEarliestRegionOfTheConfiguration) {
  EXPECT_EQ(tracker_.get_covered_times(config_), (Times{{"a", {}}, {"b", {}}}));
  add_activity("a", kNoon);
  EXPECT_LT(tracker_.get_covered_times(config_).at("b"), kNoon);
  add_activity("b", kNoon - 1h);
  add_activity("removed", kNoon - 2h);
  EXPECT_EQ(tracker_.get_covered_times(config_), (Times{{"a", kNoon}, {"b", kNoon - 1h}}));
}

TEST_F(CoverageTrackerTest, ADowntimeIsCoveredOnlyIfItIsShortAndEveryLeaderHasOutlastedIt) {
  std::vector stored{create_event(EventKind::kRegionActive, "a", kNoon),
                     create_event(EventKind::kRegionActive, "b", kNoon)};
  read_stored_records(stored);
  for (Record& record : stored) record.duration += 20s;
  tracker_.add_records(std::vector{stored[0]}, kNoon + 20s);
  add_activity("b", kNoon + 20s);  // Of a restarted leader.
  EXPECT_FALSE(tracker_.is_downtime_covered(config_, kNoon + 10s, 1min));
  tracker_.add_records(stored, kNoon + 20s);
  EXPECT_TRUE(tracker_.is_downtime_covered(config_, kNoon + 10s, 1min));
  EXPECT_FALSE(tracker_.is_downtime_covered(config_, kNoon + 10s, 5s));
  EXPECT_FALSE(tracker_.is_downtime_covered(config_, kNoon + 30s, 1min));
}

TEST_F(CoverageTrackerTest, OnlyAnInterruptionThatGatewaysMayHaveForgottenNeedsACopy) {
  EXPECT_EQ(add_activity("b", kNoon - 50h), std::nullopt);
  // As from a gateway whose clock is behind.
  EXPECT_EQ(add_activity("b", kNoon - 50h + 10min), std::nullopt);
  EXPECT_EQ(add_activity("b", kNoon - 20h), kNoon - 50h + 10min);
  EXPECT_EQ(add_activity("b", kNoon), std::nullopt);
}

TEST_F(CoverageTrackerTest, ARestartDuringAnInterruptionFindsItsStartInTheFiles) {
  std::vector records{create_event(EventKind::kRegionActive, "b", kNoon - 96h)};
  for (int age = 0; age <= 4; ++age) {
    records.push_back(create_event(EventKind::kRegionActive, "a", kNoon - age * 24h));
    records.push_back(create_event(EventKind::kRegionUnreachable, "b", kNoon - age * 24h));
  }
  read_stored_records(records);
  EXPECT_EQ(tracker_.get_covered_times(config_).at("b"), kNoon - 96h);
  EXPECT_EQ(add_activity("b", kNoon - 24h), kNoon - 96h);
}

TEST_F(CoverageTrackerTest, AMissingPartOfOneLeadersActivityEndsTheCompleteTime) {
  std::vector records(2, create_event(EventKind::kRegionActive, "a", kNoon));
  records[0].status = RecordStatus::kClosed;
  records[1].index = 1;
  records[1].start = kNoon;
  EXPECT_EQ(find_complete_time(records, {}, kNoon + 5h), kNoon + 5h);
  records[1].index = 5;
  records[1].start = kNoon + 1h;
  EXPECT_EQ(find_complete_time(records, {}, kNoon + 5h), kNoon);
  EXPECT_EQ(find_complete_time(records, {kNoon + 1h}, kNoon + 5h), kNoon + 5h);
}

TEST(RecordCoverage, TheTrailerIsRemovedFromTheBody) {
  for (const RecordCoverage& coverage :
       {RecordCoverage{}, {kNoon}, {kOngoing, kNoon, "a gateway"}, {kNoon, kNoon, std::string(kMaxNameBytes, 'x')}}) {
    const std::string text = "frames" + format_coverage_trailer(coverage);
    std::string_view body = text;
    EXPECT_EQ(take_coverage_trailer(body), coverage);
    EXPECT_EQ(body, "frames");
  }
}

}  // namespace
}  // namespace feedrelay
