// Each gap has the length and the cause of its fault.
#include "operations/monitoring/network_view.h"
#include "operations/monitoring/status_text.h"
#include "tests/operations/monitoring/record_network.h"

namespace feedrelay::records_test {
namespace {

using enum DeliveryState;

class GapAttributionTest : public DeliveryRecordsTest {
 protected:
  // Adds the next span of a subscription at b-edge. `start` and `end` are relative to kStart.
  void add_span(DeliveryState state, Duration start, Duration end, uint64_t gap_packets = 0) {
    const SeriesKey series{"holder", 1};
    spans_.push_back({.series = series,
                      .index = static_cast<uint32_t>(spans_.size()),
                      .status = RecordStatus::kClosed,
                      .state = state,
                      .subject = "feed",
                      .region = "b",
                      .node = "b-edge",
                      .start = kStart + start,
                      .duration = end - start,
                      .gap_packets = gap_packets,
                      .start_anchor = find_start_anchor(Instant{start}),
                      .end_anchor = find_end_anchor(Instant{end}),
                      .is_confirmed = true});
  }
  json create_totals(const NetworkConfig& config) {
    std::vector<Record> records = keepers_.at(viewer_).get_ledger().select_events({});
    records.insert(records.end(), spans_.begin(), spans_.end());
    return create_delivery_report(config, convert_records(records), {}, get_time().wall_time)["clients"][0];
  }
  // From 10 s to 40 s.
  void run_break() {
    publishers_[0].state = PublisherState::kStopped;
    run_for(30s);
    publishers_ = {{"feed", PublisherState::kSending, {.run_id = 1}}};
    run_for(30s);
  }
  void stop_region_b() {
    std::erase_if(keepers_, [](const auto& entry) { return entry.first[0] == 'b'; });
  }

  void reload_config(const std::function<void(NetworkConfig&)>& edit_config) {
    NetworkConfig config = *config_;
    edit_config(config);
    config_ = std::make_shared<const NetworkConfig>(config);
    for (auto& [name, keeper] : keepers_) keeper.set_config(config_);
  }
  void add_feed_except_at_leader() {
    const std::shared_ptr<const NetworkConfig> old_config = config_;
    reload_config([](NetworkConfig& config) { config.feeds.push_back({"new-feed", "stadium"}); });
    keepers_.at("a-gateway-0").set_config(old_config);
    run_for(20s);
  }
  void set_delay(Duration delay) {
    reload_config([&](NetworkConfig& config) { config.delay = delay; });
    run_for(5s);
  }
  // The subscriber reports a gap 500 ms after its first slot.
  void stop_ingest() {
    viewer_ = "b-gateway-0";
    keepers_.erase("a-ingest");
    run_for(config_->delay + 500ms);
    start_span(subscribers_[1], kNetwork);
    subscribers_[1].report_time = now_;
    run_for(10s);
  }

  std::vector<Record> spans_;
};

// These hold for the records of earlier releases too, which have rules of their own.
class RecordFormatTest : public GapAttributionTest, public testing::WithParamInterface<bool> {
 protected:
  RecordFormatTest() { has_legacy_records_ = GetParam(); }
};
INSTANTIATE_TEST_SUITE_P(IsLegacy, RecordFormatTest, testing::Bool());

// Where those rules differ, they give what was billed.
class LegacyAttributionTest : public GapAttributionTest {
 protected:
  LegacyAttributionTest() { has_legacy_records_ = true; }
};

TEST_F(LegacyAttributionTest, ADelayThatIsLoweredJustBeforeAMatchAddsNoGap) {
  set_delay(6s);
  publishers_[0].state = PublisherState::kStopped;
  run_for(30s);
  reload_config([](NetworkConfig& config) { config.delay = 2500ms; });
  run_for(3s);
  publishers_ = {{"feed", PublisherState::kSending, {.run_id = 1}}};
  run_for(30s);
  add_span(kBetweenEpochs, 15s + 5s, 48s + 4500ms);
  EXPECT_EQ(create_totals(*config_)["gaps"], 0);
  spans_.back().duration += 4s;
  EXPECT_EQ(create_totals(*config_)["gaps"], 1);
}

TEST_F(LegacyAttributionTest, ASilentEncoderExplainsNoMissedPacket) {
  publishers_[0].state = PublisherState::kEncoderSilent;
  run_for(1s);
  publishers_[0].state = PublisherState::kSending;
  run_for(20s);
  add_span(kNetwork, 13s, 20s, 900);
  EXPECT_EQ(create_totals(*config_)["gap_seconds_by_cause"]["network"], 7);
}

TEST_F(LegacyAttributionTest, ABlackoutThatEndsWithASilenceIsTheVenues) {
  run_for(2s);
  publishers_[0].state = PublisherState::kEncoderSilent;
  run_for(1500ms);
  publishers_[0].state = PublisherState::kSending;
  run_for(20s);
  add_span(kNetwork, 12500ms, 17s);
  EXPECT_EQ(create_totals(*config_)["gap_seconds_by_cause"]["venue"], 4.5);
}

TEST_F(LegacyAttributionTest, TheRecoveryAfterAPublisherRestartWithinASilenceIsTheVenues) {
  publishers_[0].state = PublisherState::kEncoderSilent;
  run_for(1500ms);
  publishers_ = {{"feed", PublisherState::kSending, {.run_id = 1}}};
  run_for(20s);
  add_span(kNetwork, 12s, 18s);
  EXPECT_NEAR(create_totals(*config_)["gap_seconds_by_cause"]["venue"], 6, 0.1);
}

// The last slot is at about 12.5 s. The other times of the last release stand for errors of the gateways' clocks.
TEST_F(LegacyAttributionTest, AnOutageJustBeforeTheEndIsAGap) {
  publishers_[0].activity.last_packet_time = now_ - RecordKeeper::kReviewInterval;
  run_break();
  Ledger& ledger = keepers_.at(viewer_).get_ledger();
  for (Record declaration : ledger.select_events({})) {
    if (declaration.event != EventKind::kFeedEnded) continue;
    ++declaration.index;
    declaration.position = StreamPosition{EpochId{1}, 1000};
    ledger.merge(declaration);
  }
  for (const Duration release_time : {12000ms, 12500ms, 12900ms}) {
    for (const DeliveryState state : {kNetwork, kBetweenEpochs}) {
      for (const Sequence release_end : {999U, 1000U}) {
        spans_.clear();
        add_span(state, release_time, 20s);
        spans_.back().position = StreamPosition{EpochId{1}, release_end};
        const json totals = create_totals(*config_);
        EXPECT_EQ(totals["gaps"], 1000 - release_end);
        EXPECT_EQ(totals["gap_seconds_by_cause"]["network"], totals["gap_seconds"]);
        EXPECT_LE(totals["gap_seconds"], 0.5);
      }
    }
  }
}

TEST_F(LegacyAttributionTest, AShortEpochThatTheSubscriberNeverHeardOfIsOffAir) {
  publishers_[0].state = PublisherState::kStopped;
  run_for(250ms);
  publishers_ = {{"feed", PublisherState::kStopped, {.run_id = 1}}};
  publishers_[0].activity.note_packets(now_ - 200ms, now_);
  run_for(30s);
  add_span(kNetwork, 12500ms, 30s);
  EXPECT_EQ(create_totals(*config_)["gaps"], 0);
}

TEST_F(LegacyAttributionTest, AFailedLinkToOneEdgeIsTheHoldersUnlessThatEdgeWasImpaired) {
  subscribers_[1].has_two_failed_edges = false;
  start_span(subscribers_[1], kLastMile);
  run_for(20s);
  EXPECT_THAT(list_causes("far"), ElementsAre("last_mile"));
  keepers_.at(viewer_).get_ledger().merge({.series = {"", 1},
                                           .status = RecordStatus::kFinal,
                                           .event = EventKind::kEdgeImpaired,
                                           .subject = "b-edge",
                                           .region = "b",
                                           .start = kStart + 11s,
                                           .duration = 19s});
  EXPECT_THAT(list_causes("far"), ElementsAre("network"));
}

TEST_P(RecordFormatTest, ALossAtTheStartOfAMatchDoesNotMakeTheBreakAGap) {
  run_break();
  add_span(kNetwork, 12500ms, 44s, 300);
  const json totals = create_totals(*config_);
  EXPECT_NEAR(totals["off_air_seconds"], 30, 0.5);
  EXPECT_NEAR(totals["gap_seconds"], 1.5, 0.5);
  EXPECT_EQ(totals["gap_packets"], 300);
}

TEST_P(RecordFormatTest, AnOutageAroundABreakCountsUpToTheLastSlotAndFromTheFirst) {
  run_break();
  add_span(kNetwork, 4s, 62500ms);
  EXPECT_NEAR(create_totals(*config_)["gap_seconds"], 8.5 + 20, 0.5);
}

TEST_P(RecordFormatTest, ALowerDelayDoesNotChangeThePast) {
  NetworkConfig long_delay = *config_;
  long_delay.delay = 15s;
  for (auto& [name, keeper] : keepers_) keeper.set_config(std::make_shared<const NetworkConfig>(long_delay));
  run_break();
  add_span(kNetwork, 25s, 55s);
  spans_.back().start_anchor = find_start_anchor(Instant{10s} + config_->delay);
  spans_.back().end_anchor = find_end_anchor(Instant{40s} + config_->delay);
  EXPECT_EQ(create_totals(*config_)["gaps"], 0);
}

// The subscriber is still 2.9 s behind the new delay at the first packet.
TEST_F(GapAttributionTest, ADelayThatIsLoweredJustBeforeAMatchAddsNoGap) {
  set_delay(6s);
  publishers_[0].state = PublisherState::kStopped;
  run_for(30s);
  reload_config([](NetworkConfig& config) { config.delay = 2500ms; });
  run_for(3s);
  publishers_ = {{"feed", PublisherState::kSending, {.run_id = 1}}};
  run_for(30s);
  add_span(kBetweenEpochs, 15s + 5s, 48s + 4500ms);
  spans_.back().start_anchor = find_start_anchor(Instant{15s} + config_->delay);
  spans_.back().end_anchor = find_end_anchor(Instant{48s} + config_->delay);
  EXPECT_EQ(create_totals(*config_)["gaps"], 0);
  spans_.back().duration += kStep;
  spans_.back().end_anchor = find_end_anchor(Instant{48s} + kStep + config_->delay);
  EXPECT_EQ(create_totals(*config_)["gaps"], 1);
}

TEST_P(RecordFormatTest, ADelayThatIsRaisedJustBeforeTheEndAddsNoGap) {
  reload_config([](NetworkConfig& config) { config.delay = 6s; });
  run_for(2s);
  publishers_[0].state = PublisherState::kStopped;
  run_for(30s);
  add_span(kNetwork, 12s + 3500ms, 40s);
  spans_.back().start_anchor = find_start_anchor(Instant{12s} + config_->delay);
  EXPECT_EQ(create_totals(*config_)["gaps"], 0);
}

TEST_P(RecordFormatTest, ARestartOfThePublisherTakesOnlyItsOwnSlotsFromABackboneCut) {
  is_cut_ = [](const std::string& from, const std::string& to) { return from[0] == 'a' && to[0] != 'a'; };
  run_for(8s);
  publishers_[0].state = PublisherState::kLost;
  run_for(1500ms);
  publishers_ = {{"feed", PublisherState::kSending, {.run_id = 1}}};
  run_for(6500ms);
  is_cut_ = [](auto&, auto&) { return false; };
  run_for(10s);
  add_span(kNetwork, 12500ms, 26500ms, 1250);
  const json seconds = create_totals(*config_)["gap_seconds_by_cause"];
  EXPECT_NEAR(seconds["venue"], 1.5, 0.5);
  EXPECT_NEAR(seconds["network"], 12.5, 0.5);
}

TEST_P(RecordFormatTest, ANewRegionDoesNotChangeThePast) {
  stop_region_b();
  run_for(20s);
  add_span(kLastMile, 12500ms, 30s);
  NetworkConfig larger = *config_;
  larger.nodes.push_back({"d-gateway", Role::kGateway, "d"});
  EXPECT_EQ(create_totals(larger)["gap_seconds_by_cause"]["network"], 17.5);
}

TEST_P(RecordFormatTest, RemovingADeadRegionDoesNotChangeThePast) {
  stop_region_b();
  run_for(20s);
  const RecordQuery query{.to = get_time().wall_time, .client = "far"};
  json totals = create_report(query)["clients"];
  EXPECT_NEAR(totals[0]["gap_seconds_by_cause"]["network"], 20, 1.5);
  reload_config(
      [](NetworkConfig& config) { std::erase_if(config.nodes, [](const auto& node) { return node.region == "b"; }); });
  run_for(10s);
  // Its subscribers can no longer report.
  totals[0]["provisional"] = totals[0]["feeds"][0]["provisional"] = false;
  EXPECT_EQ(create_report(query)["clients"], totals);
}

TEST_P(RecordFormatTest, AddedNodesRegionsAndFeedsHaveNoEventsInThePast) {
  run_for(20s);
  const RecordQuery query{.to = get_time().wall_time - 1s};
  keepers_.erase("a-ingest");
  reload_config([](NetworkConfig& config) {
    std::erase_if(config.nodes, [](const auto& node) { return node.name == "a-ingest"; });
    config.nodes.insert(config.nodes.end(), {{"a-new-ingest", Role::kIngest, "a", "stadium"},
                                             {"b-new-edge", Role::kEdge, "b"},
                                             {"d-gateway", Role::kGateway, "d"}});
    config.feeds.push_back({"new-feed", "stadium"});
  });
  run_for(10s);
  EXPECT_THAT(create_report(query)["events"], IsEmpty());
  EXPECT_EQ(create_report({})["events"].size(), 5);
}

TEST_P(RecordFormatTest, ARegionThatIsCutOffExplainsNoGapInAnother) {
  is_cut_ = [](const std::string& from, const std::string& to) { return from[0] == 'c' && to[0] != 'c'; };
  run_for(30s);
  is_cut_ = [](auto&, auto&) { return false; };
  run_for(10s);
  add_span(kLastMile, 20s, 28s, 100);
  EXPECT_EQ(create_totals(*config_)["gap_seconds_by_cause"]["last_mile"], 8);
}

TEST_F(GapAttributionTest, ARegionThatDiesAfterACutOfItsDirectPathsIsAnOutage) {
  is_cut_ = [](const std::string& from, const std::string& to) { return from[0] == 'a' && to[0] == 'b'; };
  run_for(30s);
  stop_region_b();
  run_for(10s);
  EXPECT_THAT(list_outages(), ElementsAre("network: far"));
}

TEST_P(RecordFormatTest, AnEventThatNobodyClosedExplainsNoLaterGap) {
  add_span(kLastMile, 2s, 8s, 100);
  for (const char* region : {"b", "removed"}) {
    std::vector<Record> records = keepers_.at(viewer_).get_ledger().select_events({});
    records.push_back({.series = {"", UINT64_MAX},
                       .event = EventKind::kNodeUnreachable,
                       .subject = "b-edge",
                       .region = region,
                       .start = kStart - 72h,
                       .duration = 5s});
    records.push_back(spans_[0]);
    EXPECT_EQ(create_delivery_report(*config_, convert_records(records), {}, get_time().wall_time)["gaps"][0]["cause"],
              "last_mile");
  }
}

TEST_P(RecordFormatTest, AnEdgeThatReturnsAfterItsGatewayExplainsTheWholeGap) {
  stop_region_b();
  run_for(10s);
  start_node("b-gateway-0");
  run_for(30s);
  start_node("b-edge");
  run_for(5s);
  add_span(kLastMile, 12500ms, 52s, 1000);
  EXPECT_EQ(create_totals(*config_)["gap_seconds_by_cause"]["last_mile"], 0);
}

TEST_F(GapAttributionTest, ASilentEncoderExplainsNoMissedPacket) {
  publishers_[0].state = PublisherState::kEncoderSilent;
  run_for(1s);
  publishers_[0].state = PublisherState::kSending;
  run_for(20s);
  add_span(kNetwork, 13500ms, 20500ms, 900);
  EXPECT_EQ(create_totals(*config_)["gap_seconds_by_cause"]["network"], 7);
}

TEST_P(RecordFormatTest, ASilentEncoderDuringAnotherFaultHasItsSlotsAndNoneOfTheMissedPackets) {
  publishers_[0].state = PublisherState::kEncoderSilent;
  run_for(12s);
  publishers_[0].state = PublisherState::kSending;
  run_for(20s);
  for (const auto& [state, cause] : {std::pair{kLastMile, "last_mile"}, {kHost, "host"}, {kNetwork, "network"}}) {
    spans_.clear();
    add_span(state, 7500ms, 29500ms, 1000);
    const json totals = create_totals(*config_);
    EXPECT_NEAR(totals["gap_seconds_by_cause"]["venue"], 12, 0.5) << cause;
    EXPECT_NEAR(totals["gap_seconds_by_cause"][cause], 10, 0.5) << cause;
    EXPECT_EQ(totals["gap_packets"], 1000);
  }
}

TEST_P(RecordFormatTest, ASilentEncoderTakesOnlyItsOwnSlotsFromAGapOfSeveralSpans) {
  run_for(6s);
  publishers_[0].state = PublisherState::kEncoderSilent;
  run_for(1500ms);
  publishers_[0].state = PublisherState::kSending;
  run_for(20s);
  add_span(kNetwork, 12500ms, 22s);
  add_span(kNetwork, 22s, 32s, 900);
  spans_.back().silence = 9500ms;
  EXPECT_LE(create_totals(*config_)["gap_seconds_by_cause"]["venue"], 2);
}

TEST_P(RecordFormatTest, ASilentEncoderTakesOnlyItsOwnSlotsFromABlackoutThatTheSubscriberLeaves) {
  run_for(6s);
  publishers_[0].state = PublisherState::kEncoderSilent;
  run_for(1500ms);
  publishers_[0].state = PublisherState::kSending;
  run_for(20s);
  add_span(kNetwork, 12500ms, 27s);
  EXPECT_LE(create_totals(*config_)["gap_seconds_by_cause"]["venue"], 2);
}

TEST_P(RecordFormatTest, ASilentEncoderTakesOnlyItsOwnSlotsFromTheStartOfABlackout) {
  run_for(2s);
  publishers_[0].state = PublisherState::kEncoderSilent;
  run_for(1500ms);
  publishers_[0].state = PublisherState::kSending;
  run_for(20s);
  add_span(kNetwork, 12500ms, 27s);
  EXPECT_LE(create_totals(*config_)["gap_seconds_by_cause"]["venue"], 2);
}

TEST_F(GapAttributionTest, ASilentEncoderTakesOnlyItsOwnSlotsFromABlackoutThatEndsWithThem) {
  run_for(2s);
  publishers_[0].state = PublisherState::kEncoderSilent;
  run_for(1500ms);
  publishers_[0].state = PublisherState::kSending;
  run_for(20s);
  add_span(kNetwork, 12500ms, 17s);
  const json seconds = create_totals(*config_)["gap_seconds_by_cause"];
  EXPECT_NEAR(seconds["venue"], 1.5, 0.06);
  EXPECT_NEAR(seconds["network"], 3, 0.06);
}

TEST_F(GapAttributionTest, APublisherRestartWithinASilenceTakesOnlyItsOwnSlots) {
  publishers_[0].state = PublisherState::kEncoderSilent;
  run_for(1500ms);
  publishers_ = {{"feed", PublisherState::kSending, {.run_id = 1}}};
  run_for(20s);
  add_span(kNetwork, 12s, 18s);
  EXPECT_NEAR(create_totals(*config_)["gap_seconds_by_cause"]["venue"], 1.5, 0.1);
}

TEST_F(GapAttributionTest, AFeedThatTheLeaderLacksIsOffAirBeforeItsFirstPacket) {
  add_feed_except_at_leader();
  EXPECT_THAT(keepers_.at(viewer_).find_off_air_feeds(now_), ElementsAre("new-feed"));
}

TEST_F(GapAttributionTest, TheFailuresOfAFeedThatTheLeaderLacksAreRecorded) {
  add_feed_except_at_leader();
  publishers_.push_back({"new-feed", PublisherState::kSending});
  run_for(5s);
  EXPECT_THAT(create_view().feed_events, IsEmpty());
  publishers_.pop_back();
  run_for(5s);
  EXPECT_EQ(create_view().feed_events["new-feed"], EventKind::kPublisherLost);
  keepers_.erase("a-ingest");
  run_for(30s);
  EXPECT_EQ(create_view().feed_events["new-feed"], EventKind::kVenueUnreachable);
}

TEST_F(GapAttributionTest, AGatewayShowsAFeedThatItsConfigurationLacks) {
  const std::shared_ptr<const NetworkConfig> old_config = config_;
  add_feed_except_at_leader();
  config_ = old_config;
  viewer_ = "a-gateway-0";
  EXPECT_EQ(create_view().feed_events["new-feed"], EventKind::kOffAir);
  const json feeds = create_network_view(*config_, {}, create_view())["feeds"];
  ASSERT_EQ(feeds.size(), 2);
  EXPECT_EQ(feeds[1]["name"], "new-feed");
}

class AddedVenueTest : public GapAttributionTest {
 protected:
  void SetUp() override {
    GapAttributionTest::SetUp();
    const std::shared_ptr<const NetworkConfig> old_config = config_;
    reload_config([](NetworkConfig& config) {
      config.nodes.push_back({"a-new-ingest", Role::kIngest, "a", "arena"});
      config.feeds.push_back({"new-feed", "arena"});
    });
    keepers_.at("a-gateway-0").set_config(old_config);
    ingest_name_ = "a-new-ingest";
    publishers_.clear();
    viewer_ = "b-gateway-0";
    run_for(10s);
  }
  void start_match() {
    start_node("a-new-ingest");
    publishers_ = {{"new-feed", PublisherState::kSending}};
    run_for(5s);
  }
  EventKind get_feed_event() { return create_view().feed_events["new-feed"]; }
};

TEST_F(AddedVenueTest, ALeaderThatHasMissedTheReloadRecordsEachStateOfItsFeed) {
  EXPECT_EQ(get_feed_event(), EventKind::kOffAir);
  start_match();
  EXPECT_EQ(get_feed_event(), EventKind::kNone);
  publishers_[0].state = PublisherState::kEncoderSilent;
  run_for(5s);
  EXPECT_EQ(get_feed_event(), EventKind::kEncoderSilent);
  keepers_.erase("a-new-ingest");
  run_for(30s);
  EXPECT_EQ(get_feed_event(), EventKind::kVenueUnreachable);
}

TEST_F(AddedVenueTest, TheDeathOfTheOnlyGatewayThatKnowsItIsNoFaultOfTheVenue) {
  start_match();
  keepers_.erase("a-gateway-1");
  run_for(30s);
  const json report = create_report({.from = kStart + 25s, .feed = "new-feed"});
  for (const json& event : report["events"]) EXPECT_THAT(event["event"], testing::AnyOf("off_air", "node_unreachable"));
}

TEST_F(GapAttributionTest, ALeaderRecordsTheSilentSubscriberOfAFeedThatItLacks) {
  add_feed_except_at_leader();
  publishers_.push_back({"new-feed", PublisherState::kSending});
  run_for(5s);
  forward_report({"holder", "a-edge", 9},
                 encode_message(DeliveryReport{9, "new-feed", 1s, false, {{0, kDelivering, 0s, 1s}}}));
  subscribers_.resize(10, {.is_reporting = false});
  run_for(10s);
  EXPECT_THAT(list_outages(), ElementsAre("unreported: holder"));
}

TEST_F(GapAttributionTest, AnIngestThatHasNotReloadedDoesNotRestoreRemovedFeeds) {
  const std::shared_ptr<const NetworkConfig> old_config = config_;
  reload_config([](NetworkConfig& config) {
    for (int index = 0; index < 50; ++index)
      config.feeds.push_back({fmt::format("{:0{}}", index, kMaxNameBytes), "stadium"});
  });
  run_for(5s);
  EXPECT_EQ(keepers_.at(viewer_).find_off_air_feeds(now_).size(), 50);
  keepers_.at("a-gateway-0").set_config(old_config);
  keepers_.at("a-gateway-1").set_config(old_config);
  run_for(1s);
  EXPECT_THAT(keepers_.at(viewer_).find_off_air_feeds(now_), IsEmpty());
  keepers_.erase("a-gateway-0");
  run_for(10s);
  EXPECT_THAT(keepers_.at(viewer_).find_off_air_feeds(now_), IsEmpty());
}

TEST_F(GapAttributionTest, ARestartedLeaderContinuesTheFailureOfAFeedThatItLacks) {
  const std::shared_ptr<const NetworkConfig> old_config = config_;
  add_feed_except_at_leader();
  publishers_.push_back({"new-feed", PublisherState::kSending});
  run_for(5s);
  publishers_.back().state = PublisherState::kEncoderSilent;
  run_for(5s);
  publishers_.back().state = PublisherState::kLost;
  run_for(5s);
  const std::shared_ptr<const NetworkConfig> new_config = std::exchange(config_, old_config);
  start_node("a-gateway-0");
  config_ = new_config;
  run_for(15s);
  EXPECT_EQ(create_view().feed_events["new-feed"], EventKind::kPublisherLost);
}

TEST_F(GapAttributionTest, ARestartedLeaderRecordsNoEventOfARemovedFeed) {
  reload_config([](NetworkConfig& config) { config.feeds.push_back({"removed-feed", "stadium"}); });
  publishers_.push_back({"removed-feed", PublisherState::kSending});
  run_for(5s);
  publishers_.back().state = PublisherState::kLost;
  run_for(5s);
  const std::shared_ptr<const NetworkConfig> old_config = config_;
  reload_config([](NetworkConfig& config) { config.feeds.pop_back(); });
  keepers_.at("a-ingest").set_config(old_config);
  run_for(5s);
  const auto count_events = [&] {
    return std::ranges::count(keepers_.at(viewer_).get_ledger().select_events({}), "removed-feed", &Record::subject);
  };
  const auto expected_count = count_events();
  start_node("a-gateway-0");
  run_for(15s);
  EXPECT_EQ(count_events(), expected_count);
}

TEST_P(RecordFormatTest, AlternatingCausesAreOneGap) {
  for (int second = 0; second < 8; ++second)
    add_span(second % 2 == 0 ? kOutput : kHost, second * 1s, (second + 1) * 1s, 1);
  const json totals = create_totals(*config_);
  EXPECT_EQ(totals["gaps"], 1);
  EXPECT_EQ(totals["gap_seconds_by_cause"]["output"], 4);
}

TEST_P(RecordFormatTest, ALeaderWithoutItsBackboneReliesOnItsSibling) {
  is_cut_ = [](const std::string& from, const std::string& to) { return from == "a-gateway-0" && to[0] != 'a'; };
  run_for(30s);
  EXPECT_THAT(seen_outages_, IsEmpty());
  EXPECT_TRUE(create_view().is_current);
  subscribers_[1].is_reporting = false;
  run_for(10s);
  EXPECT_THAT(list_causes("far"), ElementsAre("unreported"));
}

TEST_F(GapAttributionTest, LossAtMostHoldersOfAnEdgeIsTheNetworksOnlyIfTheEdgeLosesHeartbeats) {
  for (const char* client : {"second", "third"}) add_subscriber(client, "b-edge");
  run_for(2s);
  start_span(subscribers_[1], kLastMile);
  run_for(5s);
  EXPECT_THAT(list_outages(), ElementsAre("last_mile: far"));
  for (const size_t index : {2, 3}) start_span(subscribers_[index], kLastMile);
  run_for(5s);
  EXPECT_THAT(list_outages(), ElementsAre("unknown: far second third"));
  const json report = create_report({.client = "second"});
  EXPECT_EQ(report["clients"][0]["gap_seconds"], report["clients"][0]["unknown_seconds"]);
  EXPECT_THAT(report["gaps"][0]["detail"].get<std::string>(), HasSubstr("most links between b-edge and"));
  is_cut_ = [&](const std::string& from, const std::string&) {
    return from == "b-edge" && random_.draw_fraction() < 0.4;
  };
  run_for(20s);
  EXPECT_THAT(list_outages(), ElementsAre("network: far second third"));
}

class TwoEdgesTest : public GapAttributionTest, public testing::WithParamInterface<bool> {
 protected:
  TwoEdgesTest() { extra_nodes_ = {{"b-edge-2", Role::kEdge, "b"}}; }
};
INSTANTIATE_TEST_SUITE_P(HasTwoFailedEdges, TwoEdgesTest, testing::Bool());

TEST_P(TwoEdgesTest, HoldersThatHaveLostAWorkingEdgeTooDoNotShowAFaultOfTheirs) {
  add_subscriber("second", "b-edge");
  add_subscriber("served", "b-edge-2");
  run_for(2s);
  for (const size_t index : {1, 2}) {
    subscribers_[index].has_two_failed_edges = GetParam();
    start_span(subscribers_[index], kLastMile);
  }
  run_for(5s);
  EXPECT_THAT(list_outages(), ElementsAre(GetParam() ? "last_mile: far second" : "unknown: far second"));
}

TEST_P(TwoEdgesTest, HoldersWhoseAccessLinksFailTogetherAreNotBilledToTheNetwork) {
  add_subscriber("second", "b-edge");
  for (const char* client : {"third", "fourth"}) add_subscriber(client, "b-edge-2");
  run_for(2s);
  for (const size_t index : {1, 2, 3, 4}) {
    subscribers_[index].has_two_failed_edges = GetParam();
    start_span(subscribers_[index], kLastMile);
  }
  run_for(10s);
  for (const char* client : {"far", "second", "third", "fourth"})
    EXPECT_THAT(list_causes(client), ElementsAre("unknown"));
  EXPECT_THAT(seen_outages_, testing::Each(testing::Not(HasSubstr("network"))));
}

TEST_P(RecordFormatTest, ASilentEncoderBeforeTheEndIsNotOffAir) {
  publishers_[0].state = PublisherState::kEncoderSilent;
  run_for(2500ms);
  run_break();
  add_span(kVenue, 12500ms, 45s);
  EXPECT_NEAR(create_totals(*config_)["gap_seconds_by_cause"]["venue"], 2.5, 0.3);
}

// The last slot is at about 12.5 s. The other times of the last release stand for errors of the gateways' clocks.
TEST_F(GapAttributionTest, AnOutageJustBeforeTheEndIsAGap) {
  run_break();
  const auto [last_time, end] = *std::prev(packets_.lower_bound(Instant{11s}));
  for (const Duration release_time : {12000ms, 12500ms, 12900ms}) {
    for (const DeliveryState state : {kNetwork, kBetweenEpochs}) {
      for (const Sequence missed_count : {1U, 0U}) {
        spans_.clear();
        add_span(state, release_time, 20s);
        // The last two packets have one timestamp.
        spans_.back().start_anchor = {{end.epoch, end.end - missed_count}, get_timestamp(last_time)};
        const json totals = create_totals(*config_);
        EXPECT_EQ(totals["gaps"], missed_count);
        EXPECT_EQ(totals["gap_seconds_by_cause"]["network"], totals["gap_seconds"]);
        EXPECT_LE(totals["gap_seconds"], 0.5);
      }
    }
  }
}

TEST_P(RecordFormatTest, AnEpochThatTheSubscriberNeverHeardOfIsTheNetworks) {
  run_break();
  publishers_ = {{"feed", PublisherState::kStopped, publishers_[0].activity}};
  run_for(10s);
  publishers_ = {{"feed", PublisherState::kSending, {.run_id = 2}}};
  run_for(10s);
  add_span(kBetweenEpochs, 12500ms, 82500ms);
  const json totals = create_totals(*config_);
  EXPECT_NEAR(totals["gap_seconds_by_cause"]["network"], 30, 0.5);
  EXPECT_LT(totals["gap_seconds_by_cause"]["venue"], 0.5);
}

TEST_F(GapAttributionTest, AShortEpochThatTheSubscriberNeverHeardOfIsAGap) {
  publishers_[0].state = PublisherState::kStopped;
  run_for(250ms);
  publishers_ = {{"feed", PublisherState::kSending, {.run_id = 1}}};
  run_for(kStep);
  publishers_[0].state = PublisherState::kStopped;
  run_for(30s);
  add_span(kNetwork, 12500ms, 30s);
  EXPECT_EQ(create_totals(*config_)["gaps"], 1);
}

TEST_P(RecordFormatTest, AnInterruptionOfAnEdgeBelowItsTimeoutExplainsAGap) {
  set_delay(600ms);
  is_cut_ = [](const std::string& from, const std::string&) { return from == "b-edge"; };
  run_for(600ms);
  start_span(subscribers_[1], kLastMile);
  run_for(200ms);
  is_cut_ = [](auto&, auto&) { return false; };
  start_span(subscribers_[1], kDelivering);
  run_for(5s);
  EXPECT_THAT(list_causes("far"), ElementsAre("network"));
  start_span(subscribers_[1], kLastMile);
  run_for(5s);
  EXPECT_THAT(list_causes("far"), ElementsAre("network", "last_mile"));
}

TEST_P(RecordFormatTest, AnInterruptionOfAnEdgeDuringAPauseOfTheLeaderExplainsAGap) {
  set_delay(600ms);
  auto leader = keepers_.extract("b-gateway-0");
  is_cut_ = [](const std::string& from, const std::string&) { return from == "b-edge"; };
  run_for(600ms);
  start_span(subscribers_[1], kLastMile);
  run_for(1400ms);
  keepers_.insert(std::move(leader));
  run_for(1s);
  is_cut_ = [](auto&, auto&) { return false; };
  start_span(subscribers_[1], kDelivering);
  run_for(5s);
  EXPECT_THAT(list_causes("far"), ElementsAre("network"));
}

TEST_F(GapAttributionTest, FailedLinksAreTheNetworksUnlessTheyOutlastTheShortageOfTheirEdge) {
  for (const Duration excess : {0s, 10s}) {
    overloaded_node_ = "b-edge";
    run_for(2s);
    start_span(subscribers_[1], kLastMile);
    run_for(5s);
    overloaded_node_.clear();
    run_for(excess);
    start_span(subscribers_[1], kDelivering);
    run_for(5s);
  }
  EXPECT_THAT(list_causes("far"), ElementsAre("network", "last_mile"));
}

TEST_P(RecordFormatTest, ACutOfTheSecondGatewayExplainsNoGap) {
  set_delay(600ms);
  is_cut_ = [](const std::string& from, const std::string&) { return from == "b-gateway-1"; };
  run_for(600ms);
  start_span(subscribers_[1], kLastMile);
  run_for(1s);
  is_cut_ = [](auto&, auto&) { return false; };
  start_span(subscribers_[1], kDelivering);
  run_for(5s);
  EXPECT_THAT(list_causes("far"), ElementsAre("last_mile"));
}

TEST_P(RecordFormatTest, ALossyEdgeIsNotBlamedOnItsOnlyHolder) {
  is_cut_ = [&](const std::string& from, const std::string&) {
    return from == "b-edge" && random_.draw_fraction() < 0.4;
  };
  run_for(config_->delay);
  start_span(subscribers_[1], kLastMile);
  run_for(20s);
  EXPECT_THAT(list_causes("far"), ElementsAre("network"));
}

// An edge that loses packets only towards one holder looks exactly like that holder's lossy access link.
TEST_F(GapAttributionTest, AFailedLinkToOneEdgeHasAnUnknownCause) {
  subscribers_[1].has_two_failed_edges = false;
  start_span(subscribers_[1], kLastMile);
  run_for(20s);
  EXPECT_THAT(seen_outages_, ElementsAre("unknown: far"));
  const json report = create_report({.client = "far"});
  EXPECT_THAT(report["gaps"][0]["detail"].get<std::string>(), HasSubstr("between b-edge and the subscriber"));
  EXPECT_NEAR(report["clients"][0]["unknown_seconds"], 19.5, 0.6);
  EXPECT_EQ(report["clients"][0]["gap_seconds"], report["clients"][0]["unknown_seconds"]);
}

TEST_F(GapAttributionTest, ASuspensionNamesItsEdgeAndReason) {
  start_span(subscribers_[1], kNetwork);
  subscribers_[1].reason = "uplink_saturated";
  run_for(5s);
  const json gap = create_report({.client = "far"})["gaps"][0];
  EXPECT_EQ(gap["cause"], "network");
  EXPECT_EQ(gap["reason"], "uplink_saturated");
  EXPECT_EQ(gap["detail"], "the subscription is suspended at b-edge (uplink_saturated)");
  EXPECT_EQ(gap["detail"], create_view().outages.at(0).detail);
}

TEST_F(GapAttributionTest, AnEdgeConfirmsAGapAfterAnOutageOfItsGateways) {
  for (const char* gateway : {"b-gateway-0", "b-gateway-1"}) keepers_.erase(gateway);
  start_span(subscribers_[1], kNetwork);
  run_for(3s);
  start_span(subscribers_[1], kDelivering);
  run_for(20s);
  for (const char* gateway : {"b-gateway-0", "b-gateway-1"}) start_node(gateway);
  run_for(10s);
  const auto record = keepers_.at(viewer_).get_ledger().find_record({{"far", 1}, 1});
  EXPECT_TRUE(record != nullptr && record->is_confirmed);
}

class IngestBacklogTest : public GapAttributionTest {
 protected:
  // The ingest's margin falls to zero in steps of `step`, and the subscriber misses 4 s.
  void run_backlog(Duration step) {
    const Instant start = now_;
    for (Duration margin = config_->delay - 50ms; now_ < start + config_->delay + 1500ms; margin -= step) {
      ingest_status_.feeds = {{.name = "feed", .margin = std::max<Duration>(margin, 0s)}};
      run_for(RecordKeeper::kReviewInterval);
    }
    ingest_status_.feeds[0].margin = config_->delay - 50ms;
    run_for(10s);
    add_span(kNetwork, start.time_since_epoch() + config_->delay, start.time_since_epoch() + config_->delay + 4s, 80);
  }
};

TEST_F(IngestBacklogTest, PacketsThatTheUplinkDoesNotCarryAreTheVenues) {
  run_backlog(RecordKeeper::kReviewInterval);
  EXPECT_EQ(create_totals(*config_)["gap_seconds_by_cause"]["venue"], 4);
}

TEST_F(IngestBacklogTest, AnOverloadedIngestDoesNotChargeTheVenue) {
  overloaded_node_ = "a-ingest";
  run_backlog(RecordKeeper::kReviewInterval);
  EXPECT_EQ(create_totals(*config_)["gap_seconds_by_cause"]["network"], 4);
}

TEST_F(IngestBacklogTest, ARequestForOldPacketsDoesNotChargeTheVenue) {
  run_backlog(config_->delay);
  EXPECT_EQ(create_totals(*config_)["gap_seconds_by_cause"]["network"], 4);
}

TEST_F(GapAttributionTest, ARestartedLeaderRecordsNoEventOfAFeedThatWasRemovedOffAir) {
  reload_config([](NetworkConfig& config) { config.feeds.push_back({"removed-feed", "stadium"}); });
  run_for(5s);
  const std::shared_ptr<const NetworkConfig> old_config = config_;
  reload_config([](NetworkConfig& config) { config.feeds.pop_back(); });
  keepers_.at("a-ingest").set_config(old_config);
  run_for(5s);
  start_node("a-gateway-0");
  run_for(15s);
  EXPECT_THAT(keepers_.at(viewer_).find_off_air_feeds(now_), IsEmpty());
  EXPECT_THAT(create_view().unconfigured_feeds, IsEmpty());

  // Only the second gateway learns that the feed is back.
  keepers_.at("a-gateway-1").set_config(old_config);
  run_for(5s);
  EXPECT_THAT(create_view().unconfigured_feeds, ElementsAre("removed-feed"));
}

TEST_F(GapAttributionTest, ADeadEdgeIsNeverShownAsItsSubscribersFault) {
  viewer_ = "b-gateway-0";
  while (subscribers_.size() < 20) add_subscriber("far", "b-edge");
  run_for(5s + 150ms);
  keepers_.erase("b-edge");
  run_for(10s);
  EXPECT_THAT(seen_outages_, ElementsAre("network: far"));
}

TEST_F(GapAttributionTest, ADeadVenueIsNeverShownAsTheNetworksFault) {
  stop_ingest();
  EXPECT_THAT(seen_outages_, ElementsAre("venue: far"));
}

// The subscriber reports before the ingests' timeout has expired.
TEST_P(RecordFormatTest, ADeadVenueIsNeverShownAsTheNetworksFaultAtAShortDelay) {
  set_delay(500ms);
  stop_ingest();
  EXPECT_THAT(seen_outages_, ElementsAre("unknown: far", "venue: far"));
  EXPECT_THAT(list_causes("far"), ElementsAre("venue"));
}

TEST_F(GapAttributionTest, AHolderIsNamedOnlyAfterItsEdgesTimeoutAtAShortDelay) {
  viewer_ = "b-gateway-0";
  set_delay(500ms);
  start_span(subscribers_[1], kLastMile);
  subscribers_[1].report_time = now_;
  run_for(1s);
  EXPECT_THAT(seen_outages_, ElementsAre("unknown: far"));
  run_for(1s);
  EXPECT_THAT(list_outages(), ElementsAre("last_mile: far"));
}

TEST_F(GapAttributionTest, APausedGatewayDatesNoRecordByItsQueue) {
  RecordKeeper& gateway = keepers_.at("a-gateway-1");
  const Buffer report = encode_message(DeliveryReport{77, "feed", 1s, true, {{}}});
  now_ += 20s;
  gateway.receive_message(get_time(), "a-edge", encode_message(ReportBatch{{{PeerId{9}, "holder", 0s, report}}}));
  EXPECT_EQ(gateway.get_ledger().find_record({{"holder", 77}, 0}), nullptr);
}

TEST_F(GapAttributionTest, AFeedThatNoArchiveSavesIsAProblem) {
  NetworkConfig config{.nodes = {{"archive", Role::kArchive, "a"}}, .feeds = config_->feeds};
  NodeSummaries summaries{{"archive", {LoadSummary{}}}};
  summaries["archive"].feeds.push_back({"feed", true, {}, 2s});
  EXPECT_EQ(create_network_view(config, summaries, create_view())["state"], "at_risk");
  summaries["archive"].feeds[0].save_lag = 1s;
  EXPECT_TRUE(is_network_healthy(create_network_view(config, summaries, create_view())));
  summaries["archive"].feeds[0].save_lag = 20s;
  EXPECT_FALSE(is_network_healthy(create_network_view(config, summaries, create_view())));
}

}  // namespace
}  // namespace feedrelay::records_test
