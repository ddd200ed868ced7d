// A feed with little margin takes no step in series that it can take in parallel.
#include <gtest/gtest.h>

#include "tests/control/routing/scheduler_fixture.h"

namespace feedrelay {
namespace {

constexpr Duration kDelay = SchedulerFixture::kDelay;
constexpr RangeScheduler::Policy kGatewayPolicy{.own_key = SchedulerFixture::kOwnKey};

// Nothing reaches the feed any more.
void stop_input(SchedulerFixture& fixture) {
  fixture.has_heartbeat = false;
  fixture.lag = 1h;
}

TEST(LateSearchTest, ARelayHedgesAFeedThatItHasNeverReceived) {
  SchedulerFixture fixture(2, kGatewayPolicy);
  stop_input(fixture);
  fixture.feed.demand.first_slot = fixture.now + kDelay / 4;
  fixture.run_for(kDelay / 25);
  EXPECT_FALSE(fixture.sources[1].was_live);
  fixture.run_for(kDelay / 25);
  EXPECT_TRUE(fixture.sources[1].is_live());
}

TEST(LateSearchTest, ASourceThatDoesNotAnswerStartsASearchBeforeItsTimeout) {
  SchedulerFixture fixture(2, kGatewayPolicy);
  fixture.sources[0].is_answering = false;
  fixture.run_for(kDelay / 25);
  EXPECT_TRUE(fixture.sources[1].is_queried());
}

TEST(LateSearchTest, TheSearchGoesOnAfterAGuess) {
  SchedulerFixture fixture(3, kGatewayPolicy);
  fixture.run_for(kDelay);
  fixture.sources[0].state.is_down = true;
  fixture.sources[0].heard_time = fixture.now - kDelay / 10;
  fixture.run_for(kDelay / 50);
  EXPECT_TRUE(fixture.sources[1].is_live());
  EXPECT_TRUE(fixture.sources[2].is_queried());
}

TEST(LateSearchTest, ARouteThroughAnotherRegionNeedsNoOfferOnceTheMarginIsShort) {
  SchedulerFixture fixture(2, kGatewayPolicy);
  fixture.candidates[1].group = 1;
  fixture.scheduler.set_share({.has_room = false});
  fixture.run_for(kDelay);
  stop_input(fixture);
  fixture.sources[1].offer.penalty = Offer::kUntested;
  fixture.sources[1].has_heartbeat = false;
  fixture.run_for(kDelay / 10);
  fixture.sources[0].state.is_down = true;
  fixture.run_for(kDelay / 4);
  EXPECT_FALSE(fixture.sources[1].was_live);
  fixture.run_for(kDelay / 6);
  EXPECT_EQ(fixture.scheduler.get_current_source(), &fixture.sources[1]);
}

TEST(LateSearchTest, ATestedSourceReplacesAGuessThatIsStillUntested) {
  SchedulerFixture fixture(3, kGatewayPolicy);
  fixture.scheduler.set_share({.has_room = false});
  fixture.run_for(kDelay);
  stop_input(fixture);
  fixture.sources[1].offer.penalty = fixture.sources[2].offer.penalty = Offer::kUntested;
  fixture.run_for(kDelay * 2 / 5);
  fixture.sources[0].state.is_down = true;
  fixture.sources[0].heard_time = fixture.now - kDelay / 10;
  fixture.run_for(kDelay / 25);
  ASSERT_EQ(fixture.scheduler.get_current_source(), &fixture.sources[1]);
  fixture.sources[2].offer.penalty = 0;
  fixture.run_for(kDelay / 25);
  // It does so only if link state prefers it too.
  ASSERT_EQ(fixture.scheduler.get_current_source(), &fixture.sources[1]);
  std::swap(fixture.candidates[1], fixture.candidates[2]);
  fixture.run_for(kDelay / 25);
  EXPECT_EQ(fixture.scheduler.get_current_source(), &fixture.sources[2]);
  EXPECT_FALSE(fixture.sources[1].is_live());
}

TEST(LateSearchTest, AGatewayQueriesOverNarrowPathsOnceItReceivesNothing) {
  SchedulerFixture fixture(2, kGatewayPolicy);
  fixture.sources[1].state.has_spare_capacity = false;
  fixture.run_for(kDelay);
  fixture.lag = kDelay / 2;
  fixture.run_for(kDelay);
  EXPECT_FALSE(fixture.sources[1].is_queried());
  stop_input(fixture);
  fixture.run_for(kDelay / 10);
  EXPECT_TRUE(fixture.sources[1].is_queried());
}

TEST(LateSearchTest, AnIntermittentFaultDoesNotRestartTheWaitForAMoveOnNarrowPaths) {
  SchedulerFixture fixture(2, kGatewayPolicy);
  fixture.scheduler.set_share({.has_room = false});
  fixture.sources[1].state.round_trip = 150ms;
  fixture.run_for(kDelay);
  fixture.lag = kDelay / 2;
  fixture.run_for(kDelay / 2);
  // Each fault is shorter than the two round trips that the upstream has for its own search.
  for (int cycle = 0; cycle < 3; ++cycle) {
    fixture.sources[0].offer.penalty = kFailingPenalty;
    fixture.run_for(250ms);
    fixture.sources[0].offer.penalty = 0;
    fixture.run_for(50ms);
  }
  EXPECT_EQ(fixture.scheduler.get_current_source(), &fixture.sources[1]);
}

TEST(LateSearchTest, AnEdgeDoesNotHedgeAtAGatewayThatCopiesFromItsSource) {
  SchedulerFixture fixture(3, {.hides_shared_faults = true});
  fixture.sources[0].offer.path = {make_node_key("first")};
  fixture.sources[1].offer.path = {make_node_key("first"), make_node_key("second")};
  fixture.sources[2].offer.path = {make_node_key("third")};
  fixture.run_for(kDelay);
  fixture.lag = kDelay * 7 / 10;
  fixture.run_for(kDelay);
  EXPECT_FALSE(fixture.sources[1].was_live);
  EXPECT_TRUE(fixture.sources[2].is_live());
}

TEST(LateSearchTest, AnIdleIngestBehindFullUplinksOffersNoBetterChain) {
  SchedulerFixture fixture(1, {.pulls_from_publisher = true});
  fixture.feed.demand = {};
  fixture.feed.demand.query_end = fixture.now + 10 * kDelay;
  // Alone, this may be the fault of the other ingest's link.
  fixture.sources[0].offer.is_busy = true;
  fixture.run_for(kDelay / 10);
  EXPECT_EQ(fixture.feed.get_offer().penalty, 0);
  fixture.sources[0].state.has_queue = true;
  fixture.run_step();
  fixture.sources[0].state.has_queue = false;
  fixture.run_for(kDelay / 2);
  EXPECT_EQ(fixture.feed.get_offer().penalty, kFailingPenalty);
  fixture.run_for(kDelay);
  EXPECT_EQ(fixture.feed.get_offer().penalty, 0);
}

TEST(LateSearchTest, AnIngestWithoutAnOfferIsNoHedgeBesideTheGatewayThatPullsFromTheVenue) {
  SchedulerFixture fixture(2, kGatewayPolicy);
  fixture.sources[0].offer.path = {make_node_key("sibling")};
  fixture.candidates[1].is_ingest = true;
  fixture.run_for(kDelay);
  fixture.lag = kDelay * 3 / 5;
  fixture.run_for(kDelay);
  EXPECT_FALSE(fixture.sources[1].was_live);
}

TEST(LateSearchTest, ASourceAfterAnOutageStartsRelativeToTheFirstContact) {
  SchedulerFixture fixture(2, {.has_common_last_mile = true});
  fixture.run_for(kDelay);
  stop_input(fixture);
  for (FakeSource& source : fixture.sources) source.state.is_down = true;
  fixture.run_for(2 * kDelay);
  const Instant contact_time = fixture.now;
  fixture.scheduler.record_contact(contact_time);
  fixture.run_for(kDelay / 4);
  fixture.sources[1].state.is_down = false;
  fixture.run_for(kDelay / 10);
  EXPECT_EQ(fixture.sources[1].pull, (Pull{PullMode::kLive, contact_time + kDelay / 2}));
}

TEST(LateSearchTest, AChainThatStaysUntestedIsLeftForATestedOne) {
  SchedulerFixture fixture(2, kGatewayPolicy);
  fixture.run_for(kDelay);
  stop_input(fixture);
  fixture.sources[0].offer.penalty = Offer::kUntested;
  fixture.run_for(kDelay);
  EXPECT_EQ(fixture.scheduler.get_current_source(), &fixture.sources[1]);
}

TEST(LateSearchTest, ASubscriberLeavesAnEdgeThatReportsItsOwnFaultForASuspectOne) {
  for (const uint32_t offer_penalty : {0U, kFailingPenalty}) {
    SchedulerFixture fixture(2, {.has_common_last_mile = true});
    fixture.run_for(kDelay);
    fixture.sources[0].state.is_failing = true;
    fixture.sources[0].offer.penalty = offer_penalty;
    fixture.sources[1].state.has_lossy_train = true;
    fixture.run_for(kDelay / 4);
    EXPECT_EQ(fixture.scheduler.get_current_source(), &fixture.sources[offer_penalty == 0 ? 0 : 1]);
  }
}

TEST(LateSearchTest, AGatewayThatMayNotSearchPassesTwoSiblingsThatPullFromIt) {
  SchedulerFixture fixture(3, kGatewayPolicy);
  fixture.scheduler.set_share({.may_search = false});
  fixture.sources[0].offer.path = fixture.sources[1].offer.path = {SchedulerFixture::kOwnKey, make_node_key("sibling")};
  fixture.run_for(kDelay);
  EXPECT_EQ(fixture.scheduler.get_current_source(), &fixture.sources[2]);
  fixture.sources[0].offer.path.clear();
  fixture.run_for(kDelay);
  EXPECT_EQ(fixture.count_pulls(PullMode::kLive), 1);
}

}  // namespace
}  // namespace feedrelay
