#include "control/admission/protocol/upstream_limits.h"

#include <algorithm>
#include <map>

#include "control/admission/protocol/admission_policy.h"

namespace feedrelay {
namespace {

using NodeList = std::vector<const NodeConfig*>;

struct Source {
  std::set<FeedKey> feeds;
  DataRate bitrate;  // Of all of them.
};

DataRate get_budget(DataRate rate) { return rate < kUnlimitedRate ? rate * kBudgetFill : kUnlimitedRate; }

// Without the largest uplink, unless it is the only one. Feeds are assigned by hash, so even nodes that are all up
// cannot fill their uplinks evenly.
DataRate sum_uplink_rates(const NodeList& nodes) {
  if (nodes.empty()) return kUnlimitedRate;
  const NodeConfig* largest = *std::ranges::max_element(nodes, {}, &NodeConfig::uplink_rate);
  DataRate rate;
  for (const NodeConfig* node : nodes) {
    if (node != largest || nodes.size() == 1) rate += node->uplink_rate;
  }
  return rate;
}

DataRate sum_path_rates(const NetworkConfig& config, const NodeList& receivers, const NodeList& senders) {
  if (config.path_rates.empty()) return kUnlimitedRate;
  size_t path_count = 0;
  for (const NodeConfig* receiver : receivers) {
    for (const NodeConfig* sender : senders)
      path_count = std::max(path_count, config.get_routes(*receiver, *sender).size());
  }
  if (path_count == 0 || path_count > config.path_rates.size()) return kUnlimitedRate;
  DataRate rate;
  for (size_t index = 0; index < path_count; ++index) rate += config.path_rates[index];
  return rate;
}

}  // namespace

UpstreamLimits compute_upstream_limits(const NetworkConfig& config, std::string_view region) {
  std::map<std::string_view, NodeList> gateways;  // By region.
  std::map<std::string_view, NodeList> ingests;   // By venue.
  for (const NodeConfig& node : config.nodes) {
    if (node.role == Role::kGateway) gateways[node.region].push_back(&node);
    if (node.role == Role::kIngest) ingests[node.venue].push_back(&node);
  }
  std::map<std::string_view, Source> venues;
  std::map<std::string_view, Source> remote_regions;
  for (const FeedConfig& feed : config.feeds) {
    const auto venue = ingests.find(feed.venue);
    if (venue == ingests.end()) continue;
    const auto add_feed = [&](Source& source) {
      source.feeds.insert(get_feed_key(feed.name));
      source.bitrate += feed.bitrate;
    };
    add_feed(venues[feed.venue]);
    if (const std::string& name = venue->second.front()->region; name != region) add_feed(remote_regions[name]);
  }
  UpstreamLimits limits{.gateway_budget = get_budget(sum_uplink_rates(gateways[region]))};
  const auto add_limit = [&](Source& source, DataRate rate) {
    if (source.bitrate > get_budget(rate)) limits.sources.push_back({get_budget(rate), std::move(source.feeds)});
  };
  for (auto& [name, source] : venues) add_limit(source, sum_uplink_rates(ingests[name]));
  for (auto& [name, source] : remote_regions)
    add_limit(source,
              std::min(sum_uplink_rates(gateways[name]), sum_path_rates(config, gateways[region], gateways[name])));
  return limits;
}

}  // namespace feedrelay
