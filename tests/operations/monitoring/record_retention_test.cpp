// Restarts, late peers and faulty clients neither change nor displace stored records.
#include <malloc.h>

#include "tests/operations/monitoring/record_network.h"

namespace feedrelay::records_test {
namespace {

class RecordRetentionTest : public DeliveryRecordsTest {
 protected:
  RecordRetentionTest() { extra_nodes_ = {{"a-archive", Role::kArchive, "a"}, {"b-archive", Role::kArchive, "b"}}; }

  Ledger& get_ledger(const std::string& node) { return keepers_.at(node).get_ledger(); }
  void restart_all_nodes() {
    for (const NodeConfig& node : config_->nodes) start_node(node.name);
  }
  static Record make_event(uint32_t index, RecordStatus status, Duration duration) {
    return {.series = {"", 1},
            .index = index,
            .status = status,
            .event = EventKind::kPublisherLost,
            .subject = "feed",
            .region = "a",
            .node = "a-gateway-0",
            .start = kStart - 2h + index * kMaxSpanDuration,
            .duration = duration};
  }
  void expect_record_everywhere(const Record& expected) {
    for (const char* node : {"a-archive", "b-archive", "a-gateway-0", "c-gateway-1"}) {
      const auto record = get_ledger(node).find_record(expected.get_key());
      ASSERT_NE(record, nullptr) << node;
      EXPECT_EQ(record->duration, expected.duration) << node;
      EXPECT_EQ(record->status, expected.status) << node;
    }
  }
};

TEST_F(RecordRetentionTest, AClosedPartWhoseSuccessorArrivesLateDoesNotChange) {
  const Record first = make_event(0, RecordStatus::kClosed, kMaxSpanDuration);
  get_ledger("a-archive").merge(first);
  run_for(5s);
  get_ledger("a-archive").merge(make_event(1, RecordStatus::kFinal, 1min));
  run_for(5s);
  expect_record_everywhere(first);
}

TEST_F(RecordRetentionTest, AStaleOpenVersionDoesNotReplaceTheFinalOne) {
  get_ledger("a-archive").merge(make_event(0, RecordStatus::kOpen, 1min));
  run_for(5s);
  const Record final_version = make_event(0, RecordStatus::kFinal, 90s);
  get_ledger("b-archive").merge(final_version);
  run_for(5s);
  expect_record_everywhere(final_version);
}

TEST_F(RecordRetentionTest, AGatewayWritesNoEventWhileAnArchiveLoadsItsFiles) {
  restart_all_nodes();
  keepers_.at("a-archive").set_loading(true);
  keepers_.erase("a-edge");
  run_for(10s);
  EXPECT_FALSE(create_view().is_current);
  EXPECT_THAT(create_report({})["events"], IsEmpty());
  keepers_.at("a-archive").set_loading(false);
  run_for(5s);
  EXPECT_TRUE(create_view().is_current);
  EXPECT_EQ(create_report({})["events"].size(), 1);
}

TEST_F(RecordRetentionTest, ARegionRegainsItsOwnRecordsFromAnArchiveThatStartsLate) {
  restart_all_nodes();
  run_for(5s);
  const Record record = make_event(0, RecordStatus::kFinal, 1min);
  get_ledger("b-archive").merge(record);
  run_for(5s);
  expect_record_everywhere(record);
}

TEST_F(RecordRetentionTest, ReconnectingDoesNotRenewAClientsAllowance) {
  RecordKeeper& gateway = keepers_.at("a-gateway-1");
  for (uint64_t id = 0; id < 100'000; ++id) {
    const Buffer report = encode_message(DeliveryReport{id, "feed", 1s, true, {{}}});
    gateway.receive_message(get_time(), "a-edge",
                            encode_message(ReportBatch{{{PeerId{id / 500}, "faulty", 0s, report}}}));
  }
  EXPECT_LT(gateway.get_ledger().get_size(), 31'000);
}

TEST_F(RecordRetentionTest, AClientThatKeepsReconnectingStopsAddingRecords) {
  RecordKeeper& gateway = keepers_.at("a-gateway-1");
  uint64_t id = 0;
  const auto add_records = [&] {
    for (const uint64_t end = id + 31'000; id < end; ++id) {
      const Buffer report = encode_message(DeliveryReport{id, "feed", 1s, true, {{}}});
      gateway.receive_message(get_time(), "a-edge",
                              encode_message(ReportBatch{{{PeerId{id / 500}, "faulty", 0s, report}}}));
    }
    return gateway.get_ledger().get_size();
  };
  const size_t first_count = add_records();
  run_for(10s);
  EXPECT_EQ(add_records(), first_count);
}

TEST_F(RecordRetentionTest, BeyondItsDailyQuotaAConnectionAddsThreeRecordsAMinute) {
  Ledger ledger;
  SubscriptionRecorder recorder(ledger, "a", [](const std::string&, const Buffer&) {});
  uint64_t id = 0;
  const auto add_records = [&](Duration duration, uint64_t connection_count) {
    const size_t previous_count = ledger.get_size();
    for (const Instant end = now_ + duration; now_ < end; now_ += 250ms) {
      for (uint64_t peer = 0; peer < connection_count; ++peer) {
        const Buffer report = encode_message(DeliveryReport{++id, "feed", 1s, true, {{}}});
        recorder.receive_batch(get_time(), *config_, "a-edge", {{{PeerId{peer}, "faulty", 0s, report}}}, false);
      }
    }
    return ledger.get_size() - previous_count;
  };
  EXPECT_NEAR(static_cast<double>(add_records(6min, 100)), 100'000, 6000);
  EXPECT_NEAR(static_cast<double>(add_records(10min, 1)), 30, 1);
}

// Only the subscriber knows what it has released.
TEST_F(RecordRetentionTest, AClientCannotChargeAHealthyNetworkWithAGap) {
  subscribers_[1].has_edge_shortage = false;
  for (const DeliveryState state : {DeliveryState::kNetwork, DeliveryState::kVenue, DeliveryState::kBetweenEpochs}) {
    start_span(subscribers_[1], state);
    run_for(5s);
  }
  start_span(subscribers_[1], DeliveryState::kNetwork);
  subscribers_[1].reason = "cpu_saturated";
  run_for(5s);
  EXPECT_THAT(list_causes("far"), ElementsAre("unknown"));
}

TEST_F(RecordRetentionTest, ClientsWithManyRecentRecordsDisplaceOnlyTheirOwn) {
  Ledger& ledger = get_ledger("a-archive");
  const WallTime now = get_time().wall_time;
  ledger.merge({.series = {"other", 0}, .start = now});
  for (uint64_t id = 0; id < RecordKeeper::kMaxRecordCount + 1000; ++id)
    ledger.merge({.series = {fmt::format("faulty-{}", id % 3), id}, .start = now});
  keepers_.at("a-archive").review(get_time(), {}, false);
  EXPECT_LE(ledger.get_size(), RecordKeeper::kMaxRecordCount);
  EXPECT_NE(ledger.find_record({{"other", 0}, 0}), nullptr);
}

TEST(Ledger, AFinishedRecordTakesUnder250Bytes) {
  constexpr uint64_t kRecordCount = 20'000;
  const size_t used_bytes = mallinfo2().uordblks;
  Ledger ledger;
  Record record{.status = RecordStatus::kFinal,
                .subject = "feed",
                .region = "region",
                .node = "edge",
                .start = kStart,
                .duration = 1min,
                .released_bytes = 1'000'000};
  for (uint64_t index = 0; index < kRecordCount; ++index) {
    record.series = {fmt::format("holder-{}", index % 20), mix_bits(index)};
    ledger.merge(record);
  }
  EXPECT_LT(mallinfo2().uordblks, used_bytes + 250 * kRecordCount);
  EXPECT_EQ(ledger.find_record(record.get_key())->released_bytes, record.released_bytes);
}

TEST(Ledger, AClientWithMostRecordsDisplacesOnlyItsOwn) {
  Ledger ledger;
  ledger.merge({.series = {"other", 0}, .start = kStart});
  for (uint64_t id = 0; id < 200; ++id) ledger.merge({.series = {"faulty", id}, .start = kStart});
  ledger.limit_client_share(100);
  EXPECT_EQ(ledger.get_size(), 100);
  EXPECT_NE(ledger.find_record({{"other", 0}, 0}), nullptr);
}

TEST_F(RecordRetentionTest, ArchivesThatCannotWriteLeaveTheRecordsInTheSpools) {
  const ArchiveContact& contact = keepers_.at("c-gateway-1").get_archive_contact();
  keepers_.at("a-archive").set_write_failure(true);
  run_for(70s);
  EXPECT_TRUE(contact.is_settled());
  keepers_.at("b-archive").set_write_failure(true);
  run_for(3min);
  EXPECT_FALSE(contact.is_settled());
  EXPECT_TRUE(contact.has_backlog());
  keepers_.at("a-archive").set_write_failure(false);
  run_for(70s);
  EXPECT_TRUE(contact.is_settled());
}

TEST_F(RecordRetentionTest, AnOpenEventLastsUntilItsRegionStopsRecording) {
  Record off_air = make_event(0, RecordStatus::kOpen, 1min);
  off_air.event = EventKind::kOffAir;
  Record activity = make_event(0, RecordStatus::kOpen, 100s);
  activity.series.id = 2;
  activity.event = EventKind::kRegionActive;
  activity.subject = "a";
  Record later_activity = activity;
  later_activity.series.id = 3;
  later_activity.start += 25h;
  const EventIndex events(std::vector{off_air, activity, later_activity});
  EXPECT_EQ(events.find_events(EventKind::kOffAir, "feed")[0].end, activity.get_end() + kRegionCheckpointInterval);
}

}  // namespace
}  // namespace feedrelay::records_test
