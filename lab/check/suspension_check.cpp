#include "lab/check/suspension_check.h"

#include <algorithm>

#include "lab/check/network_suspension_check.h"
#include "lab/check/site_suspension_check.h"

namespace feedrelay::lab {
namespace {

class SuspensionCheck {
 public:
  SuspensionCheck(const Plan& plan, Measurements& measurements)
      : plan_(plan), totals_(measurements.totals), network_(plan, measurements), sites_(plan, totals_.outcomes) {}

  void check_packets(const FeedRecord& feed, const SubscriptionOutcome& outcome, const Suspension& suspension,
                     SequenceRange packets) {
    const Duration delay = plan_.scenario.delay;
    bool has_missed = false;
    bool has_wrong_reason = false;
    for (PacketIndex index = packets.begin; index < packets.end;) {
      const Duration slot = feed.get_packets()[index].time + delay;
      const Duration next_slot = (slot / kShortageSampleInterval + 1) * kShortageSampleInterval;
      const PacketIndex end = std::min<PacketIndex>(packets.end, feed.find_first_index(next_slot - delay));
      const std::string& reason = suspension.get_reason(slot);
      const SuspensionVerdict verdict = reason == kReceiverReason
                                            ? SuspensionVerdict{sites_.find_violation(outcome, slot)}
                                            : network_.check_slot(outcome, slot, reason);
      if (verdict.violation != nullptr) {
        totals_.packets.suspended -= end - index;
        totals_.add_missed_packets(slot, end - index);
        if (!std::exchange(has_missed, true))
          add_failure(kMissedFailure, slot, outcome,
                      fmt::format("suspended ({}) although {}", reason, verdict.violation));
      } else if (!verdict.is_reason_true && !std::exchange(has_wrong_reason, true)) {
        add_failure("wrong_reason", slot, outcome, fmt::format("the suspension's reason \"{}\" is untrue", reason));
      }
      index = end;
    }
  }

 private:
  void add_failure(const std::string& kind, Duration slot, const SubscriptionOutcome& outcome,
                   std::string_view message) {
    const PlannedSubscription& subscription = plan_.subscriptions[outcome.index];
    totals_.failures.add_failure(kind, slot,
                                 fmt::format("subscription {} ({}, region {}): {}", outcome.index,
                                             plan_.feeds[subscription.feed].name, subscription.region, message));
  }

  const Plan& plan_;
  CheckTotals& totals_;
  NetworkSuspensionCheck network_;
  SiteSuspensionCheck sites_;
};

}  // namespace

void check_suspensions(const Plan& plan, const PublicationRecord& record, Measurements& measurements) {
  SuspensionCheck check(plan, measurements);
  for (const SubscriptionOutcome& outcome : measurements.totals.outcomes) {
    const FeedRecord& feed = record.get_feed(plan.subscriptions[outcome.index].feed);
    for (const Suspension& suspension : outcome.suspensions) {
      for (const SequenceRange packets : suspension.packets) check.check_packets(feed, outcome, suspension, packets);
    }
  }
}

double find_max_suspended_percent(const std::vector<SubscriptionOutcome>& outcomes) {
  struct Counts {
    int accepted = 0;
    int suspended = 0;
  };
  std::map<Duration, Counts> changes;
  for (const SubscriptionOutcome& outcome : outcomes) {
    if (outcome.accept_time == kForever) continue;
    ++changes[outcome.accept_time].accepted;
    --changes[outcome.leave_time].accepted;
    for (const Suspension& suspension : outcome.suspensions) {
      if (suspension.is_excused) continue;
      ++changes[suspension.begin].suspended;
      --changes[suspension.end].suspended;
    }
  }
  Counts counts;
  double max_percent = 0;
  for (const auto& [time, change] : changes) {
    counts.accepted += change.accepted;
    counts.suspended += change.suspended;
    if (counts.accepted > 0) max_percent = std::max(max_percent, 100.0 * counts.suspended / counts.accepted);
  }
  return max_percent;
}

}  // namespace feedrelay::lab
