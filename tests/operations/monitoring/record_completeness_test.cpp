// An archive can tell whether it has all records of a period.
#include <gtest/gtest-spi.h>

#include "operations/records/record_coverage.h"
#include "tests/operations/monitoring/record_network.h"

namespace feedrelay::records_test {
namespace {

class RecordCompletenessTest : public DeliveryRecordsTest {
 protected:
  RecordCompletenessTest() {
    extra_nodes_ = {{"a-archive", Role::kArchive, "a"}};
    viewer_ = "a-archive";
  }
  void SetUp() override {
    DeliveryRecordsTest::SetUp();
    keepers_.at("a-archive").get_interruption_recorder().start({}, Ledger::kNoSource);
  }

  WallTime find_archive_complete_time(WallTime from = {}) {
    const RecordQuery query{from};
    return find_complete_time(keepers_.at("a-archive").get_ledger().select_records(query), query, get_time().wall_time);
  }
  // Only the gateways of region b run meanwhile, and no more often than a pause allows.
  void run_region_alone(Duration duration) {
    for (Subscriber& subscriber : subscribers_) subscriber.is_reporting = false;
    for (const Instant end = now_ + duration; now_ < end; now_ += 1s) {
      for (const char* name : {"b-gateway-0", "b-edge"}) keepers_.at(name).review(get_time(), {}, false);
      for (const Message& message : std::exchange(messages_, {})) {
        if (message.receiver == "b-gateway-0") deliver_message(message);
      }
    }
  }
  // Region b reaches no other for `duration`, in which a subscription begins and ends. Returns what a gateway spools.
  std::vector<Record> run_isolated_subscription(Duration duration) {
    is_cut_ = [](const std::string& from, const std::string& to) { return from[0] == 'b' && to[0] != 'b'; };
    run_for(1s);
    forward_report({"brief", "b-edge", 9}, encode_message(DeliveryReport{
                                               9, "feed", 1s, true, {{0, DeliveryState::kDelivering, 0s, 1s, "", 7}}}));
    run_for(duration);
    return keepers_.at("b-gateway-1").get_archive_contact().take_unarchived_records();
  }
  void restart_gateways() {
    for (const char* name : {"b-gateway-0", "b-gateway-1"}) start_node(name);
    is_cut_ = [](auto&, auto&) { return false; };
  }
  ArchiveContact& get_contact(const std::string& gateway) { return keepers_.at(gateway).get_archive_contact(); }
  void restore_spool(const std::string& gateway, const std::vector<Record>& records) {
    get_contact(gateway).restore_records(records, kStart, get_time().wall_time);
  }
  void stop_region(Duration duration) {
    for (const char* name : {"b-gateway-0", "b-gateway-1", "b-edge"}) keepers_.erase(name);
    subscribers_[1].is_reporting = false;
    run_for(duration);
  }
  bool is_complete() { return find_archive_complete_time() > get_time().wall_time - 5s; }
  size_t count_loss_records() {
    return std::ranges::count(keepers_.at("a-archive").get_ledger().select_events({}), EventKind::kRecordsLost,
                              &Record::event);
  }
};

TEST_F(RecordCompletenessTest, ARequestedCheckpointBringsTheRunningTotalsOfEveryRegion) {
  for (int index = 0; index < 600; ++index) add_subscriber("site", index % 2 == 0 ? "b-edge" : "c-edge");
  is_cut_ = [](const std::string& sender, const std::string& receiver) {
    return sender[0] == 'a' && receiver[0] == 'c';
  };
  run_for(12s);
  const WallTime time = get_time().wall_time;
  run_for(3s);
  ASSERT_LT(find_archive_complete_time(), time);
  keepers_.at("a-archive").request_checkpoint(time, get_time().wall_time);
  run_for(4s);
  EXPECT_GE(find_archive_complete_time(), time);
}

TEST_F(RecordCompletenessTest, ARegionThatEvictsUnarchivedRecordsRecordsTheirLoss) {
  const WallTime cut_time = get_time().wall_time;
  run_region_alone(25h);
  run_for(15s);
  EXPECT_LE(find_archive_complete_time(), cut_time);
  EXPECT_LE(find_archive_complete_time(cut_time + 30min), cut_time + 30min);
  EXPECT_GT(find_archive_complete_time(cut_time + 90min), cut_time + 25h);
}

TEST_F(RecordCompletenessTest, GatewaysThatLoseUnarchivedRecordsWithTheirSpoolsAreContradictedByAWitness) {
  const WallTime cut_time = get_time().wall_time;
  const std::vector<Record> spooled_records = run_isolated_subscription(20min);
  restart_gateways();
  run_for(10s);
  EXPECT_LE(find_archive_complete_time(), cut_time);
  EXPECT_LE(find_archive_complete_time(cut_time + 19min), cut_time + 19min);
  // No gateway has a spool, so the time until the next leader is incomplete too.
  EXPECT_GT(find_archive_complete_time(cut_time + 20min + 5s), cut_time + 20min + 5s);
  EXPECT_THAT(create_report({})["events"].dump(), HasSubstr("records of region b are lost"));

  // A spool turns up later. The other gateway may have recorded for longer.
  restore_spool("b-gateway-1", spooled_records);
  run_for(10s);
  EXPECT_GT(find_archive_complete_time(), cut_time + 20min - kRegionCheckpointInterval);
  EXPECT_FALSE(is_complete());
  restore_spool("b-gateway-0", spooled_records);
  run_for(10s);
  EXPECT_TRUE(is_complete());
  EXPECT_GT(find_archive_complete_time(), cut_time + 20min);
}

TEST_F(RecordCompletenessTest, AHoleInASubscriptionsSpansIsALossOnlyAtAnInterruptionOfItsRegion) {
  // The subscriber repeats its last two closed spans.
  const auto run_short_spans = [&](Subscriber& subscriber, bool is_reporting) {
    subscriber.is_reporting = is_reporting;
    for (const DeliveryState state : {DeliveryState::kHost, DeliveryState::kOutput, DeliveryState::kDelivering}) {
      run_for(1s);
      start_span(subscriber, state);
    }
    subscriber.is_reporting = true;
  };
  run_short_spans(subscribers_[0], false);
  run_for(30s);
  const WallTime cut_time = get_time().wall_time;
  EXPECT_GT(find_archive_complete_time(), cut_time - 5s);
  is_cut_ = [](const std::string& from, const std::string& to) { return from[0] == 'b' && to[0] != 'b'; };
  run_short_spans(subscribers_[1], true);
  restart_gateways();
  start_node("b-edge");
  for (const char* name : {"b-gateway-0", "b-gateway-1"}) restore_spool(name, {});
  run_for(30s);
  EXPECT_LE(find_archive_complete_time(), cut_time);
  EXPECT_GT(find_archive_complete_time(cut_time + 5s), cut_time + 25s);
}

TEST_F(RecordCompletenessTest, ARegionThatRestartsWithoutAnArchiveRestoresItsSpoolAtAnyAge) {
  const std::vector<Record> spooled_records = run_isolated_subscription(20s);
  now_ += 48h;
  restart_gateways();
  start_node("b-edge");
  ArchiveContact& contact = keepers_.at("b-gateway-1").get_archive_contact();
  restore_spool("b-gateway-1", spooled_records);
  run_for(30s);
  EXPECT_EQ(create_report({.client = "brief"})["clients"][0]["released_packets"], 7);
  EXPECT_TRUE(contact.has_restored_records());
  run_for(1min);
  EXPECT_FALSE(contact.has_restored_records());
}

TEST_F(RecordCompletenessTest, ARestartOfGatewaysThatReachAnArchiveLosesNothing) {
  const std::vector<Record> spooled_records = get_contact("b-gateway-0").take_unarchived_records();
  for (const char* name : {"b-gateway-0", "b-gateway-1"}) keepers_.erase(name);
  run_for(30s);
  // The edge would have heard the other gateway record alone.
  start_node("b-gateway-0");
  restore_spool("b-gateway-0", spooled_records);
  run_for(10s);
  EXPECT_GT(find_archive_complete_time(), kStart + 45s);
  EXPECT_FALSE(get_contact("b-gateway-0").has_backlog());
}

TEST_F(RecordCompletenessTest, AChangeOfTheLeaderNeedsNoSpoolAndIsNeverUnverified) {
  keepers_.erase("b-gateway-0");
  for (int step = 0; step < 200; ++step) {
    run_for(kStep);
    ASSERT_THAT(create_report({})["events"].dump(), testing::Not(HasSubstr("records_lost")));
  }
  EXPECT_THAT(keepers_.at("a-archive").get_ledger().select_events({}),
              testing::Contains(testing::Field(&Record::event, EventKind::kRecordingInterrupted)));
}

TEST_F(RecordCompletenessTest, ARegionThatCrashesBeforeItNoticesTheLossOfTheArchivesHasSpooledItsSubscriptions) {
  const std::vector<Record> spooled_records = run_isolated_subscription(1s);
  ASSERT_FALSE(get_contact("b-gateway-1").is_lost());
  stop_region(20s);
  restart_gateways();
  start_node("b-edge");
  for (const char* name : {"b-gateway-0", "b-gateway-1"}) restore_spool(name, spooled_records);
  run_for(10s);
  EXPECT_EQ(create_report({.client = "brief"})["clients"][0]["released_packets"], 7);
  EXPECT_TRUE(is_complete());
}

// Known issue. The loss of a disk looks like any crash of one gateway.
TEST_F(RecordCompletenessTest, ASubscriptionThatOnlyALostDiskHadIsBilledOrMakesTheReportIncomplete) {
  is_cut_ = [](const std::string& from, const std::string& to) {
    return from == "b-gateway-1" ? to != "b-edge" : from == "b-edge" && to == "b-gateway-0";
  };
  const DeliveryReport report{9, "feed", 1s, true, {{0, DeliveryState::kDelivering, 0s, 1s, "", 7}}};
  forward_report({"brief", "b-edge", 9}, encode_message(report));
  run_for(1s);
  ASSERT_THAT(keepers_.at("b-gateway-1").get_ledger().find_record({{"brief", 9}, 0}), testing::NotNull());
  start_node("b-gateway-1");
  start_node("b-edge");
  is_cut_ = [](auto&, auto&) { return false; };
  run_for(15s);
  const bool is_loss_hidden = create_report({.client = "brief"})["clients"].empty() && is_complete();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_loss_hidden), "is_loss_hidden");
}

TEST_F(RecordCompletenessTest, ARegionThatRestartsWithoutItsSpoolsIsIncompleteThroughoutItsInterruption) {
  const WallTime cut_time = get_time().wall_time;
  run_isolated_subscription(1s);
  stop_region(0s);
  now_ += 72h;
  run_for(10s);
  restart_gateways();
  start_node("b-edge");
  const WallTime restart_time = get_time().wall_time;
  run_for(15s);
  EXPECT_LE(find_archive_complete_time(), cut_time);
  const RecordQuery query{cut_time + 30h, cut_time + 31h};
  EXPECT_LE(find_complete_time(keepers_.at("a-archive").get_ledger().select_records(query), query, kOngoing),
            query.from);
  EXPECT_GT(find_archive_complete_time(restart_time + 5s), restart_time + 10s);
}

TEST_F(RecordCompletenessTest, ARegionThatRestartsIsIncompleteUntilEachGatewayHasReturnedWithItsSpool) {
  const std::vector<Record> spooled_records = get_contact("b-gateway-0").take_unarchived_records();
  stop_region(20s);
  start_node("b-edge");
  for (const std::string name : {"b-gateway-0", "b-gateway-1"}) {
    start_node(name);
    restore_spool(name, spooled_records);
    run_for(10s);
    EXPECT_EQ(is_complete(), name == "b-gateway-1");
  }
}

TEST_F(RecordCompletenessTest, TheSpoolOfAGatewayThatWasDownBeforeAnInterruptionVerifiesNothing) {
  keepers_.erase("b-gateway-0");
  run_for(20s);
  const WallTime cut_time = get_time().wall_time;
  run_isolated_subscription(1s);
  keepers_.erase("b-gateway-1");
  run_for(20s);
  restart_gateways();
  restore_spool("b-gateway-0", {});
  run_for(15s);
  EXPECT_LE(find_archive_complete_time(), cut_time);
}

TEST_F(RecordCompletenessTest, AGatewayThatWasIsolatedDuringAnInterruptionVerifiesNothing) {
  const WallTime cut_time = get_time().wall_time;
  is_cut_ = [](const std::string& from, const std::string& to) {
    return from == "b-gateway-1" || to == "b-gateway-1" || (from[0] == 'b' && to[0] != 'b');
  };
  run_for(20s);
  start_node("b-gateway-0");
  start_node("b-edge");
  is_cut_ = [](auto&, auto&) { return false; };
  run_for(15s);
  EXPECT_LE(find_archive_complete_time(), cut_time);
}

TEST_F(RecordCompletenessTest, AGatewayThatIsAddedWhileItsRegionIsStoppedNeedsNoSpool) {
  stop_region(20s);
  NetworkConfig config = *config_;
  config.nodes.insert(config.nodes.begin(), {"b-gateway-2", Role::kGateway, "b"});
  config_ = std::make_shared<const NetworkConfig>(config);
  for (auto& [name, keeper] : keepers_) keeper.set_config(config_);
  for (const char* name : {"b-edge", "b-gateway-0", "b-gateway-1", "b-gateway-2"}) start_node(name);
  for (const char* name : {"b-gateway-0", "b-gateway-1"}) restore_spool(name, {});
  run_for(15s);
  EXPECT_TRUE(is_complete());
}

TEST_F(RecordCompletenessTest, ARegionThatIsStoppedForDaysIsCompleteWithItsSpools) {
  const std::vector<Record> spooled_records = get_contact("b-gateway-0").take_unarchived_records();
  stop_region(0s);
  now_ += 72h;
  run_for(10s);
  start_node("b-edge");
  restart_gateways();
  for (const char* name : {"b-gateway-0", "b-gateway-1"}) restore_spool(name, spooled_records);
  run_for(15s);
  // The other regions were paused, and have evicted their last records without knowing that an archive has them.
  EXPECT_GT(find_archive_complete_time(kStart + 1h), get_time().wall_time - 5s);
}

TEST_F(RecordCompletenessTest, TheLastLeadersSpoolAloneDoesNotVerifyALongInterruption) {
  for (const char* name : {"b-gateway-0", "b-gateway-1"}) keepers_.erase(name);
  run_for(5min);
  start_node("b-gateway-0");
  restore_spool("b-gateway-0", {});
  run_for(15s);
  EXPECT_FALSE(is_complete());
}

// The gateways spool twice a second, and restart with their edge, which therefore witnesses nothing.
class SpoolGapTest : public RecordCompletenessTest {
 protected:
  using Spools = std::map<std::string, std::vector<Record>>;

  void run_and_spool(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end;) {
      run_for(500ms);
      for (auto& [name, records] : spools_) {
        if (keepers_.contains(name))
          std::ranges::copy(get_contact(name).take_unarchived_records(), std::back_inserter(records));
      }
    }
  }
  void set_isolated(bool is_isolated) {
    is_cut_ = [=](const std::string& from, const std::string& to) {
      return is_isolated && from[0] == 'b' && to[0] != 'b';
    };
  }
  void restart_region() {
    stop_region(20s);
    start_node("b-edge");
    for (const auto& [name, records] : spools_) {
      start_node(name);
      keepers_.at(name).restore_spool(records, kStart, get_time().wall_time);
    }
    run_and_spool(15s);
  }
  // Returns the spools as they were 10 s before the region lost the archive.
  Spools run_without_archive() {
    run_and_spool(5s);
    Spools snapshot = spools_;
    run_and_spool(10s);
    set_isolated(true);
    run_and_spool(20s);
    return snapshot;
  }

  Spools spools_{{"b-gateway-0", {}}, {"b-gateway-1", {}}};
};

TEST_F(SpoolGapTest, CurrentSpoolsAreComplete) {
  run_without_archive();
  restart_region();
  set_isolated(false);
  restart_region();
  EXPECT_TRUE(is_complete());
}

TEST_F(SpoolGapTest, SpoolsFromASnapshotAreIncomplete) {
  spools_ = run_without_archive();
  set_isolated(false);
  restart_region();
  EXPECT_FALSE(is_complete());
}

TEST_F(SpoolGapTest, SpoolsFromASnapshotAreIncompleteIfTheArchiveReturnsAfterFurtherRestarts) {
  spools_ = run_without_archive();
  restart_region();
  restart_region();
  set_isolated(false);
  run_and_spool(15s);
  EXPECT_LE(find_archive_complete_time(), kStart + 25s);
}

TEST_F(SpoolGapTest, TheOldSpoolOfAGatewayThatTookOverIsIncomplete) {
  run_and_spool(5s);
  const std::vector<Record> snapshot = spools_.at("b-gateway-1");
  run_and_spool(10s);
  set_isolated(true);
  keepers_.erase("b-gateway-0");
  run_and_spool(20s);
  spools_.at("b-gateway-1") = snapshot;
  set_isolated(false);
  keepers_.erase("b-gateway-1");
  restart_region();
  EXPECT_FALSE(is_complete());
}

TEST_F(SpoolGapTest, GatewaysThatStopOneAfterTheOtherAreCompleteAtAnyInterval) {
  for (Duration interval = 0s; interval <= 12s; interval += 500ms) {
    for (const char* first_name : {"b-gateway-0", "b-gateway-1"}) {
      run_and_spool(3s);
      keepers_.erase(first_name);
      run_and_spool(interval);
      restart_region();
      ASSERT_TRUE(is_complete()) << first_name << " stopped " << to_seconds(interval) << " s earlier";
    }
  }
}

TEST_F(RecordCompletenessTest, TheLastReleasesOfARemovedFeedCountAndEndItsSubscriptions) {
  config_ = std::make_shared<const NetworkConfig>(NetworkConfig{.nodes = config_->nodes});
  for (auto& [name, keeper] : keepers_) keeper.set_config(config_);
  run_for(2s);
  Subscriber& subscriber = subscribers_[1];
  start_span(subscriber, DeliveryState::kNetwork);
  subscriber.closed_spans.back().released_packets = 7;
  subscriber.is_reporting = subscribers_[0].is_reporting = false;
  run_for(1s);
  const DeliverySpan last_span = create_current_span(subscriber);
  forward_report(subscriber, encode_message(DeliveryReport{
                                 subscriber.id, "feed", last_span.end, true, {subscriber.closed_spans[0], last_span}}));
  run_for(10s);
  EXPECT_TRUE(is_complete());
  EXPECT_EQ(create_report({.client = "far"})["clients"][0]["released_packets"], 7);
  EXPECT_THAT(list_causes("far"), IsEmpty());
}

TEST_F(RecordCompletenessTest, ASubscriptionOfARemovedFeedEndsAtAGatewayThatHeardItLaterThanTheLeader) {
  // With so many subscriptions, most reports are no checkpoints.
  for (int index = 0; index < 200; ++index) add_subscriber("site", "b-edge");
  run_for(3s);
  for (Subscriber& subscriber : subscribers_) {
    send_report(subscriber);
    subscriber.is_reporting = false;
  }
  std::erase_if(messages_,
                [](const Message& message) { return message.sender == "b-edge" && message.receiver == "b-gateway-0"; });
  run_for(kStep);
  config_ = std::make_shared<const NetworkConfig>(NetworkConfig{.nodes = config_->nodes});
  for (auto& [name, keeper] : keepers_) keeper.set_config(config_);
  run_for(10s);
  const std::vector<Record> records = keepers_.at("b-gateway-1").get_ledger().select_records({});
  EXPECT_EQ(find_complete_time(records, {}, get_time().wall_time), get_time().wall_time);
}

TEST_F(RecordCompletenessTest, AWitnessForgetsAPeriodOnceItIsArchived) {
  run_isolated_subscription(20s);
  is_cut_ = [](auto&, auto&) { return false; };
  const auto is_witness_sending = [&] {
    for (const Instant end = now_ + 2s; now_ < end; run_for(kStep)) {
      for (const Message& message : messages_) {
        if (message.sender == "b-edge" && message.bytes.at(0) == UnarchivedPeriods::kType) return true;
      }
    }
    return false;
  };
  run_for(30s);
  EXPECT_TRUE(is_witness_sending());
  run_for(40s);
  EXPECT_FALSE(is_witness_sending());
  EXPECT_GT(find_archive_complete_time(), kStart + 90s);
}

TEST(SplitRequests, FrequentRequestsAreServedAtALimitedRate) {
  SplitRequests requests;
  std::set<WallTime> split_times;
  for (WallTime now = kStart; now < kStart + 1h; now += 10s) {
    requests.request_split(now - 1s, now);
    requests.request_split(now + 1h, now);
    split_times.insert(requests.update_split_time(now));
  }
  EXPECT_EQ(split_times.size(), 4 + 12);
  EXPECT_EQ(requests.update_split_time(kStart + 70min), kStart + 1h - 11s);
}

TEST_F(RecordCompletenessTest, AShorterCutLosesNoRecord) {
  run_region_alone(23h);
  run_for(15s);
  EXPECT_EQ(count_loss_records(), 0);
}

TEST_F(RecordCompletenessTest, TheEvictionOfArchivedRecordsIsNoLoss) {
  Ledger& ledger = keepers_.at("b-gateway-0").get_ledger();
  const Record old_record{.series = {"far", 7}, .status = RecordStatus::kFinal, .region = "b", .start = kStart - 25h};
  ledger.expire(kOngoing, 0);
  ledger.merge(old_record);
  run_for(5s);
  ASSERT_EQ(ledger.find_record(old_record.get_key()), nullptr);
  EXPECT_EQ(count_loss_records(), 0);
}

}  // namespace
}  // namespace feedrelay::records_test
