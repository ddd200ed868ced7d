// A publisher whose input begins before its rights do.
#include <gtest/gtest.h>

#include "roles/publisher/publisher.h"
#include "tests/support/test_credentials.h"
#include "tests/support/test_network.h"

namespace feedrelay {
namespace {

// Returns the timestamps that a publisher without any node gives to 2 s of input, from kTestStartWallTime on.
std::vector<WallTime> stamp_input(WallTime issue_time, WallTime not_before, size_t* tentative_count = nullptr) {
  Identity identity = make_client_identity("venue", {.publish_feeds = {"*"}, .not_before = not_before});
  identity.issue_time = issue_time;
  TestNetwork network;
  std::vector<WallTime> timestamps;
  Publisher publisher(
      make_environment(network.add_host({make_test_address(1)}), issue_credentials(identity)),
      {.feed = "feed",
       .publication = std::make_shared<PublicationState>(),
       .on_published = [&](Instant, const PacketHeader& header, Bytes) { timestamps.push_back(header.timestamp); },
       .on_tentative_packet =
           [&](const PacketHeader&, Bytes) {
             if (tentative_count != nullptr) ++*tentative_count;
           }});
  for (Instant now; now < Instant{2s}; now += 10ms) EXPECT_TRUE(publisher.add_input(now, {now, Buffer(100)}));
  return timestamps;
}

TEST(PublisherGrant, InputBeforeTheStartIsNotPublished) {
  const std::vector<WallTime> timestamps = stamp_input(kTestStartWallTime, kTestStartWallTime + 1s);
  ASSERT_EQ(timestamps.size(), 100U);
  EXPECT_EQ(timestamps.front(), kTestStartWallTime + 1s);
}

TEST(PublisherGrant, InputIsKeptWhileTheHostClockIsEvidentlyBehind) {
  EXPECT_EQ(stamp_input(kTestStartWallTime + 24h, kTestStartWallTime + 25h).size(), 200U);
}

// The host's clock is an hour behind, so all of this input follows the start of the rights.
TEST(PublisherGrant, InputIsKeptUntilANodeHasConfirmedTheHostClock) {
  size_t tentative_count = 0;
  EXPECT_TRUE(stamp_input(kTestStartWallTime - 24h, kTestStartWallTime + 30min, &tentative_count).empty());
  EXPECT_EQ(tentative_count, 200U);
}

}  // namespace
}  // namespace feedrelay
