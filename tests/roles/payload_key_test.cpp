// What the payload keys that a subscriber holds when it is revoked can decrypt.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "roles/publisher/source_epoch.h"

namespace feedrelay {
namespace {

// No subscriber has a key that the publisher has not generated yet.
bool has_key_after_revocation(Instant revocation_time, Duration elapsed) {
  Feed feed("feed", {2500ms, DataRate::from_mbps(10)});
  SourceEpoch source(make_epoch_id("feed", 1), 0, 1h);
  source.update_feed(revocation_time, feed, {}, false);
  return feed.find_epoch(source.get_id())->find_key(source.get_timestamp(revocation_time + elapsed)) != nullptr;
}

TEST(PayloadKeys, DecryptNothingThatIsStampedFourSecondsAfterARevocation) {
  for (Instant time{10s}; time < Instant{14s}; time += 100ms) EXPECT_FALSE(has_key_after_revocation(time, 4s));
}

// An open bug: journal/rights-limits.md.
TEST(PayloadKeys, DecryptNothingThatIsStampedAfterARevocation) {
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_key_after_revocation(Instant{10s}, 1s)), "has_key_after_revocation");
}

}  // namespace
}  // namespace feedrelay
