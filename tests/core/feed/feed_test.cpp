#include "core/feed/feed.h"

#include <gtest/gtest.h>

#include "tests/support/test_feed.h"

namespace feedrelay {
namespace {

TEST(FeedTest, KeepsAcceptingPacketsAfterImpossibleParameters) {
  Feed feed("feed", kTestFeedParameters);
  merge_test_heartbeat(feed, EpochId{1}, 1ns, 0);
  feed.set_parameters({kNever.time_since_epoch(), DataRate{kMaxEncodedRate}});
  EXPECT_LE(feed.get_parameters().delay, 1h);
  EXPECT_LE(feed.get_parameters().bitrate, DataRate::from_mbps(1e6));
  for (Sequence sequence = 0; sequence < 2; ++sequence) feed.insert({}, *make_test_packet(EpochId{1}, sequence, 1ms));
  EXPECT_EQ(feed.find_epoch(EpochId{1})->get_ring().get_packet_count(), 2);
}

TEST(FeedTest, BoundsItsEpochsAndKeepsThePacketsWhenAPublisherStartsEpochsWithoutEnd) {
  Feed feed("feed", kTestFeedParameters);
  merge_test_heartbeat(feed, EpochId{1}, 1ns, 1);
  feed.insert({}, *make_test_packet(EpochId{1}, 0, 1ns));
  for (uint64_t id = 2; id < 2000; ++id) merge_test_heartbeat(feed, EpochId{id}, id * 100us, 1);
  EXPECT_EQ(feed.get_epochs().size(), feed.get_max_epoch_count());
  EXPECT_EQ(feed.history.get_entries().size(), EpochHistory::kMaxEntryCount);
  EXPECT_NE(feed.find_epoch(EpochId{1}), nullptr);
  EXPECT_EQ(feed.find_newest_epoch()->get_id(), EpochId{1999});
}

TEST(FeedTest, BoundsTheIndexesOfEpochsWhoseSequenceNumbersJump) {
  Feed feed("feed", kTestFeedParameters);
  uint64_t capacity = 0;
  for (uint64_t id = 1; id <= feed.get_max_epoch_count(); ++id) {
    merge_test_heartbeat(feed, EpochId{id}, 1ms, PacketRing::kMaxSpan);
    for (const Sequence sequence : {Sequence{0}, Sequence{1}, PacketRing::kMaxSpan - 1})
      feed.insert({}, *make_test_packet(EpochId{id}, sequence, 1ms));
    capacity += feed.find_epoch(EpochId{id})->get_ring().get_capacity();
  }
  EXPECT_EQ(capacity, 3 * PacketRing::kMaxSpan);
}

// The first two packets of a burst of 5,000 have arrived.
TEST(FeedTest, PacesABurstSoThatItFitsIntoTheDelay) {
  Feed feed("feed", {2500ms, DataRate::from_mbps(0.2)});
  merge_test_heartbeat(feed, EpochId{1}, 1ns, 0);
  for (Sequence sequence = 0; sequence < 2; ++sequence) feed.insert({}, *make_test_packet(EpochId{1}, sequence, 1ms));
  merge_test_heartbeat(feed, EpochId{1}, 2ms, 5000);
  const Epoch& epoch = *feed.find_epoch(EpochId{1});
  EXPECT_GT((epoch.get_wire_rate() * 2).get_bytes(2500ms), 5000 * epoch.get_mean_wire_size());
}

TEST(EpochHistoryTest, KeepsTheLongestRangeUnlessACutHasTruncatedIt) {
  EpochHistory history;
  const auto add_end = [&](Sequence end, bool is_truncated) {
    history.add_summary({.id = EpochId{1}, .published = {0, end}, .is_truncated = is_truncated});
    return history.find_summary(EpochId{1})->published.end;
  };
  EXPECT_EQ(add_end(10, false), 10);
  EXPECT_EQ(add_end(20, false), 20);
  EXPECT_EQ(add_end(15, false), 20);
  EXPECT_EQ(add_end(12, true), 12);
  EXPECT_EQ(add_end(30, false), 12);
  EXPECT_EQ(history.get_entries().back().revision, 3);
}

}  // namespace
}  // namespace feedrelay
