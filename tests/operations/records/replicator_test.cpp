#include "operations/records/replicator.h"

#include <gmock/gmock.h>

#include <deque>

#include "transport/connection/connection.h"

namespace feedrelay {
namespace {

constexpr WallTime kStart{1'800'000'000s};
constexpr uint64_t kRecordCount = 20'000;

// They cover more than the 25 hours of a request's digests.
Record create_record(uint64_t id) {
  return {.series = {"holder", id},
          .status = RecordStatus::kFinal,
          .subject = "feed",
          .region = "a",
          .start = kStart + static_cast<int64_t>(id) * 4600ms,
          .duration = 1min};
}

class ReplicatorTest : public testing::Test {
 protected:
  ReplicatorTest() {
    for (uint64_t id = 0; id < kRecordCount; ++id) {
      source_.merge(create_record(id));
      destination_.merge(create_record(id));
    }
  }

  // Returns the number of records that were sent.
  size_t copy_ledger() {
    std::deque<std::pair<std::string, Buffer>> messages;
    const auto send = [&](const std::string& peer, Buffer message) {
      EXPECT_LE(message.size(), kMaxMessageBytes);
      messages.emplace_back(peer, std::move(message));
    };
    Replicator source(source_, 2, send);
    Replicator destination(destination_, 4, send);
    destination.request_changes({}, "source", std::string(kMaxNameBytes, 'r'));
    size_t record_count = 0;
    for (; !messages.empty(); messages.pop_front()) {
      const auto& [peer, message] = messages.front();
      if (peer == "source") {
        source.receive_message({}, "destination", message);
      } else {
        record_count += decode_message<ChangeReply>(message).value().records.size();
        destination.receive_message({}, "source", message);
      }
    }
    EXPECT_EQ(destination.get_synchronized_time("source"), Instant{});
    return record_count;
  }

  Ledger source_;
  Ledger destination_;
};

TEST_F(ReplicatorTest, ABacklogOmitsThePeriodsThatTheRequesterHas) { EXPECT_LT(copy_ledger(), kRecordCount / 20); }

TEST_F(ReplicatorTest, ABacklogHasEveryRecordAndVersionThatTheRequesterLacks) {
  std::vector<Record> records{create_record(5000), create_record(9000), create_record(13'000)};
  records[0].duration += 1s;
  records[1].series.client = "other";
  records[2].index = 1;
  records[2].status = RecordStatus::kOpen;
  for (const Record& record : records) source_.merge(record);
  EXPECT_LT(copy_ledger(), kRecordCount / 10);
  for (const Record& record : records) {
    const auto copy = destination_.find_record(record.get_key());
    ASSERT_NE(copy, nullptr);
    EXPECT_EQ(copy->duration, record.duration);
  }
}

TEST_F(ReplicatorTest, ABacklogRestoresExpiredRecords) {
  destination_.expire({}, kRecordCount / 2);
  copy_ledger();
  EXPECT_EQ(destination_.get_size(), kRecordCount);
}

}  // namespace
}  // namespace feedrelay
