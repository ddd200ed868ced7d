#include "feed/feed.h"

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

}  // namespace
}  // namespace feedrelay
