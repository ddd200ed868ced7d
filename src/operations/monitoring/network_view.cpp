#include "operations/monitoring/network_view.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <tuple>

#include "operations/monitoring/delivery_report.h"
#include "operations/monitoring/network_health.h"
#include "operations/monitoring/path_view.h"
#include "operations/monitoring/request_view.h"
#include "operations/monitoring/view_values.h"

namespace feedrelay {
namespace {

using nlohmann::json;

json format_refusals(const std::vector<RefusalSummary>& refusals) {
  json counts = json::object();
  for (const RefusalSummary& refusal : refusals) counts[refusal.reason] = refusal.count;
  return counts;
}

json format_counts(const SubscriptionCounts& counts) {
  return {{"subscriptions", counts.total},
          {"on_air_subscriptions", counts.get_count(Outcome::kOnAir)},
          {"waiting_subscriptions", counts.get_count(Outcome::kOffAir)},
          {"unknown_subscriptions", counts.unknown},
          {"silent_subscriptions", counts.silent},
          {"affected_subscriptions", counts.affected}};
}

json format_counts(const std::map<std::string, SubscriptionCounts>& counts, const std::string& name) {
  return format_counts(counts.contains(name) ? counts.at(name) : SubscriptionCounts{});
}

json create_node(const NodeConfig& node, const NodeSummary* summary) {
  json view{{"name", node.name}, {"role", get_role_name(node.role)}, {"region", node.region}, {"state", "unreachable"}};
  if (summary == nullptr) return view;
  const LoadSummary& load = summary->load.value();
  const char* running_state = load.problem_count == 0 ? "healthy" : "unhealthy";
  view.update({{"state", load.is_draining ? "draining" : running_state},
               {"problem", load.first_problem},
               {"problem_count", load.problem_count},
               {"busy_ratio", load.busy_ppm / kPartsPerMillion},
               {"sent_bytes_per_second", create_rate_value(load.send_rate)},
               {"uplink_bytes_per_second", create_rate_value(node.uplink_rate)},
               {"subscriptions", load.subscription_count},
               {"feeds", load.feed_count},
               {"queue_length", load.queue_length},
               {"refusals", format_refusals(load.refusals)}});
  return view;
}

struct RegionTotals {
  size_t node_count = 0;
  size_t healthy_node_count = 0;
  bool has_gateway = false;  // One that is reachable.
  DataRate send_rate;        // Of the edges, like admitted_rate.
  DataRate admitted_rate;
  DataRate overdue_admitted_rate;
  DataRate budget_rate;
  std::optional<DataRate> headroom;
  DataRate overdue_headroom;
  std::map<std::string, uint64_t> refusals;

  void add_load(Role role, const LoadSummary& load) {
    healthy_node_count += load.problem_count == 0 ? 1 : 0;
    has_gateway |= role == Role::kGateway;
    if (role == Role::kGateway && load.is_overdue) overdue_headroom = std::max(overdue_headroom, load.headroom);
    if (role == Role::kGateway && !load.is_overdue) headroom = std::max(headroom.value_or(DataRate{}), load.headroom);
    budget_rate = std::max(budget_rate, load.budget_rate);
    for (const RefusalSummary& refusal : load.refusals) refusals[refusal.reason] += refusal.count;
    if (role != Role::kEdge) return;
    send_rate += load.send_rate;
    (load.is_overdue ? overdue_admitted_rate : admitted_rate) += load.admitted_rate;
  }

  // Other nodes may have taken over from an overdue one, and a subscription must count once.
  DataRate get_admitted_rate(DataRate recorded_rate) const {
    return std::clamp(recorded_rate, admitted_rate, admitted_rate + overdue_admitted_rate);
  }
};

// The rates of edges without an uplink rate are a large fraction of kUnlimitedRate.
bool is_limited(DataRate rate) { return rate < kUnlimitedRate * 0.1; }

json create_regions(const NetworkConfig& config, const NodeSummaries& summaries, const DeliveryView& delivery,
                    const json& requests) {
  std::map<std::string, RegionTotals> regions;
  for (const NodeConfig& node : config.nodes) {
    RegionTotals& totals = regions[node.region];
    ++totals.node_count;
    if (const NodeSummary* summary = find_summary(summaries, node.name))
      totals.add_load(node.role, summary->load.value());
  }
  json views = json::array();
  for (const auto& [name, totals] : regions) {
    const bool has_budget = totals.budget_rate > DataRate{} && is_limited(totals.budget_rate);
    const DataRate headroom = totals.headroom.value_or(totals.overdue_headroom);
    const auto counts = delivery.counts_by_region.find(name);
    const DataRate recorded_rate =
        counts != delivery.counts_by_region.end() ? counts->second.declared_rate : DataRate{};
    views.push_back({{"name", name},
                     {"nodes", totals.node_count},
                     {"healthy_nodes", totals.healthy_node_count},
                     {"state", totals.has_gateway ? "reachable" : "unknown"},
                     {"sent_bytes_per_second", create_rate_value(totals.send_rate)},
                     {"admitted_bytes_per_second", create_rate_value(totals.get_admitted_rate(recorded_rate))},
                     {"budget_bytes_per_second", create_rate_value(has_budget ? totals.budget_rate : kUnlimitedRate)},
                     {"headroom_bytes_per_second",
                      create_rate_value(totals.has_gateway && is_limited(headroom) ? headroom : kUnlimitedRate)},
                     {"refusals", totals.refusals}});
    views.back().update(count_requests(requests, name));
    views.back().update(format_counts(delivery.counts_by_region, name));
  }
  return views;
}

struct FeedTotals {
  bool is_flowing = false;
  std::set<std::string> stalled_nodes;
  std::set<std::string> regions;  // Where a gateway carries it.
  DataRate bitrate;
  std::optional<Duration> margin;
  std::optional<Duration> save_lag;

  void add_feed(const NodeConfig& node, const FeedSummary& feed) {
    save_lag = std::max(save_lag, feed.save_lag);
    if (feed.is_awaited) return;
    if (!feed.is_flowing) {
      stalled_nodes.insert(node.name);
      return;
    }
    is_flowing = true;
    bitrate = std::max(bitrate, feed.bitrate);
    margin = std::min(margin.value_or(feed.margin), feed.margin);
    if (node.role == Role::kGateway) regions.insert(node.region);
  }

  std::string_view get_state_name(EventKind event) const {
    if (event != EventKind::kNone) return get_event_name(event);
    if (stalled_nodes.empty()) return is_flowing ? "flowing" : "idle";
    return is_flowing ? "degraded" : "no_signal";
  }
};

json create_feeds(const NetworkConfig& config, const NodeSummaries& summaries, const DeliveryView& delivery) {
  std::map<std::string, FeedTotals> feeds;
  for (const NodeConfig& node : config.nodes) {
    const NodeSummary* summary = find_summary(summaries, node.name);
    if (summary == nullptr) continue;
    for (const FeedSummary& feed : summary->feeds) feeds[feed.name].add_feed(node, feed);
  }
  std::vector<FeedConfig> known_feeds = config.feeds;
  for (const std::string& name : delivery.unconfigured_feeds) known_feeds.push_back({name});
  json views = json::array();
  for (const FeedConfig& feed : known_feeds) {
    const FeedTotals& totals = feeds[feed.name];
    const auto event = delivery.feed_events.find(feed.name);
    views.push_back(
        {{"name", feed.name},
         {"venue", feed.venue},
         {"state", totals.get_state_name(event != delivery.feed_events.end() ? event->second : EventKind::kNone)},
         {"stalled_nodes", totals.stalled_nodes},
         {"regions", totals.regions},
         {"bytes_per_second", create_rate_value(totals.bitrate)},
         {"declared_bytes_per_second", create_rate_value(feed.bitrate)},
         {"margin_seconds", create_duration_value(totals.margin)},
         {"save_lag_seconds", create_duration_value(totals.save_lag)}});
    const bool is_unknown =
        delivery.unknown_feeds.contains(feed.name) || delivery.lost_standby_feeds.contains(feed.name);
    if (is_unknown && !totals.is_flowing) views.back()["state"] = "unknown";
    const auto heard = delivery.publisher_times.find(feed.name);
    views.back()["publisher_heard_at"] =
        heard != delivery.publisher_times.end() ? json(format_utc_time(heard->second)) : json();
    views.back().update(format_counts(delivery.counts_by_feed, feed.name));
  }
  return views;
}

// Both edges of a grant name the listener, and one may not hear that the other is connected.
json create_unconnected_outputs(const NodeSummaries& summaries, const DeliveryView& delivery) {
  std::map<decltype(delivery.srt_receivers)::key_type, const UnconnectedOutput*> outputs;
  const auto get_detail_level = [](const UnconnectedOutput& output) {
    return std::pair(output.has_grant, !output.reason.empty());
  };
  for (const auto& [name, summary] : summaries) {
    for (const UnconnectedOutput& output : summary.outputs) {
      const UnconnectedOutput*& known = outputs[{output.client, output.feed, output.receiver_id}];
      if (known == nullptr || get_detail_level(output) > get_detail_level(*known)) known = &output;
    }
  }
  json views = json::array();
  for (const auto& [receiver, output] : outputs) {
    if (delivery.srt_receivers.contains(receiver)) continue;
    views.push_back({{"client", output->client},
                     {"feed", output->feed},
                     {"address", output->address},
                     {"has_grant", output->has_grant},
                     {"reason", output->reason}});
  }
  return views;
}

}  // namespace

json create_network_view(const NetworkConfig& config, const NodeSummaries& summaries, const DeliveryView& delivery) {
  json nodes = json::array();
  for (const NodeConfig& node : config.nodes) nodes.push_back(create_node(node, find_summary(summaries, node.name)));
  const json requests = create_request_views(config, summaries);
  json view{{"delay_seconds", create_duration_value(config.delay)},
            {"regions", create_regions(config, summaries, delivery, requests)},
            {"requests", requests},
            {"unconnected_outputs", create_unconnected_outputs(summaries, delivery)},
            {"paths", create_path_views(config, summaries, Role::kGateway)},
            {"venue_links", create_path_views(config, summaries, Role::kIngest)},
            {"feeds", create_feeds(config, summaries, delivery)},
            {"nodes", std::move(nodes)}};
  view.update(format_counts(delivery.counts));
  view.update(assess_network(view, delivery));
  return view;
}

}  // namespace feedrelay
