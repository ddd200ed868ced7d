// A feed is off air only before its first packet, or after its publisher has ended it.
#include "operations/monitoring/network_view.h"
#include "roles/ingest/activity_log.h"
#include "tests/operations/monitoring/record_network.h"

namespace feedrelay::records_test {
namespace {

using enum PublisherState;

class FeedStateTest : public DeliveryRecordsTest {
 protected:
  EventKind get_feed_event() { return create_view().feed_events["feed"]; }
  void start_publisher(PublisherState state) { publishers_ = {{"feed", state, {.run_id = random_.draw_bits()}}}; }
  void restart_region() {
    for (const char* name : {"a-ingest", "a-gateway-0", "a-gateway-1"}) start_node(name);
  }
  void end_feed() {
    publishers_[0].state = kStopped;
    run_for(5s);
  }
  double sum_event_seconds(EventKind kind, WallTime from) {
    const EventIndex index(keepers_.at("c-gateway-0").get_ledger().select_records({}));
    Duration total{};
    for (const Event& event : index.find_events(kind, "feed"))
      total += std::max<Duration>(std::min(event.end, get_time().wall_time) - std::max(event.start, from), 0s);
    return to_seconds(total);
  }
};

TEST_F(FeedStateTest, APublisherThatEveryNodeOfItsRegionHasForgottenIsLost) {
  publishers_.clear();
  restart_region();
  run_for(10s);
  EXPECT_EQ(get_feed_event(), EventKind::kPublisherLost);
  EXPECT_EQ(sum_event_seconds(EventKind::kOffAir, kStart + 5s), 0);
}

TEST_F(FeedStateTest, AnEndOutlastsRestarts) {
  end_feed();
  publishers_.clear();
  restart_region();
  run_for(10s);
  EXPECT_EQ(get_feed_event(), EventKind::kOffAir);
}

TEST_F(FeedStateTest, AMatchThatRelease020RecordedDoesNotBecomeOffAir) {
  for (const auto& node : config_->nodes) start_node(node.name);
  keepers_.at("a-gateway-0")
      .get_ledger()
      .merge({.series = {"", 1},
              .status = RecordStatus::kFinal,
              .event = EventKind::kOffAir,
              .subject = "feed",
              .region = "a",
              .start = kStart - 2h,
              .duration = 10min});
  start_publisher(kWaiting);
  run_for(10s);
  EXPECT_EQ(get_feed_event(), EventKind::kOffAir);
  start_publisher(kSending);
  run_for(10s);
  EXPECT_NEAR(sum_event_seconds(EventKind::kOffAir, kStart - 1h), 10, 0.5);
}

TEST_F(FeedStateTest, AWaitingPublisherEndsNoOutage) {
  start_publisher(kWaiting);
  run_for(10s);
  EXPECT_EQ(get_feed_event(), EventKind::kEncoderSilent);
  end_feed();
  start_publisher(kWaiting);
  run_for(10s);
  EXPECT_EQ(get_feed_event(), EventKind::kOffAir);
}

TEST_F(FeedStateTest, AnEarlierPublishersEndDoesNotExplainALaterOnesLoss) {
  end_feed();
  const PublisherStatus earlier = publishers_[0];
  start_publisher(kSending);
  run_for(5s);
  publishers_ = {earlier};
  restart_region();
  run_for(10s);
  EXPECT_EQ(get_feed_event(), EventKind::kPublisherLost);
}

TEST_F(FeedStateTest, AnUnreachableVenueStaysSoThroughARestartOfItsGateways) {
  keepers_.erase("a-ingest");
  run_for(8s);
  for (const char* name : {"a-gateway-0", "a-gateway-1"}) start_node(name);
  run_for(10s);
  EXPECT_EQ(get_feed_event(), EventKind::kVenueUnreachable);
}

TEST_F(FeedStateTest, TheBreakEndsAtTheFirstPacketEvenIfNoGatewayHeardOfIt) {
  end_feed();
  is_cut_ = [](const std::string& from, const std::string&) { return from == "a-ingest"; };
  run_for(20s);
  const WallTime first_packet_time = get_time().wall_time;
  start_publisher(kSending);
  run_for(20min);
  is_cut_ = [](auto&, auto&) { return false; };
  run_for(5s);
  EXPECT_NEAR(sum_event_seconds(EventKind::kOffAir, first_packet_time - 10s), 10, 0.5);
}

TEST_F(FeedStateTest, ALeaderWithoutIngestLinksReliesOnItsSibling) {
  end_feed();
  is_cut_ = [](const std::string& from, const std::string& to) { return from == "a-ingest" && to == "a-gateway-0"; };
  start_publisher(kSending);
  run_for(10s);
  EXPECT_EQ(get_feed_event(), EventKind::kNone);
  publishers_[0].state = kEncoderSilent;
  run_for(2s);
  EXPECT_EQ(get_feed_event(), EventKind::kEncoderSilent);
}

TEST_F(FeedStateTest, AFeedOfADeadRegionIsUnknown) {
  std::erase_if(keepers_, [](const auto& entry) { return entry.first[0] == 'a'; });
  viewer_ = "b-gateway-0";
  run_for(10s);
  EXPECT_THAT(create_view().unknown_feeds, ElementsAre("feed"));
}

TEST_F(FeedStateTest, ASubscriberThatDiedInOneMatchIsNotAffectedInTheNext) {
  subscribers_[1].is_reporting = false;
  run_for(10s);
  end_feed();
  start_publisher(kSending);
  run_for(5min);
  EXPECT_THAT(list_outages(), IsEmpty());
  EXPECT_NEAR(create_report({.client = "far"})["clients"][0]["gap_seconds"], 10 + to_seconds(config_->delay), 1.5);
}

TEST_F(FeedStateTest, ACutOffSubscriberStaysAffectedThroughARestartOfThePublisher) {
  subscribers_[1].is_reporting = false;
  run_for(10s);
  publishers_[0].state = kStopped;
  run_for(3s);
  start_publisher(kSending);
  run_for(20s);
  EXPECT_THAT(list_outages(), ElementsAre("unreported: far"));
}

// Until it returns, the network cannot tell it from a subscriber that has died.
TEST_F(FeedStateTest, ACutOffSubscriberIsUnknownAfterABreak) {
  subscribers_[1].is_reporting = false;
  run_for(10s);
  end_feed();
  start_publisher(kSending);
  run_for(20s);
  EXPECT_THAT(create_view().indeterminate.value().clients, ElementsAre("far"));
  EXPECT_THAT(create_network_view(*config_, {}, create_view())["problems"].dump(), HasSubstr("may have ended"));
  const json report = create_report({.client = "far"});
  EXPECT_NEAR(report["clients"][0]["unknown_seconds"], 20 - to_seconds(config_->delay), 0.2);
  EXPECT_TRUE(report["unknown_periods"][0]["ongoing"]);
  start_span(subscribers_[1], DeliveryState::kLastMile);
  subscribers_[1].is_reporting = true;
  run_for(5s);
  EXPECT_THAT(list_outages(), ElementsAre("last_mile: far"));
}

TEST_F(FeedStateTest, AnOffAirFeedShowsWhenAPublisherWasLastHeard) {
  publishers_[0].activity.heard_time = now_;
  end_feed();
  run_for(1min);
  const json feed = create_network_view(*config_, {}, create_view())["feeds"][0];
  EXPECT_EQ(feed["state"], "off_air");
  EXPECT_THAT(feed["publisher_heard_at"].get<std::string>(), HasSubstr(format_utc_time(kStart + 10s).substr(0, 19)));
}

// The active publisher has spool 1, and its standby spool 2.
class PublisherPairTest : public FeedStateTest {
 protected:
  void SetUp() override {
    FeedStateTest::SetUp();
    publishers_[0].activity.spool_id = 1;
    start_standby(2);
    run_for(5s);
  }
  void update_publishers() override {
    FeedStateTest::update_publishers();
    for (auto& [feed, state, activity] : publishers_) {
      const bool has_left = activity.end_time.value_or(kNever) < now_;
      if (has_left || state == kLost || silent_spools_.contains(activity.spool_id)) continue;
      activity.heard_time = now_;
      if (state == kStandingBy && has_input_) activity.standby_input_time = now_;
    }
  }
  void start_standby(uint64_t spool_id) {
    silent_spools_.erase(spool_id);
    std::erase_if(publishers_, [&](const PublisherStatus& publisher) {
      return publisher.state == kStandingBy && publisher.activity.spool_id == spool_id;
    });
    publishers_.push_back({"feed", kStandingBy, {.process_id = random_.draw_bits(), .spool_id = spool_id}});
  }
  void run_standby_to_exit(uint64_t spool_id) {
    start_standby(spool_id);
    run_for(2s);
    publishers_.back().activity.end_time = now_;
    run_for(5s);
  }

  std::set<uint64_t> silent_spools_;
  bool has_input_ = true;
};

TEST_F(PublisherPairTest, ALostFeedEndsOnceEveryPublisherHasExitedAsAStandby) {
  publishers_[0].state = kLost;
  silent_spools_ = {2};
  has_input_ = false;
  run_for(5s);
  run_standby_to_exit(2);
  EXPECT_EQ(get_feed_event(), EventKind::kPublisherLost);
  publishers_.clear();
  restart_region();
  run_for(10s);
  run_standby_to_exit(3);
  EXPECT_EQ(get_feed_event(), EventKind::kPublisherLost);
  run_standby_to_exit(1);
  EXPECT_EQ(get_feed_event(), EventKind::kOffAir);
}

TEST_F(PublisherPairTest, AStandbyWhoseClaimOnlyAnIngestHasAcceptedEndsTheFeed) {
  const PublisherStatus standby = publishers_[1];
  publishers_ = {{"feed", kStopped, publishers_[0].activity}, {"feed", kSending, standby.activity}};
  publishers_[1].activity.run_id = 1;
  run_for(500ms);
  publishers_[1].state = kLost;
  run_for(2s);
  EXPECT_EQ(get_feed_event(), EventKind::kPublisherLost);
  run_standby_to_exit(2);
  EXPECT_EQ(get_feed_event(), EventKind::kOffAir);
}

TEST_F(PublisherPairTest, TheTimeAfterTheEndIsUnknownWhileAStandbyWithInputIsLost) {
  silent_spools_ = {2};
  run_for(5s);
  publishers_[0].state = kStopped;
  run_for(config_->delay);
  start_span(subscribers_[1], DeliveryState::kNetwork);
  run_for(20s);
  EXPECT_EQ(create_network_view(*config_, {}, create_view())["feeds"][0]["state"], "unknown");
  has_input_ = false;
  start_standby(2);
  run_for(20s);
  EXPECT_EQ(create_network_view(*config_, {}, create_view())["feeds"][0]["state"], "off_air");
  const json totals = create_report({.client = "far"})["clients"][0];
  EXPECT_EQ(totals["gaps"], 0);
  EXPECT_NEAR(totals["unknown_seconds"], 22.5, 0.6);
  EXPECT_NEAR(totals["off_air_seconds"], 17, 1);
}

TEST_F(PublisherPairTest, TheTimeAfterTheEndIsUnknownWhileAReplacedPublisherWithInputIsLost) {
  publishers_[0].state = kLost;
  publishers_[1].state = kSending;
  publishers_[1].activity.run_id = 1;
  run_for(10s);
  EXPECT_THAT(create_view().lost_standby_feeds, IsEmpty());
  publishers_[1].state = kStopped;
  run_for(config_->delay);
  start_span(subscribers_[1], DeliveryState::kNetwork);
  run_for(20s);
  EXPECT_EQ(create_network_view(*config_, {}, create_view())["feeds"][0]["state"], "unknown");
  EXPECT_NEAR(create_report({.client = "far"})["clients"][0]["unknown_seconds"], 19.5, 0.6);
  run_standby_to_exit(1);
  EXPECT_EQ(create_network_view(*config_, {}, create_view())["feeds"][0]["state"], "off_air");
}

TEST_F(PublisherPairTest, AStandbyThatExitsInOrderLeavesNoDoubt) {
  run_standby_to_exit(2);
  end_feed();
  EXPECT_THAT(create_view().lost_standby_feeds, IsEmpty());
}

TEST(ActivityLog, TellsTheStateFromThePublishersOwnAccount) {
  ActivityLog log;
  const Instant now{100s};
  const auto list_states = [&](const PublisherActivity& activity, bool is_heard) {
    log.record_activity(now, "feed", activity, false);
    std::vector<PublisherStatus> publishers;
    log.append_status(
        now, [&](const std::string&) { return is_heard; }, publishers);
    std::vector<PublisherState> states(publishers.size());
    std::ranges::transform(publishers, states.begin(), &PublisherStatus::state);
    return states;
  };
  EXPECT_THAT(list_states({1}, true), ElementsAre(kWaiting));
  EXPECT_THAT(list_states({1, Instant{10s}, Instant{100s}}, true), ElementsAre(kSending));
  EXPECT_THAT(list_states({1, Instant{10s}, Instant{90s}}, true), ElementsAre(kEncoderSilent));
  EXPECT_THAT(list_states({1, Instant{10s}, Instant{90s}}, false), ElementsAre(kLost));
  EXPECT_THAT(list_states({1, Instant{10s}, Instant{90s}, Instant{99s}}, false), ElementsAre(kStopped));
  EXPECT_THAT(list_states({2}, true), ElementsAre(kStopped, kWaiting));
}

}  // namespace
}  // namespace feedrelay::records_test
