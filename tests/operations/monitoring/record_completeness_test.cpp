// An archive can tell whether it has all records of a period.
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
