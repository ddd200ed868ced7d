// The range scheduler's invariant, under random sequences of link states, offers and demands.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "tests/control/routing/scheduler_fixture.h"

namespace feedrelay {
namespace {

constexpr Duration kDelay = SchedulerFixture::kDelay;

size_t draw_index(size_t count) { return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<size_t>(0, count)); }

bool draw_chance(size_t inverse_probability) { return draw_index(inverse_probability) == 1; }

template <class Value>
Value draw_element(std::initializer_list<Value> values) {
  return values.begin()[draw_index(values.size())];
}

RangeScheduler::Policy draw_policy() {
  return draw_element<RangeScheduler::Policy>(
      {{}, {.own_key = SchedulerFixture::kOwnKey}, {.hides_shared_faults = true}});
}

void change_source(FakeSource& source, SourceCandidate& candidate) {
  source.state = {.round_trip = draw_element<Duration>({1ms, 20ms, 150ms, 400ms}),
                  .condition = draw_chance(3) ? static_cast<LinkCondition>(draw_index(4)) : LinkCondition::kGood,
                  .train = draw_chance(3) ? static_cast<TestResult>(draw_index(3)) : TestResult::kPassed,
                  .is_down = draw_chance(5),
                  .is_silent = draw_chance(8),
                  .is_failing = draw_chance(5),
                  .has_failed = draw_chance(8),
                  .is_suspect = draw_chance(5),
                  .lossy_probe_count = draw_chance(5) ? static_cast<int>(draw_index(17)) : 0,
                  .is_held_down = draw_chance(5),
                  .has_spare_capacity = !draw_chance(5),
                  .has_backlog = draw_chance(5)};
  source.offer = {
      .penalty = draw_element({0U, 0U, 0U, kSuspectPenalty, kFailingPenalty, Offer::kUntested, Offer::kNoSupply}),
      .path = {draw_chance(6) ? SchedulerFixture::kOwnKey : make_node_key("other")},
      .round_trip_ms = draw_element<uint16_t>({0, 150, 600}),
      .fetch_ms = draw_element<uint16_t>({0, 150, Offer::kNoRoom}),
      .is_busy = draw_chance(8)};
  candidate.has_route = !draw_chance(6);
}

void apply_random_event(SchedulerFixture& node) {
  switch (draw_index(12)) {
    case 0:
      node.lag = kDelay * static_cast<int>(draw_index(12)) / 10;
      break;
    case 1:
      node.is_overloaded = draw_chance(3);
      break;
    case 2:
      node.feed.demand = draw_chance(3) ? Demand{.query_end = node.now + kDelay / 2}
                                        : Demand{.first_slot = node.now + kDelay * static_cast<int>(draw_index(3)) / 2};
      break;
    case 3:
      std::swap(node.candidates.front(), node.candidates[draw_index(node.candidates.size())]);
      break;
    default:
      // The first candidate is the most likely source.
      SourceCandidate& candidate = node.candidates[draw_chance(2) ? 0 : draw_index(node.candidates.size())];
      change_source(static_cast<FakeSource&>(*candidate.source), candidate);
  }
}

// Calls `check` after every update.
template <class Check>
void run_random_events(SchedulerFixture& node, const Check& check) {
  for (SourceCandidate& candidate : node.candidates) candidate.group = draw_index(3);
  for (size_t event_count = draw_index(60); event_count > 0; --event_count) {
    apply_random_event(node);
    const Instant end_time = node.now + draw_element<Duration>({0ms, 5ms, 50ms, 300ms, 1500ms});
    while (node.now < end_time) {
      node.run_step();
      check();
    }
  }
}

// In ascending order of their ends.
std::vector<Pull> list_live_pulls(const SchedulerFixture& node) {
  std::vector<Pull> pulls;
  for (const FakeSource& source : node.sources) {
    if (source.is_live()) pulls.push_back(source.pull);
  }
  std::ranges::sort(pulls, {}, &Pull::end);
  return pulls;
}

RC_GTEST_PROP(RangeInvariantTest, RangesCoverTheDemandAndAreDisjointUnlessTheFeedIsLate, ()) {
  SchedulerFixture node(1 + draw_index(6), draw_policy());
  Instant gap_time = kLongAgo;
  run_random_events(node, [&] {
    const std::vector<Pull> pulls = list_live_pulls(node);
    if (node.feed.demand.first_slot == kNever) return RC_ASSERT(pulls.empty());
    if (node.get_margin() == 0s) gap_time = node.now;
    if (pulls.empty()) return;
    // After a gap, the slots of the next half delay may be skipped.
    RC_ASSERT(pulls.front().begin <= std::max(node.now + node.get_margin(), gap_time + kDelay / 2));
    RC_ASSERT(pulls.back().end == kNever);
    if (node.get_margin() < kDelay * 7 / 10 + SchedulerFixture::kStep) {
      RC_ASSERT(pulls.size() <= 1U + RangeScheduler::kMaxHedgeCount);
      if (pulls.front().end == kNever) return;
    }
    RC_ASSERT(pulls.size() <= 2U);
    if (pulls.size() == 1) return;
    RC_ASSERT(pulls[1].begin >= pulls[0].end);
    RC_ASSERT(pulls[1].begin <= std::max(pulls[0].end, gap_time + kDelay / 2));
  });
}

// Whatever the other links do.
RC_GTEST_PROP(RangeInvariantTest, TheDemandIsAssignedWhileOneSourceIsHealthy, ()) {
  SchedulerFixture node(2 + draw_index(3), draw_policy());
  const size_t healthy_index = draw_index(node.sources.size());
  FakeSource& healthy = node.sources[healthy_index];
  run_random_events(node, [] {});
  healthy.state = FakeSource().state;
  healthy.offer = {};
  std::ranges::find(node.candidates, &healthy, &SourceCandidate::source)->has_route = true;
  node.feed.demand = {.first_slot = node.now};
  node.run_for(kDelay / 2);
  const auto* source = static_cast<const FakeSource*>(node.scheduler.get_current_source());
  RC_ASSERT(source != nullptr && source->is_live() && source->pull.end == kNever);
  RC_ASSERT(!source->state.is_down);
  RC_ASSERT(source->offer.penalty < Offer::kNoSupply);
}

RC_GTEST_PROP(RangeInvariantTest, NoRangeIsAssignedToAnOfferThatContainsThisNode, ()) {
  SchedulerFixture node(1 + draw_index(6), {.own_key = SchedulerFixture::kOwnKey});
  run_random_events(node, [&] {
    for (const FakeSource& source : node.sources) {
      if (source.is_live() && source.is_answered(node.now) && !source.state.is_down)
        RC_ASSERT(std::ranges::count(source.offer.path, SchedulerFixture::kOwnKey) == 0);
    }
  });
}

RC_GTEST_PROP(RangeInvariantTest, QueriesDoNotGrowWithTheNumberOfCandidates, ()) {
  constexpr size_t kSourceCount = 100;
  SchedulerFixture node(kSourceCount, draw_policy());
  run_random_events(node, [&] { RC_ASSERT(node.count_pulls(PullMode::kQuery) <= kSourceCount / 4); });
}

RC_GTEST_PROP(RangeInvariantTest, OnlyThePreferredSourceIsPulledOnceAllAreHealthy, ()) {
  SchedulerFixture node(1 + draw_index(6), draw_policy());
  run_random_events(node, [] {});
  for (SourceCandidate& candidate : node.candidates) {
    auto& source = static_cast<FakeSource&>(*candidate.source);
    source.state = FakeSource().state;
    source.offer = {};
    candidate.has_route = true;
  }
  node.feed.demand = {.first_slot = node.now};
  node.lag = 0s;
  node.is_overloaded = false;
  node.run_for(2 * kDelay);
  RC_ASSERT(node.scheduler.get_current_source() == node.candidates.front().source);
  RC_ASSERT(node.count_pulls(PullMode::kNone) == node.sources.size() - 1);
  RC_ASSERT(!node.scheduler.needs_candidates());
}

RC_GTEST_PROP(RangeInvariantTest, StopEndsEveryPull, ()) {
  SchedulerFixture node(1 + draw_index(6), draw_policy());
  run_random_events(node, [] {});
  node.scheduler.stop(node.now);
  RC_ASSERT(node.count_pulls(PullMode::kNone) == node.sources.size());
  RC_ASSERT(!node.scheduler.is_active());
  RC_ASSERT(node.scheduler.get_current_source() == nullptr);
}

}  // namespace
}  // namespace feedrelay
