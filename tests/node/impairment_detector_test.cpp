#include "node/impairment_detector.h"

#include <gtest/gtest.h>

#include <vector>

namespace feedrelay {
namespace {

using Samples = std::vector<ImpairmentDetector::Sample>;

constexpr Instant kStart{1h};
constexpr Duration kMinDuration = 100ms;
constexpr ImpairmentDetector::Sample kFlawlessIdle{.is_flawless = true};
constexpr ImpairmentDetector::Sample kFlawlessLive{.is_flawless = true, .has_live_pulls = true};
constexpr ImpairmentDetector::Sample kFlawedIdle{.is_from_ingest = true};
constexpr ImpairmentDetector::Sample kFlawedGateway{.has_live_pulls = true};
constexpr ImpairmentDetector::Sample kFlawedIngest{.has_live_pulls = true, .is_from_ingest = true};

bool detects_impairment(const Samples& samples) {
  ImpairmentDetector detector;
  detector.update(kStart, Samples{kFlawlessIdle}, kMinDuration);
  detector.update(kStart + 1s, samples, kMinDuration);
  return detector.update(kStart + 1s + kMinDuration, samples, kMinDuration);
}

TEST(ImpairmentDetector, DetectsThatNoLinkIsFlawless) {
  EXPECT_TRUE(detects_impairment({kFlawedIdle, kFlawedIdle}));
  EXPECT_FALSE(detects_impairment({kFlawedIdle, kFlawlessIdle}));
}

TEST(ImpairmentDetector, DetectsARateLimitThatSparesIdleLinks) {
  EXPECT_TRUE(detects_impairment({kFlawlessIdle, kFlawedIngest, kFlawedGateway}));
  EXPECT_FALSE(detects_impairment({kFlawlessLive, kFlawedIngest, kFlawedGateway}));
}

TEST(ImpairmentDetector, IgnoresFaultsOfOtherGatewaysOrOfOneIngest) {
  EXPECT_FALSE(detects_impairment({kFlawedGateway, kFlawedGateway}));
  EXPECT_FALSE(detects_impairment({kFlawlessIdle, kFlawedIngest}));
}

TEST(ImpairmentDetector, IgnoresTheStartAndASingleLateUpdate) {
  ImpairmentDetector detector;
  EXPECT_FALSE(detector.update(kStart, Samples{kFlawedIdle, kFlawedIdle}, kMinDuration));
  EXPECT_FALSE(detector.update(kStart + 1s, Samples{kFlawedIdle, kFlawedIdle}, kMinDuration));
  EXPECT_FALSE(detector.update(kStart + 2s, Samples{kFlawlessIdle}, kMinDuration));
  EXPECT_FALSE(detector.update(kStart + 3s, Samples{kFlawedIdle, kFlawedIdle}, kMinDuration));
}

}  // namespace
}  // namespace feedrelay
