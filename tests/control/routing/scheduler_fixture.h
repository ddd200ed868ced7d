// A range scheduler with upstream links whose states the test sets.
#pragma once

#include <deque>

#include "control/routing/range_scheduler.h"
#include "tests/support/test_feed.h"

namespace feedrelay {

// As a real link, it has an offer and a train result only a round trip after a pull has begun.
class FakeSource final : public FeedSource {
 public:
  const std::string& get_peer_name() const override { return name_; }
  SourceState get_state(Instant now, const Feed& /*feed*/) const override {
    SourceState result = state;
    result.is_silent |= state.is_down;
    result.heard_time = result.is_silent ? heard_time : now;
    if (is_answered(now)) {
      result.offer = &offer;
    } else {
      result.train = TestResult::kPending;
    }
    result.is_failing &= is_live();
    return result;
  }
  void set_pull(Instant now, Feed& /*feed*/, const Pull& new_pull) override {
    if (pull.mode == PullMode::kNone) pull_time_ = now;
    pull = new_pull;
    was_live |= is_live();
  }
  void renew_pulls() override { ++renewal_count; }

  bool is_live() const { return pull.mode == PullMode::kLive; }
  bool is_queried() const { return pull.mode == PullMode::kQuery; }
  bool is_answered(Instant now) const {
    return is_answering && pull.mode != PullMode::kNone && now - pull_time_ >= state.round_trip;
  }

  SourceState state{.round_trip = 10ms, .train = TestResult::kPassed};
  Offer offer;
  Instant heard_time;
  Pull pull;
  bool has_heartbeat = true;
  bool is_answering = true;
  bool was_live = false;
  size_t renewal_count = 0;

 private:
  std::string name_ = "upstream";
  Instant pull_time_;
};

class SchedulerFixture {
 public:
  static constexpr Duration kDelay = 2500ms;
  static constexpr Duration kStep = 5ms;
  static constexpr NodeKey kOwnKey = make_node_key("self");

  SchedulerFixture(size_t source_count, const RangeScheduler::Policy& policy) : scheduler(feed, policy) {
    for (size_t index = 0; index < source_count; ++index) candidates.push_back({&sources.emplace_back()});
    feed.demand.first_slot = now + kDelay;
  }

  // Publishes one packet, delivers those that are `lag` old, and updates the scheduler.
  void run_step() {
    now += kStep;
    ++published_end_;
    if (has_heartbeat) merge_test_heartbeat(feed, epoch_, now.time_since_epoch(), published_end_);
    missing_packets_.push_back(make_test_packet(epoch_, published_end_ - 1, now.time_since_epoch()));
    while (!missing_packets_.empty() &&
           now.time_since_epoch() - missing_packets_.front()->get_header().timestamp.time_since_epoch() >= lag) {
      feed.insert(now, *missing_packets_.front());
      missing_packets_.pop_front();
    }
    feed.expire(now);
    for (FakeSource& source : sources) {
      if (!source.state.is_down && !source.state.is_silent) source.heard_time = now;
      if (source.has_heartbeat) source.offer.heartbeat_slot = now + kDelay;
    }
    scheduler.update(now, candidates, is_overloaded);
  }
  void run_for(Duration duration) {
    for (const Instant end_time = now + duration; now < end_time;) run_step();
  }

  Duration get_margin() const { return feed.get_first_missing_slot(now) - now; }
  size_t count_pulls(PullMode mode) const {
    return static_cast<size_t>(
        std::ranges::count(sources, mode, [](const FakeSource& source) { return source.pull.mode; }));
  }

  Instant now{1000s};
  Feed feed{"feed", {kDelay, DataRate::from_mbps(10)}};
  std::deque<FakeSource> sources;
  std::vector<SourceCandidate> candidates;
  RangeScheduler scheduler;
  Duration lag{};  // From a packet's timestamp to its arrival.
  bool has_heartbeat = true;
  bool is_overloaded = false;

 private:
  EpochId epoch_ = make_epoch_id("feed", uint64_t{1} << 32);
  Sequence published_end_ = 0;
  std::deque<PacketRef> missing_packets_;
};

}  // namespace feedrelay
