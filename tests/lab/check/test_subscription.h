// A subscription of a TestFeed, whose releases and events a test scripts.
#pragma once

#include "lab/check/checker.h"
#include "tests/lab/check/test_feed.h"

namespace feedrelay::lab {

class TestSubscription : public TestFeed {
 public:
  explicit TestSubscription(const std::string& events = "", const std::string& text = kCheckerScenario)
      : TestFeed(add_events(kJoinEvent + "," + events, text)), checker(plan, record), subscription(checker, 0, 0s) {}

  void accept(Duration now = 100ms) { subscription.on_verdict(now, {}); }

  // Releases each frame in one call, `error` after its slot.
  void release_packets(size_t begin, size_t end, Duration error = {}) {
    while (begin < end) {
      std::vector<const Packet*> run;
      const Duration slot = get_slot(begin);
      while (begin < end && get_slot(begin) == slot) run.push_back(packets[begin++].get());
      subscription.on_release(slot + error, run, key);
    }
  }
  void release_rest(size_t begin) { release_packets(begin, packets.size()); }
  void report_gap(size_t begin, size_t end) {
    subscription.on_gap(get_slot(end - 1), get_header(begin).epoch, get_sequences(begin, end));
  }

  // Releases everything but the packets stamped from `begin` to `end`, which it reports.
  void skip_interval(Duration begin, Duration end, Duration signal_delay = 500ms) {
    accept();
    release_packets(0, find_index(begin));
    subscription.on_signal_changed(begin + plan.scenario.delay + signal_delay, false);
    subscription.on_signal_changed(end + plan.scenario.delay, true);
    report_gap(find_index(begin), find_index(end));
    release_rest(find_index(end));
  }

  // Releases the packets from `begin` on to `target`, which is suspended for the slots from `begin_slot` to `end_slot`.
  void release_with_suspension(SubscriptionChecker& target, size_t begin, Duration begin_slot, Duration end_slot,
                               const std::string& reason = "cpu_saturated") {
    const size_t gap_begin = find_index(begin_slot - plan.scenario.delay);
    const size_t gap_end = find_index(end_slot - plan.scenario.delay);
    for (size_t index = begin; index < packets.size(); ++index) {
      if (index == gap_begin && gap_begin < gap_end) {
        target.on_suspended(begin_slot, reason);
        target.on_signal_changed(begin_slot, false);
        target.on_gap(end_slot, get_header(index).epoch, get_sequences(gap_begin, gap_end));
        target.on_resumed(end_slot);
        target.on_signal_changed(end_slot, true);
        index = gap_end;
      }
      target.on_release(get_slot(index), std::array{packets[index].get()}, key);
    }
  }

  // Another subscription of the thread has just verified the genuine packets.
  void fill_cache(size_t end) {
    SubscriptionChecker other(checker, 0, 0s);
    other.on_verdict(0s, {});
    for (size_t index = 0; index < end; ++index)
      other.on_release(get_slot(index), std::array{packets[index].get()}, key);
  }

  Report finish(std::optional<Duration> leave_time = {}) {
    subscription.finish(leave_time.value_or(plan.get_end_time()));
    return make_report(plan, record, meter, {.totals = checker.get_totals()});
  }

  Checker checker;
  SubscriptionChecker subscription;
};

}  // namespace feedrelay::lab
