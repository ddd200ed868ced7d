#include "tests/lab/check/test_feed.h"

namespace feedrelay::lab {
namespace {

double count_bytes(const TestFeed& feed, Duration begin, Duration end) {
  double bytes = 0;
  for (size_t index = feed.find_index(begin); index < feed.find_index(end); ++index)
    bytes += static_cast<double>(feed.payloads[index].size());
  return bytes;
}

TEST(SyntheticSourceTest, HasTheDeclaredBitrateAndKeyframes) {
  const TestFeed feed(replace_text(kCheckerScenario, "count = 1", "count = 1\npayload_bytes = [200, 1316]"));
  EXPECT_NEAR(count_bytes(feed, 0s, 20s), 5e6, 1316);
  EXPECT_NEAR(count_bytes(feed, 3000ms, 3020ms), 8 * 5000, 1316);
  for (size_t index = 0; index < feed.packets.size(); ++index) {
    EXPECT_EQ(feed.get_header(index).is_keyframe, index == feed.find_index(feed.get_time(index) / 1s * 1s));
  }
  EXPECT_NE(feed.payloads[0].size(), feed.payloads[1].size());
}

TEST(SyntheticSourceTest, FollowsABitrateEventUntilItIsUndone) {
  const TestFeed feed(add_events(
      R"({at_s = 5, action = "bitrate", target = "publisher:0", percent = 10, duration_s = 5})", kCheckerScenario));
  EXPECT_NEAR(count_bytes(feed, 5s, 10s), 125'000, 1316);
  EXPECT_NEAR(count_bytes(feed, 10s, 15s), 1'250'000, 1316);
}

TEST(SyntheticSourceTest, SendsNothingWhileMuted) {
  const TestFeed feed(
      add_events(R"({at_s = 5, action = "mute", target = "publisher:0", duration_s = 5})", kCheckerScenario));
  EXPECT_EQ(count_bytes(feed, 5s, 10s), 0);
  EXPECT_NEAR(count_bytes(feed, 10s, 15s), 1'250'000, 1316);
}

TEST(HistogramTest, GivesQuantilesWithinOnePercent) {
  Histogram first;
  Histogram second;
  for (int value = 1; value <= 1000; ++value) (value % 2 == 0 ? first : second).add_sample(1ms * value);
  first.merge(second);
  EXPECT_NEAR(first.get_quantile_ms(0.5), 500, 5);
  EXPECT_NEAR(first.get_quantile_ms(0.99), 990, 9.9);
  EXPECT_EQ(first.get_quantile_ms(1), 1000);
}

}  // namespace
}  // namespace feedrelay::lab
