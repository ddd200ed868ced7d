#include "monitoring/network_view.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <tuple>

#include "monitoring/network_health.h"
#include "monitoring/node_report.h"

namespace feedrelay {
namespace {

using nlohmann::json;

json format_rate(DataRate rate) {
  return rate >= kUnlimitedRate ? json(nullptr) : json(static_cast<uint64_t>(rate.bytes_per_second));
}

json format_duration(const std::optional<Duration>& duration) {
  return duration ? json(static_cast<double>(*duration / 1us) / 1e6) : json(nullptr);
}

const NodeSummary* find_summary(const NodeSummaries& summaries, const std::string& name) {
  const auto found = summaries.find(name);
  return found == summaries.end() ? nullptr : &found->second;
}

json format_refusals(const std::vector<RefusalSummary>& refusals) {
  json counts = json::object();
  for (const RefusalSummary& refusal : refusals) counts[refusal.reason] = refusal.count;
  return counts;
}

json format_counts(const SubscriptionCounts& counts) {
  return {{"subscriptions", counts.total},
          {"on_air_subscriptions", counts.get_count(Outcome::kOnAir)},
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
               {"sent_bytes_per_second", format_rate(load.send_rate)},
               {"uplink_bytes_per_second", format_rate(node.uplink_rate)},
               {"subscriptions", load.subscription_count},
               {"feeds", load.feed_count},
               {"queue_length", load.queue_length},
               {"refusals", format_refusals(load.refusals)}});
  return view;
}

struct RegionTotals {
  size_t node_count = 0;
  size_t healthy_node_count = 0;
  uint64_t queue_length = 0;
  uint64_t overdue_queue_length = 0;
  bool is_refusing = false;
  DataRate send_rate;  // Of the edges, like admitted_rate.
  DataRate admitted_rate;
  DataRate overdue_admitted_rate;
  DataRate budget_rate;
  std::map<std::string, uint64_t> refusals;

  void add_load(Role role, const LoadSummary& load) {
    healthy_node_count += load.problem_count == 0 ? 1 : 0;
    (load.is_overdue ? overdue_queue_length : queue_length) += load.queue_length;
    is_refusing |= load.is_refusing;
    budget_rate = std::max(budget_rate, load.budget_rate);
    for (const RefusalSummary& refusal : load.refusals) refusals[refusal.reason] += refusal.count;
    if (role != Role::kEdge) return;
    send_rate += load.send_rate;
    (load.is_overdue ? overdue_admitted_rate : admitted_rate) += load.admitted_rate;
  }

  // Other nodes may have taken over from an overdue one, and a subscription must count once.
  uint64_t get_queue_length() const { return std::max(queue_length, overdue_queue_length); }
  DataRate get_admitted_rate(DataRate recorded_rate) const {
    return std::clamp(recorded_rate, admitted_rate, admitted_rate + overdue_admitted_rate);
  }
};

json create_regions(const NetworkConfig& config, const NodeSummaries& summaries, const DeliveryView& delivery) {
  std::map<std::string, RegionTotals> regions;
  for (const NodeConfig& node : config.nodes) {
    RegionTotals& totals = regions[node.region];
    ++totals.node_count;
    if (const NodeSummary* summary = find_summary(summaries, node.name))
      totals.add_load(node.role, summary->load.value());
  }
  json views = json::array();
  for (const auto& [name, totals] : regions) {
    // The budget of edges without an uplink rate is a large fraction of kUnlimitedRate.
    const bool has_budget = totals.budget_rate > DataRate{} && totals.budget_rate < kUnlimitedRate * 0.1;
    const auto counts = delivery.counts_by_region.find(name);
    const DataRate recorded_rate =
        counts != delivery.counts_by_region.end() ? counts->second.declared_rate : DataRate{};
    views.push_back({{"name", name},
                     {"nodes", totals.node_count},
                     {"healthy_nodes", totals.healthy_node_count},
                     {"queue_length", totals.get_queue_length()},
                     {"refusing", totals.is_refusing},
                     {"sent_bytes_per_second", format_rate(totals.send_rate)},
                     {"admitted_bytes_per_second", format_rate(totals.get_admitted_rate(recorded_rate))},
                     {"budget_bytes_per_second", format_rate(has_budget ? totals.budget_rate : kUnlimitedRate)},
                     {"refusals", totals.refusals}});
    views.back().update(format_counts(delivery.counts_by_region, name));
  }
  return views;
}

// One path, over all the links that share it.
class PathTotals {
 public:
  void add_path(const PathSummary& path) {
    ++state_counts_[path.state];
    rate_ += path.rate;
    if (path.state == PathState::kDown) return;
    ++working_count_;
    round_trip_sum_ += path.round_trip / 1.0s;
    loss_sum_ += path.loss_ppm / kPartsPerMillion;
  }

  json create_view() const {
    const auto get_mean = [&](double sum) { return working_count_ == 0 ? json(nullptr) : json(sum / working_count_); };
    return {{"state", get_state_name()},
            {"round_trip_seconds", get_mean(round_trip_sum_)},
            {"loss_ratio", get_mean(loss_sum_)},
            {"bytes_per_second", format_rate(rate_)}};
  }

 private:
  // The most common state among the links that are up: a link that is down alone indicates its gateway, not the path.
  std::string_view get_state_name() const {
    if (state_counts_.empty()) return "unknown";
    PathState state = PathState::kDown;
    size_t largest_count = 0;
    for (const auto& [candidate, count] : state_counts_) {
      if (candidate != PathState::kDown && count >= largest_count)
        std::tie(state, largest_count) = std::pair{candidate, count};
    }
    return get_path_state_name(state);
  }

  std::map<PathState, size_t> state_counts_;
  DataRate rate_;
  double working_count_ = 0;
  double round_trip_sum_ = 0;
  double loss_sum_ = 0;
};

using PathKey = std::tuple<std::string, std::string, size_t>;  // From, to and the path index.

void add_link(std::map<PathKey, PathTotals>& paths, const PathKey& first_key, size_t path_count,
              const NodeSummary* receiver, const std::string& upstream) {
  for (PathKey key = first_key; std::get<size_t>(key) < path_count; ++std::get<size_t>(key)) {
    PathTotals& totals = paths[key];
    if (receiver == nullptr) continue;
    const auto link = std::find_if(receiver->links.begin(), receiver->links.end(),
                                   [&](const LinkSummary& candidate) { return candidate.upstream == upstream; });
    if (link == receiver->links.end()) continue;
    const size_t index = std::get<size_t>(key);
    totals.add_path(index < link->paths.size() ? link->paths[index] : PathSummary{});
  }
}

// The paths into gateways from the nodes of `sender_role`: other regions' gateways, or the own region's ingests.
json create_paths(const NetworkConfig& config, const NodeSummaries& summaries, Role sender_role) {
  const bool is_backbone = sender_role == Role::kGateway;
  std::map<PathKey, PathTotals> paths;
  for (const NodeConfig& gateway : config.nodes) {
    if (gateway.role != Role::kGateway) continue;
    for (const NodeConfig& sender : config.nodes) {
      if (sender.role != sender_role || (sender.region != gateway.region) != is_backbone) continue;
      add_link(paths, {is_backbone ? sender.region : sender.name, gateway.region, 0},
               config.get_routes(gateway, sender).size(), find_summary(summaries, gateway.name), sender.name);
    }
  }
  json views = json::array();
  for (const auto& [key, totals] : paths) {
    const auto& [from, to, index] = key;
    const bool has_capacity = is_backbone && index < config.path_rates.size();
    json& view = views.emplace_back(totals.create_view());
    view.update({{"from", from},
                 {"to", to},
                 {"index", index},
                 {"capacity_bytes_per_second", format_rate(has_capacity ? config.path_rates[index] : kUnlimitedRate)}});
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
  json views = json::array();
  for (const FeedConfig& feed : config.feeds) {
    const FeedTotals& totals = feeds[feed.name];
    const auto event = delivery.feed_events.find(feed.name);
    views.push_back(
        {{"name", feed.name},
         {"venue", feed.venue},
         {"state", totals.get_state_name(event != delivery.feed_events.end() ? event->second : EventKind::kNone)},
         {"stalled_nodes", totals.stalled_nodes},
         {"regions", totals.regions},
         {"bytes_per_second", format_rate(totals.bitrate)},
         {"declared_bytes_per_second", format_rate(feed.bitrate)},
         {"margin_seconds", format_duration(totals.margin)},
         {"save_lag_seconds", format_duration(totals.save_lag)}});
    if (delivery.unknown_feeds.contains(feed.name) && !totals.is_flowing) views.back()["state"] = "unknown";
    views.back().update(format_counts(delivery.counts_by_feed, feed.name));
  }
  return views;
}

}  // namespace

json create_network_view(const NetworkConfig& config, const NodeSummaries& summaries, const DeliveryView& delivery) {
  json nodes = json::array();
  for (const NodeConfig& node : config.nodes) nodes.push_back(create_node(node, find_summary(summaries, node.name)));
  json view{{"delay_seconds", format_duration(config.delay)},
            {"regions", create_regions(config, summaries, delivery)},
            {"paths", create_paths(config, summaries, Role::kGateway)},
            {"venue_links", create_paths(config, summaries, Role::kIngest)},
            {"feeds", create_feeds(config, summaries, delivery)},
            {"nodes", std::move(nodes)}};
  view.update(format_counts(delivery.counts));
  view.update(assess_network(view, delivery));
  return view;
}

}  // namespace feedrelay
