// Decides whether a shortage of a site's own link or host allows it to suspend a feed.
#pragma once

#include <map>

#include "lab/check/totals.h"
#include "lab/scenario/plan.h"

namespace feedrelay::lab {

class SiteSuspensionCheck {
 public:
  // Both arguments outlive the check.
  SiteSuspensionCheck(const Plan& plan, const std::vector<SubscriptionOutcome>& outcomes);

  // Why the subscription may not lack the packet with this `slot`, to complete "suspended although". Null if it may.
  const char* find_violation(const SubscriptionOutcome& outcome, Duration slot) const;

 private:
  // Of the site's feeds up to the subscription's own, among those that it has taken from `begin` to `end`.
  double sum_leading_mbps(const PlannedSubscription& subscription, Duration begin, Duration end) const;
  bool serves_later_feed(const PlannedSubscription& subscription, Duration begin, Duration end) const;

  const Plan& plan_;
  std::map<size_t, std::vector<const SubscriptionOutcome*>> sites_;
};

}  // namespace feedrelay::lab
