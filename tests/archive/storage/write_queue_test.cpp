// The order and the size of commits on a disk that cannot write everything at once.
#include "archive/storage/write_queue.h"

#include <gtest/gtest.h>

#include <map>

namespace feedrelay {
namespace {

constexpr size_t kMebibyte = size_t{1} << 20;
constexpr Sequence kBlockPackets = 250;
using Names = std::vector<std::string>;

class WriteQueueTest : public testing::Test {
 protected:
  // Queues blocks of a quarter of a mebibyte that do not merge.
  void add_blocks(const std::string& feed, size_t count = 1, Duration age = {}) {
    const Buffer payload(kMebibyte / 4 / kBlockPackets);
    for (; count > 0; --count) {
      PacketRun run;
      for (Sequence index = 0; index < kBlockPackets; ++index) run.append({next_sequence_++, {}, false, payload});
      ++next_sequence_;
      const RangeSet ranges{run.get_range()};
      queue_.add_packets({feed}, {}, std::move(run), ranges, age);
    }
    queue_.stamp_blocks(now_);
  }

  static Names list_feeds(const std::vector<StoredBlock>& blocks) {
    Names feeds;
    for (const StoredBlock& block : blocks) feeds.push_back(block.stream.feed);
    return feeds;
  }

  // Returns the size of the commit, in mebibytes.
  double write_commit(Duration latency, double mebibytes_per_second) {
    const double size = static_cast<double>(queue_.take_commit(now_).size()) / 4;
    queue_.record_write_time(latency + scale_duration(1s, size / mebibytes_per_second));
    return size;
  }

  const RangeSet all_packets_{{0, kEndOfSequences}};
  std::map<std::string, WritePriority> priorities_{
      {"live", {all_packets_}}, {"spool", {all_packets_}}, {"third", {all_packets_, 1s}}, {"saved", {}}};
  WriteQueue queue_{[this](const StreamKey& stream) { return priorities_.at(stream.feed); }};
  Instant now_{100s};
  Sequence next_sequence_ = 0;
};

TEST_F(WriteQueueTest, AFastDiskWritesEverythingWithTheUnsavedPacketsFirst) {
  add_blocks("saved");
  add_blocks("third");
  add_blocks("live");
  add_blocks("spool", 1, 2s);
  EXPECT_EQ(list_feeds(queue_.take_commit(now_)), (Names{"spool", "live", "third", "saved"}));
  EXPECT_TRUE(queue_.is_empty());
}

TEST_F(WriteQueueTest, ASlowDiskLeavesBackgroundWritesUntilTheyAreDue) {
  add_blocks("live");
  write_commit(0s, 1);
  add_blocks("saved", 20);
  add_blocks("third", 20);
  add_blocks("live", 8);
  EXPECT_EQ(write_commit(0s, 1), 2);
  EXPECT_EQ(queue_.get_background_bytes(), queue_.get_byte_size());
  now_ += 1s;
  const Names feeds = list_feeds(queue_.take_commit(now_));
  EXPECT_EQ(std::ranges::count(feeds, "third"), 20);
  EXPECT_EQ(std::ranges::count(feeds, "saved"), 0);
}

TEST_F(WriteQueueTest, EvictionSparesUnsavedPackets) {
  add_blocks("third");
  add_blocks("saved", 2);
  add_blocks("live");
  EXPECT_EQ(list_feeds(queue_.evict_saved_blocks(now_, 0)), (Names{"saved", "saved"}));
  priorities_["third"].unsaved = {};
  EXPECT_EQ(list_feeds(queue_.evict_saved_blocks(now_, 0)), Names{"third"});
  EXPECT_EQ(list_feeds(queue_.take_commit(now_)), Names{"live"});
}

TEST_F(WriteQueueTest, CommitsStaySmallWhereBandwidthIsTheLimit) {
  add_blocks("live", 40);
  write_commit(5ms, 50);
  add_blocks("live", 1000);
  for (int count = 0; count < 4; ++count) {
    EXPECT_LT(write_commit(5ms, 50), 70);
    EXPECT_TRUE(queue_.is_behind());
  }
}

TEST_F(WriteQueueTest, CommitsGrowWhereSyncsAreTheLimit) {
  add_blocks("live", 40);
  write_commit(1s, 2000);
  add_blocks("live", 1000);
  write_commit(1s, 2000);
  write_commit(1s, 2000);
  EXPECT_GT(write_commit(1s, 2000), 120);
}

}  // namespace
}  // namespace feedrelay
