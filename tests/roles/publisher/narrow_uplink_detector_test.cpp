#include "roles/publisher/narrow_uplink_detector.h"

#include <gtest/gtest.h>

#include <array>

namespace feedrelay {
namespace {

TEST(NarrowUplinkDetectorTest, CountsAnUplinkAsNarrowForOneDelayAfterAnOutageOfAllLinks) {
  NarrowUplinkDetector detector;
  const auto is_narrow = [&](Duration time, bool is_first_healthy, bool is_second_healthy) {
    const std::array links{LinkStatus{.is_healthy = is_first_healthy}, LinkStatus{.is_healthy = is_second_healthy}};
    return detector.review_links(Instant{time}, links, 1, DataRate::from_mbps(3), 2500ms);
  };
  EXPECT_FALSE(is_narrow(0s, false, false));
  EXPECT_FALSE(is_narrow(1s, true, true));
  EXPECT_FALSE(is_narrow(2s, false, true));
  EXPECT_TRUE(is_narrow(3s, false, false));
  EXPECT_TRUE(is_narrow(5s, true, true));
  EXPECT_FALSE(is_narrow(6s, true, true));
}

}  // namespace
}  // namespace feedrelay
