#include "node/delivery_progress.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

TEST(DeliveryProgress, AnIngestIsNeverAheadOfThePublishersNewestPacket) {
  constexpr Duration kDelay = 2500ms;
  const Instant now{1000s};
  const Instant hole_time = now - 500ms;
  DeliveryProgress progress(now - 1s);
  progress.add_view(now, {.missing = MissingTimes{hole_time, now - 20ms}}, kDelay);
  // The publisher fell silent soon after the hole, so the later time is only the start of a request.
  EXPECT_EQ(progress.get_cut_time(now, now - 450ms, kDelay), hole_time);
  // The publisher is still sending, and the gateways have left the ingest that has the hole.
  EXPECT_GT(progress.get_cut_time(now, now, kDelay), hole_time);
}

}  // namespace
}  // namespace feedrelay
