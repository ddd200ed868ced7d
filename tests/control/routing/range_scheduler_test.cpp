#include <gtest/gtest.h>

#include "tests/control/routing/scheduler_fixture.h"
#include "tests/support/test_link.h"

namespace feedrelay {
namespace {

// A gateway that has been pulling from the first of three healthy upstreams for one delay.
class RangeSchedulerTest : public testing::Test, protected SchedulerFixture {
 protected:
  explicit RangeSchedulerTest(const RangeScheduler::Policy& policy = {.own_key = kOwnKey})
      : SchedulerFixture(3, policy) {
    run_for(kDelay);
  }

  // The interruption that a healthy path may have, which a failover must not exceed.
  static constexpr Duration kFailoverTime = kDelay / 5;
};

TEST_F(RangeSchedulerTest, AHealthySourceIsTheOnlyPull) {
  EXPECT_EQ(sources[0].pull, Pull{PullMode::kLive});
  EXPECT_EQ(count_pulls(PullMode::kNone), 2);
  EXPECT_FALSE(sources[1].was_live || sources[2].was_live);
  EXPECT_EQ(feed.get_offer(), (Offer{0, {kOwnKey}}));
}

TEST_F(RangeSchedulerTest, PassesOnThatAnIngestIsBusyButNotThatAGatewayIs) {
  sources[0].offer.is_busy = true;
  sources[0].offer.path.clear();
  run_for(kDelay);
  EXPECT_TRUE(feed.get_offer().is_busy);
  sources[0].offer.path = {make_node_key("sibling")};
  run_for(kDelay);
  EXPECT_FALSE(feed.get_offer().is_busy);
}

TEST_F(RangeSchedulerTest, ALinkThatIsDownKeepsNoRange) {
  sources[0].state.is_down = true;
  run_for(kFailoverTime);
  EXPECT_EQ(sources[0].pull, Pull{});
  EXPECT_EQ(sources[1].pull, Pull{PullMode::kLive});
  EXPECT_EQ(scheduler.get_change_count(), 1);
}

TEST_F(RangeSchedulerTest, ADrainingSourceHandsOverAtOneSlot) {
  sources[0].state.condition = LinkCondition::kDraining;
  for (const Instant end_time = now + kDelay; !sources[1].is_live() && now < end_time;) run_step();
  ASSERT_TRUE(sources[0].is_live() && sources[1].is_live());
  EXPECT_EQ(sources[0].pull.end, sources[1].pull.begin);
  EXPECT_GT(sources[0].pull.end, now + get_margin());
  run_for(kFailoverTime);
  EXPECT_FALSE(sources[0].is_live());
  EXPECT_EQ(sources[1].pull, Pull{PullMode::kLive});
}

TEST_F(RangeSchedulerTest, ASlowLinkIsNotReplacedByOneWhoseTrainFails) {
  sources[0].state.is_failing = true;
  sources[1].state.train = TestResult::kFailed;
  run_for(kFailoverTime);
  EXPECT_EQ(scheduler.get_current_source(), &sources[2]);
  EXPECT_FALSE(sources[1].was_live);
}

TEST_F(RangeSchedulerTest, AnOfferThatPassesThroughThisNodeIsNotUsed) {
  sources[0].state.is_failing = true;
  sources[1].offer.path = {kOwnKey, make_node_key("sibling")};
  run_for(kDelay);
  EXPECT_EQ(scheduler.get_current_source(), &sources[2]);
  EXPECT_FALSE(sources[1].was_live);
}

TEST_F(RangeSchedulerTest, ASourceIsLeftAtOnceWhenItStartsToPullFromThisNode) {
  sources[0].offer.path = {kOwnKey, make_node_key("sibling")};
  run_step();
  EXPECT_FALSE(sources[0].is_live());
  run_for(kFailoverTime);
  EXPECT_EQ(scheduler.get_current_source(), &sources[1]);
}

TEST_F(RangeSchedulerTest, ReturnsToThePreferredSourceAfterItsRecovery) {
  sources[0].state.is_down = true;
  run_for(kDelay);
  sources[0].state.is_down = false;
  run_for(kDelay);
  EXPECT_EQ(sources[0].pull, Pull{PullMode::kLive});
  EXPECT_EQ(count_pulls(PullMode::kNone), 2);
}

TEST_F(RangeSchedulerTest, AFaultThatAllSourcesShareCausesNoMove) {
  for (FakeSource& source : sources) source.offer.penalty = kFailingPenalty;
  lag = kDelay / 2;
  run_for(2 * kDelay);
  EXPECT_EQ(scheduler.get_change_count(), 0);
  EXPECT_EQ(feed.get_offer().penalty, kFailingPenalty);
}

TEST_F(RangeSchedulerTest, NeedsCandidatesOnlyWhileNoSourceWorks) {
  sources[0].state.is_down = sources[1].state.is_down = true;
  run_for(kFailoverTime);
  EXPECT_FALSE(scheduler.needs_candidates());
  sources[2].state.is_down = true;
  run_step();
  EXPECT_TRUE(scheduler.needs_candidates());
  EXPECT_EQ(feed.get_offer().penalty, Offer::kNoSupply);
  sources[1].state.is_down = false;
  run_for(kFailoverTime);
  EXPECT_FALSE(scheduler.needs_candidates());
}

TEST_F(RangeSchedulerTest, NeedsCandidatesOnlyWhenLateIfReachableSourcesShareALackOfSupply) {
  for (FakeSource& source : sources) source.offer.penalty = Offer::kNoSupply;
  lag = kDelay;
  run_for(kDelay * 7 / 20);
  EXPECT_FALSE(scheduler.needs_candidates());
  run_for(kDelay / 10);
  EXPECT_TRUE(scheduler.needs_candidates());
}

TEST_F(RangeSchedulerTest, ASearchThatDoesNotHelpReturnsToTheUsualRouteAndIsRepeatedLater) {
  sources[0].offer.penalty = 2 * kFailingPenalty;
  sources[1].offer.penalty = sources[2].offer.penalty = kFailingPenalty;
  lag = kDelay * 19 / 20;
  run_for(kDelay);
  ASSERT_EQ(scheduler.get_current_source(), &sources[1]);
  run_for(2 * kDelay);
  EXPECT_EQ(sources[0].pull, Pull{PullMode::kLive});
  EXPECT_EQ(count_pulls(PullMode::kNone), 2);
  run_for(kDelay * 3 / 2);
  EXPECT_EQ(scheduler.get_current_source(), &sources[1]);
}

TEST(RangeSchedulerSearchTest, AFeedWithoutSupplySettlesOnTheFirstFewUpstreams) {
  SchedulerFixture fixture(30, {.own_key = SchedulerFixture::kOwnKey});
  fixture.scheduler.set_share({.search_width = 2});
  for (FakeSource& source : fixture.sources) source.offer.penalty = Offer::kNoSupply;
  fixture.feed.demand = {.query_end = kNever};
  fixture.run_for(SchedulerFixture::kDelay);
  const uint64_t offer_version = fixture.feed.get_offer_version();
  fixture.run_for(SchedulerFixture::kDelay);
  EXPECT_EQ(fixture.feed.get_offer_version(), offer_version);
  EXPECT_EQ(fixture.feed.get_offer().penalty, Offer::kNoSupply);
  EXPECT_EQ(fixture.count_pulls(PullMode::kQuery), 2);
}

TEST(RangeSchedulerSearchTest, ASubscriberLeavesAFailingLinkOnlyForOneWithoutLoss) {
  SchedulerFixture fixture(2, {.has_common_last_mile = true});
  fixture.run_for(SchedulerFixture::kDelay);
  fixture.sources[0].state.is_failing = true;
  fixture.sources[1].state.has_lossy_train = true;
  fixture.run_for(SchedulerFixture::kDelay);
  EXPECT_FALSE(fixture.sources[1].was_live);
  fixture.sources[1].state.has_lossy_train = false;
  fixture.run_for(SchedulerFixture::kDelay / 5);
  EXPECT_EQ(fixture.scheduler.get_current_source(), &fixture.sources[1]);
}

TEST_F(RangeSchedulerTest, LatenessAddsNoPullWhileTheNodeIsOverloaded) {
  // Returns whether a second link was asked for anything.
  const auto lag_for = [&](Duration duration, bool has_overload) {
    is_overloaded = has_overload;
    bool has_pulled = false;
    for (const Instant end_time = now + duration; now < end_time;) {
      run_step();
      has_pulled |= count_pulls(PullMode::kNone) < 2;
    }
    return has_pulled;
  };
  lag = kDelay * 9 / 10;
  sources[0].state.is_failing = true;
  EXPECT_FALSE(lag_for(2 * kDelay, true));
  EXPECT_TRUE(lag_for(kFailoverTime, false));
  EXPECT_EQ(scheduler.get_current_source(), &sources[1]);
  // The range and the queries of that move end.
  sources[1].state.is_failing = true;
  lag_for(kDelay, true);
  EXPECT_FALSE(lag_for(kDelay, true));
  EXPECT_EQ(scheduler.get_change_count(), 1);
}

TEST_F(RangeSchedulerTest, AnOverloadedNodeLeavesASourceWithoutSupply) {
  is_overloaded = true;
  sources[0].offer.penalty = Offer::kNoSupply;
  run_for(kFailoverTime);
  EXPECT_EQ(scheduler.get_current_source(), &sources[1]);
}

TEST_F(RangeSchedulerTest, HedgesGrowWithTheLagAndEndWithIt) {
  for (const auto& [percent, live_count] : {std::pair(35, 1), {50, 2}, {70, 3}}) {
    lag = kDelay * percent / 100;
    run_for(kDelay * 2 / 5);
    EXPECT_EQ(count_pulls(PullMode::kLive), live_count) << percent;
    EXPECT_EQ(scheduler.get_current_source(), &sources[0]);
  }
  lag = 0s;
  run_step();
  EXPECT_EQ(count_pulls(PullMode::kLive), 1);
}

TEST_F(RangeSchedulerTest, AFeedThatHasJustBeenOpenedIsNotHedged) {
  scheduler.stop(now);
  lag = kDelay / 2;
  feed.demand = {};
  run_for(kDelay);
  feed.demand = {.first_slot = now + kDelay / 2};
  run_for(kDelay / 4);
  EXPECT_FALSE(sources[1].was_live || sources[2].was_live);
  run_for(kDelay / 4);
  EXPECT_TRUE(sources[1].was_live);
}

TEST_F(RangeSchedulerTest, ALastingLagIsHedgedForAThirdOfTheTimeAtMost) {
  lag = kDelay / 2;
  int hedged_step_count = 0;
  const int step_count = 20 * kDelay / kStep;
  for (int step = 0; step < step_count; ++step) {
    run_step();
    hedged_step_count += count_pulls(PullMode::kLive) > 1 ? 1 : 0;
  }
  EXPECT_GT(hedged_step_count, 0);
  EXPECT_LT(hedged_step_count, step_count / 3);
}

TEST_F(RangeSchedulerTest, AFaultThatAllChainsShareCausesNoMoveBeforeTheirOffersShowIt) {
  has_heartbeat = false;
  lag = 1h;
  for (FakeSource& source : sources) source.has_heartbeat = false;
  run_for(kDelay / 10);
  sources[0].offer.penalty = Offer::kNoSupply;
  run_for(kDelay / 2);
  EXPECT_FALSE(sources[1].was_live || sources[2].was_live);
  sources[2].has_heartbeat = true;
  run_for(kFailoverTime);
  EXPECT_EQ(scheduler.get_current_source(), &sources[2]);
}

TEST_F(RangeSchedulerTest, AForgottenSourceIsNotCalledAgain) {
  scheduler.forget_source(candidates.front().source);
  candidates.erase(candidates.begin());
  run_for(kFailoverTime);
  scheduler.renew_pulls();
  EXPECT_EQ(sources[0].renewal_count, 0);
  EXPECT_EQ(sources[1].renewal_count, 1);
  scheduler.stop(now);
  EXPECT_EQ(sources[0].pull, Pull{PullMode::kLive});
  EXPECT_EQ(sources[1].pull, Pull{});
}

TEST_F(RangeSchedulerTest, AQueryIsPassedOnUntilItExpires) {
  feed.demand = {.query_end = now + kDelay};
  sources[0].offer = {kSuspectPenalty, {make_node_key("first")}};
  sources[1].offer = sources[2].offer = {kFailedPenalty};
  run_for(kDelay - kStep);
  EXPECT_EQ(count_pulls(PullMode::kLive), 0);
  EXPECT_TRUE(sources[0].is_queried());
  EXPECT_EQ(feed.get_offer(), (Offer{kSuspectPenalty, {make_node_key("first"), kOwnKey}}));
  run_step();
  EXPECT_EQ(count_pulls(PullMode::kNone), 3);
}

class EdgeSchedulerTest : public RangeSchedulerTest {
 protected:
  EdgeSchedulerTest() : RangeSchedulerTest({.hides_shared_faults = true}) {}
};

TEST_F(EdgeSchedulerTest, HidesAFaultBeyondItsGateways) {
  for (const uint32_t penalty : {kFailingPenalty, Offer::kNoSupply}) {
    for (FakeSource& source : sources) source.offer.penalty = penalty;
    for (const Instant end_time = now + kDelay; now < end_time;) {
      run_step();
      ASSERT_EQ(feed.get_offer().penalty, 0);
    }
  }
}

TEST_F(EdgeSchedulerTest, DoesNotHedgeBehindABusyGatewayAndTellsItsSubscribers) {
  sources[0].offer.is_busy = true;
  lag = kDelay * 7 / 10;
  run_for(kDelay);
  EXPECT_FALSE(sources[1].was_live || sources[2].was_live);
  EXPECT_TRUE(feed.get_offer().is_busy);
  sources[0].offer.is_busy = false;
  run_for(kFailoverTime);
  EXPECT_GT(count_pulls(PullMode::kLive), 1);
}

TEST_F(EdgeSchedulerTest, GivesItsSubscribersNoReasonToSearchWhileItFailsOver) {
  sources[0].state.is_silent = sources[0].state.is_failing = true;
  for (const Instant end_time = now + kFailoverTime; now < end_time;) {
    run_step();
    ASSERT_LT(feed.get_offer().penalty, kFailedPenalty);
  }
  EXPECT_EQ(scheduler.get_current_source(), &sources[1]);
}

TEST_F(EdgeSchedulerTest, ReportsAFaultOfItsOwnLinks) {
  for (FakeSource& source : sources) source.state.is_suspect = true;
  run_for(kFailoverTime);
  EXPECT_GE(feed.get_offer().penalty, kSuspectPenalty);
  for (FakeSource& source : sources) source.state.is_down = true;
  run_step();
  EXPECT_EQ(feed.get_offer().penalty, Offer::kNoSupply);
}

TEST_F(EdgeSchedulerTest, ReportsALackOfSupplyThatASiblingMayNotShare) {
  sources[0].offer.penalty = sources[1].offer.penalty = Offer::kNoSupply;
  sources[2].state.is_down = true;
  run_for(kFailoverTime);
  EXPECT_GE(feed.get_offer().penalty, kSuspectPenalty);
}

TEST_F(EdgeSchedulerTest, ReportsAFailingChainIfOnlyItsOwnLinkRulesOutAGoodOne) {
  sources[0].offer.penalty = sources[1].offer.penalty = kFailingPenalty;
  sources[2].state.train = TestResult::kFailed;
  run_for(kFailoverTime);
  EXPECT_EQ(scheduler.get_current_source(), &sources[0]);
  EXPECT_GE(feed.get_offer().penalty, kSuspectPenalty);
  sources[2].offer.penalty = kFailingPenalty;
  run_for(kFailoverTime);
  EXPECT_EQ(feed.get_offer().penalty, 0);
}

TEST_F(EdgeSchedulerTest, ReportsALateFeedAfterTwoLinksHaveFailedInTurn) {
  lag = kDelay;
  for (size_t index = 0; index < 2; ++index) {
    sources[index].state.is_down = true;
    run_for(kDelay / 4);
    ASSERT_EQ(scheduler.get_current_source(), &sources[index + 1]);
    EXPECT_EQ(feed.get_offer().penalty, index == 0 ? 0 : kFailedPenalty);
  }
  lag = 0s;
  run_step();
  EXPECT_EQ(feed.get_offer().penalty, 0);
}

// A gateway with real links, whose only upstream is the next gateway of a cycle.
struct CycleNode : TestRelay {
  explicit CycleNode(const std::string& name) : range_scheduler(feed, {.own_key = make_node_key(name)}) {
    feed.demand = {};
    upstream.set_pull(now, feed, {});
  }

  Downstream& downstream = add_downstream(true);
  RangeScheduler range_scheduler;
};

TEST(QueryCycleTest, AQueryEndsAfterItsOriginHasLeft) {
  constexpr Duration kDelay = kTestFeedParameters.delay;
  std::deque<CycleNode> nodes;
  for (const char* name : {"a", "b", "c"}) nodes.emplace_back(name);
  // Returns how many nodes pull at the end.
  const auto run_for = [&](Duration duration) {
    for (Duration time{}; time < duration; time += 1ms) {
      for (size_t index = 0; index < nodes.size(); ++index) {
        CycleNode& node = nodes[index];
        CycleNode::Downstream& sender = nodes[(index + 1) % nodes.size()].downstream;
        const SourceCandidate candidate{&node.upstream};
        node.range_scheduler.update(node.now, {&candidate, 1});
        for (const Buffer& message : std::exchange(node.upstream_connection.messages, {}))
          sender.link.receive_message(node.now, 0, message);
        for (const Buffer& message : std::exchange(sender.connection.messages, {}))
          node.upstream.receive_message(node.now, 0, message);
      }
      for (CycleNode& node : nodes) node.run_for(1ms);
    }
    return std::ranges::count_if(nodes, [](const CycleNode& node) { return node.range_scheduler.is_active(); });
  };
  ASSERT_EQ(run_for(kDelay), 0);
  CycleNode::Downstream& origin = nodes[0].add_downstream(true);
  LinkReport report = nodes[0].make_report();
  report.entries = {{.feed = "feed", .mode = PullMode::kQuery, .margin = 1h}};
  nodes[0].receive_report(origin, report);
  EXPECT_EQ(run_for(kDelay), 3);
  EXPECT_EQ(run_for(2 * kDelay), 0);
}

}  // namespace
}  // namespace feedrelay
