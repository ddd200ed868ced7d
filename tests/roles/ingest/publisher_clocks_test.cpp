#include "roles/ingest/publisher_clocks.h"

#include <gtest/gtest.h>

#include "tests/support/test_link.h"

namespace feedrelay {
namespace {

PublishRequest create_request(const std::string& feed, WallTime boot_time, Duration uptime) {
  return {.feed = feed, .checkpoints = {{.timestamp = boot_time + uptime, .time = Instant{uptime}}}};
}

TEST(PublisherClocks, OnlyAPublisherOnTheSameHostInheritsAnEstimateAtOneAddress) {
  const RecordingConnection connection(false);
  const WallTime boot_time{1'800'000'000s};
  const Instant now{1h};
  PublisherClocks clocks;
  clocks.record_estimate(now, connection, create_request("feed", boot_time, 100s), {5s, 10ms});
  EXPECT_EQ(clocks.list_estimates(now, connection, create_request("feed", boot_time, 200s)).size(), 1);
  EXPECT_EQ(clocks.list_estimates(now, connection, create_request("other", boot_time + 1ms, 200s)).size(), 1);
  for (const Duration difference : {-60ms, 60ms})
    EXPECT_TRUE(clocks.list_estimates(now, connection, create_request("feed", boot_time + difference, 200s)).empty());
  EXPECT_TRUE(clocks.list_estimates(now, connection, {.feed = "feed"}).empty());
}

}  // namespace
}  // namespace feedrelay
