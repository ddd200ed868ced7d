// The rating of an ingest that lacks packets before a standby's cut.
#include <gtest/gtest.h>

#include "control/routing/source_rating.h"
#include "tests/control/routing/scheduler_fixture.h"

namespace feedrelay {
namespace {

TEST(StandbyCutRating, OnlyANodeThatLacksThePacketsTooPenalizesTheOffer) {
  const Instant now{1000s};
  const WallTime cut_time{now.time_since_epoch() - 500ms};
  Feed feed{"feed", {SchedulerFixture::kDelay, DataRate::from_mbps(10)}};
  feed.merge_epoch(now,
                   {.id = make_epoch_id("feed", uint64_t{2} << 32),
                    .heartbeat = WallTime{now.time_since_epoch()},
                    .cut = EpochCut{make_epoch_id("feed", uint64_t{1} << 32), 100, cut_time, true, cut_time, cut_time}},
                   false);
  FakeSource ingest;
  ingest.offer.penalty = Offer::kLacksPacketsBeforeCut;
  ingest.set_pull(now - 1s, feed, {PullMode::kLive});
  const SourceCandidate candidate{&ingest};
  const auto get_penalty = [&](Duration requested_age) {
    feed.demand.first_slot = now + SchedulerFixture::kDelay - requested_age;
    return rate_source(now, candidate, feed, SourceRole::kAssigned, std::nullopt).penalty;
  };
  EXPECT_EQ(get_penalty(1s), kFailingPenalty);
  EXPECT_EQ(get_penalty(100ms), 0U);
}

}  // namespace
}  // namespace feedrelay
