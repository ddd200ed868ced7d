// Decides whether a shortage of relays allows a suspension.
#pragma once

#include <map>
#include <span>

#include "lab/check/report.h"
#include "lab/check/tier_shortage.h"

namespace feedrelay::lab {

struct SuspensionVerdict {
  const char* violation = nullptr;  // Completes "suspended although". Null if the suspension is allowed.
  bool is_reason_true = true;
};

class NetworkSuspensionCheck {
 public:
  // Both arguments outlive the check.
  NetworkSuspensionCheck(const Plan& plan, const Measurements& measurements)
      : plan_(plan), measurements_(measurements) {}

  // Whether the subscription may lack the packet with this `slot`.
  SuspensionVerdict check_slot(const SubscriptionOutcome& outcome, Duration slot, const std::string& reason);

 private:
  // Who a tier serves at one multiple of kShortageSampleInterval.
  struct OrderSample {
    // A subscription that was accepted before this time is too old to be suspended by itself.
    Duration min_suspended_accept_time = -kForever;
    // By feed: whether the tier may suspend it. Empty for edges.
    std::vector<bool> may_suspend_feed;
  };
  struct TierHistory {
    std::vector<ShortageSample> shortages;
    std::vector<OrderSample> orders;
  };

  const TierHistory& get_history(Tier tier);
  std::vector<const SubscriptionOutcome*> list_streams(Tier tier) const;
  SuspensionVerdict check_tier(Tier tier, const SubscriptionOutcome& outcome, Duration slot, const std::string& reason);
  Duration get_absorbed_lag(const PlannedSubscription& subscription);

  const Plan& plan_;
  const Measurements& measurements_;
  std::map<Tier, TierHistory> histories_;
  std::map<std::pair<size_t, size_t>, Duration> absorbed_lags_;  // By feed and region.
};

}  // namespace feedrelay::lab
