// The configured rates that a region's feeds cross before they reach its edges.
#pragma once

#include <set>
#include <string_view>
#include <vector>

#include "control/routing/feed_key.h"
#include "core/config/network_config.h"

namespace feedrelay {

// Budgets are declared payload bitrates, kBudgetFill of the configured rates.
struct UpstreamLimits {
  // A venue's ingests, or the gateways of another region and the paths from there. Each of `feeds` crosses them once.
  struct SourceLimit {
    DataRate budget;
    std::set<FeedKey> feeds;
  };

  std::vector<SourceLimit> sources;  // Only those that cannot carry all of their feeds.
  // Of the region's own gateways, which send each feed once to every edge that carries it.
  DataRate gateway_budget = kUnlimitedRate;

  bool is_unlimited() const { return sources.empty() && gateway_budget >= kUnlimitedRate; }
};

UpstreamLimits compute_upstream_limits(const NetworkConfig& config, std::string_view region);

}  // namespace feedrelay
