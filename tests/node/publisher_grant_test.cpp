// A publisher whose input begins before its rights do.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "node/publisher.h"
#include "tests/support/test_credentials.h"
#include "tests/support/test_network.h"

namespace feedrelay {
namespace {

// Returns the timestamps that a publisher without any node gives to 2 s of input, from kTestStartWallTime on.
std::vector<WallTime> stamp_input(WallTime issue_time, WallTime not_before) {
  Identity identity = make_client_identity("venue", {.publish_feeds = {"*"}, .not_before = not_before});
  identity.issue_time = issue_time;
  TestNetwork network;
  std::vector<WallTime> timestamps;
  Publisher publisher(
      make_environment(network.add_host({make_test_address(1)}), issue_credentials(identity)),
      {.feed = "feed",
       .publication = std::make_shared<PublicationState>(),
       .on_published = [&](Instant, const PacketHeader& header, Bytes) { timestamps.push_back(header.timestamp); }});
  for (Instant now; now < Instant{2s}; now += 10ms) EXPECT_TRUE(publisher.add_input(now, {now, Buffer(100)}));
  return timestamps;
}

TEST(PublisherGrant, InputBeforeTheStartIsNeitherStampedNorSpooled) {
  const std::vector<WallTime> timestamps = stamp_input(kTestStartWallTime, kTestStartWallTime + 1s);
  ASSERT_EQ(timestamps.size(), 100U);
  EXPECT_EQ(timestamps.front(), kTestStartWallTime + 1s);
}

TEST(PublisherGrant, InputIsKeptWhileTheHostClockIsEvidentlyBehind) {
  EXPECT_EQ(stamp_input(kTestStartWallTime + 24h, kTestStartWallTime + 25h).size(), 200U);
}

// An open bug. The host's clock is an hour behind, so all of this input follows the start of the rights.
TEST(PublisherGrant, InputIsKeptUntilANodeHasConfirmedTheHostClock) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(stamp_input(kTestStartWallTime - 24h, kTestStartWallTime + 30min).size(), 200U),
                          "stamp_input");
}

}  // namespace
}  // namespace feedrelay
