#include "lab/check/site_suspension_check.h"

#include <algorithm>

#include "lab/check/capacity_check.h"
#include "lab/check/excuses.h"

namespace feedrelay::lab {
namespace {

// What the site can take at worst from `begin` to `end`. A host that is short of CPU time has no known capacity.
double find_capacity_mbps(const Plan& plan, const SubscriptionOutcome& outcome, Duration begin, Duration end) {
  const auto is_active = [&](const PlannedEvent& event) {
    return event.time <= end && begin <= get_recovery_time(event);
  };
  double mbps = get_min_mbps(plan.scenario.access_links);
  for (const size_t id : outcome.event_ids) {
    const PlannedEvent& event = plan.events[id];
    if (!is_active(event)) continue;
    const bool has_rate_only = event.action == Action::kImpair && !event.link[kLossPercent];
    if (event.limits_cpu() || (event.gaps_allowed && !has_rate_only)) return 0;
    mbps = std::min(mbps, get_min_mbps(event.link));
  }
  if (plan.scenario.uplinks.empty()) return mbps;
  double bonded_mbps = 0;
  for (size_t index = 0; index < plan.scenario.uplinks.size(); ++index) {
    double uplink_mbps = get_min_mbps(plan.scenario.uplinks[index]);
    for (const PlannedEvent& event : plan.events) {
      if (is_active(event) && event.target.matches(TargetKind::kUplink, 0, index))
        uplink_mbps = std::min(uplink_mbps, event.action == Action::kImpair ? get_min_mbps(event.link) : 0);
    }
    bonded_mbps += uplink_mbps;
  }
  return std::min(mbps, bonded_mbps);
}

}  // namespace

SiteSuspensionCheck::SiteSuspensionCheck(const Plan& plan, const std::vector<SubscriptionOutcome>& outcomes)
    : plan_(plan) {
  for (const SubscriptionOutcome& outcome : outcomes)
    sites_[plan.subscriptions[outcome.index].site].push_back(&outcome);
}

const char* SiteSuspensionCheck::find_violation(const SubscriptionOutcome& outcome, Duration slot) const {
  const PlannedSubscription& subscription = plan_.subscriptions[outcome.index];
  const Duration recovery_time = plan_.scenario.delay + kFrameInterval * plan_.feeds[subscription.feed].gop_frames;
  const Duration begin = slot - recovery_time;
  if (find_capacity_mbps(plan_, outcome, begin, slot) >= kHeadroomFactor * sum_leading_mbps(subscription, begin, slot))
    return "its site has had room for this feed and the earlier ones for a delay and a keyframe interval";
  // Feeds resume at their own keyframes.
  return serves_later_feed(subscription, begin, slot) ? "a later feed of its site is served" : nullptr;
}

double SiteSuspensionCheck::sum_leading_mbps(const PlannedSubscription& subscription, Duration begin,
                                             Duration end) const {
  std::set<size_t> feeds;
  for (const SubscriptionOutcome* outcome : sites_.at(subscription.site)) {
    const PlannedSubscription& other = plan_.subscriptions[outcome->index];
    if (other.stream <= subscription.stream && outcome->accept_time <= end && begin < outcome->leave_time)
      feeds.insert(other.feed);
  }
  double mbps = 0;
  for (const size_t feed : feeds) mbps += plan_.feeds[feed].bitrate.to_mbps();
  return mbps;
}

// Throughout that time, and for half a delay more: a suspended feed first releases the packets that it holds.
bool SiteSuspensionCheck::serves_later_feed(const PlannedSubscription& subscription, Duration begin,
                                            Duration end) const {
  return std::ranges::any_of(sites_.at(subscription.site), [&](const SubscriptionOutcome* outcome) {
    return plan_.subscriptions[outcome->index].stream > subscription.stream && outcome->is_active(begin) &&
           outcome->is_active(end) && !outcome->is_suspended(begin, end + plan_.scenario.delay / 2);
  });
}

}  // namespace feedrelay::lab
