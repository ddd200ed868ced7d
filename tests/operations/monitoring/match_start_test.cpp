// A fault that precedes a match does not make that match count as off air.
#include "tests/operations/monitoring/record_network.h"

namespace feedrelay::records_test {
namespace {

class MatchStartTest : public DeliveryRecordsTest {
 protected:
  MatchStartTest() { extra_nodes_ = {{"c-archive", Role::kArchive, "c"}}; }

  void SetUp() override {
    DeliveryRecordsTest::SetUp();
    publishers_[0].state = PublisherState::kStopped;
    run_for(10s);
    ASSERT_EQ(get_feed_event(), EventKind::kOffAir);
  }
  EventKind get_feed_event() { return create_view().feed_events["feed"]; }
  std::set<std::string> find_off_air_feeds(const std::string& node) const {
    return keepers_.at(node).find_off_air_feeds(now_);
  }
  void run_unaired_publisher(Duration duration) {
    archive_publishers_ = {{"feed", PublisherState::kLost, {.run_id = 7}}};
    for (const Instant end = now_ + duration; now_ < end; run_for(250ms))
      archive_publishers_[0].activity.note_packets(now_, now_);
  }
  void stop_unaired_publisher() {
    archive_publishers_[0].state = PublisherState::kStopped;
    archive_publishers_[0].activity.end_time = now_;
    run_for(3s);
  }
};

TEST_F(MatchStartTest, ACutOffRegionDoesNotListAFeedAsOffAir) {
  is_cut_ = [](auto& from, auto& to) { return from[0] == 'b' && to[0] != 'b'; };
  run_for(5s);
  for (const char* node : {"b-gateway-0", "b-gateway-1"}) EXPECT_THAT(find_off_air_feeds(node), IsEmpty());
  for (const char* node : {"a-gateway-0", "c-gateway-1"}) EXPECT_THAT(find_off_air_feeds(node), ElementsAre("feed"));
  is_cut_ = [](auto&, auto&) { return false; };
  run_for(3s);
  EXPECT_THAT(find_off_air_feeds("b-gateway-1"), ElementsAre("feed"));
}

TEST_F(MatchStartTest, AnIsolatedGatewayDoesNotListAFeedAsOffAir) {
  is_cut_ = [](auto& from, auto&) { return from == "a-gateway-0"; };
  run_for(10s);
  EXPECT_THAT(find_off_air_feeds("a-gateway-0"), IsEmpty());
  EXPECT_THAT(find_off_air_feeds("b-gateway-0"), ElementsAre("feed"));
}

TEST_F(MatchStartTest, AnArchiveOfAnotherRegionReportsAnUnairedMatchAndItsEnd) {
  run_unaired_publisher(5s);
  EXPECT_EQ(get_feed_event(), EventKind::kPublisherLost);
  stop_unaired_publisher();
  EXPECT_EQ(get_feed_event(), EventKind::kOffAir);
}

TEST_F(MatchStartTest, TheOutageOfAnUnreachableVenueStartsWithTheMatch) {
  keepers_.erase("a-ingest");
  run_for(20s);
  EXPECT_EQ(get_feed_event(), EventKind::kOffAir);
  const WallTime match_start = get_time().wall_time;
  run_unaired_publisher(5s);
  EXPECT_EQ(get_feed_event(), EventKind::kVenueUnreachable);
  for (const Record& record : keepers_.at(viewer_).get_ledger().select_events({}))
    EXPECT_TRUE(record.event != EventKind::kVenueUnreachable || record.start > match_start - 1s);
}

TEST_F(MatchStartTest, AnUnairedPublisherDoesNotEndTheFeedOfAnother) {
  publishers_ = {{"feed", PublisherState::kSending, {.run_id = 1}}};
  run_for(3s);
  publishers_[0].state = PublisherState::kEncoderSilent;
  run_unaired_publisher(3s);
  stop_unaired_publisher();
  publishers_[0].state = PublisherState::kLost;
  run_for(5s);
  EXPECT_EQ(get_feed_event(), EventKind::kPublisherLost);
}

}  // namespace
}  // namespace feedrelay::records_test
