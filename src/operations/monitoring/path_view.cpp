#include "operations/monitoring/path_view.h"

#include <algorithm>
#include <tuple>

#include "operations/monitoring/node_report.h"
#include "operations/monitoring/view_values.h"

namespace feedrelay {
namespace {

using nlohmann::json;

// A gateway passes on summaries that are at most this old.
constexpr Duration kMaxRelayTime = 1250ms;
// After the start or a stall of a node, its links connect within the first time, and their estimates of the MTU, the
// queue and recent failures recover within the second.
constexpr Duration kConnectionTime = 3s;
constexpr Duration kRecoveryTime = 8s;

// One path, over all the links that share it.
class PathTotals {
 public:
  void add_path(const PathSummary& path, bool is_state_known) {
    if (is_state_known) ++state_counts_[path.state];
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
            {"bytes_per_second", create_rate_value(rate_)}};
  }

 private:
  // A fault that at most half of the working links have indicates a gateway, not the path. So does a link that is down.
  std::string_view get_state_name() const {
    if (state_counts_.empty()) return "unknown";
    PathState state = PathState::kDown;
    size_t largest_count = 0;
    size_t fault_count = 0;
    for (const auto& [candidate, count] : state_counts_) {
      if (candidate == PathState::kDown || candidate == PathState::kHealthy) continue;
      fault_count += count;
      if (count >= largest_count) std::tie(state, largest_count) = std::pair{candidate, count};
    }
    const auto healthy = state_counts_.find(PathState::kHealthy);
    if (healthy != state_counts_.end() && healthy->second >= fault_count) state = PathState::kHealthy;
    return get_path_state_name(state);
  }

  std::map<PathState, size_t> state_counts_;
  DataRate rate_;
  double working_count_ = 0;
  double round_trip_sum_ = 0;
  double loss_sum_ = 0;
};

using PathKey = std::tuple<std::string, std::string, size_t>;  // From, to and the path index.

// True if both ends of a link have run during the fault of its `path`, and well before it.
bool is_fault_of_path(const PathSummary& path, const NodeSummary& receiver, const NodeSummary* sender) {
  return sender != nullptr && receiver.age + path.fault_duration > sender->age + kMaxRelayTime &&
         std::min(receiver.load.value().run_age, sender->load.value().run_age) >
             (path.state == PathState::kDown ? kConnectionTime : kRecoveryTime);
}

void add_link(std::map<PathKey, PathTotals>& paths, const PathKey& first_key, size_t path_count,
              const NodeSummaries& summaries, const std::string& receiver_name, const std::string& sender_name) {
  const NodeSummary* receiver = find_summary(summaries, receiver_name);
  for (PathKey key = first_key; std::get<size_t>(key) < path_count; ++std::get<size_t>(key)) {
    PathTotals& totals = paths[key];
    if (receiver == nullptr) continue;
    const auto link = std::ranges::find(receiver->links, sender_name, &LinkSummary::upstream);
    if (link == receiver->links.end()) continue;
    const size_t index = std::get<size_t>(key);
    const PathSummary path =
        index < link->paths.size() ? link->paths[index] : PathSummary{.fault_duration = link->fault_duration};
    totals.add_path(path, path.state == PathState::kHealthy ||
                              is_fault_of_path(path, *receiver, find_summary(summaries, sender_name)));
  }
}

}  // namespace

json create_path_views(const NetworkConfig& config, const NodeSummaries& summaries, Role sender_role) {
  const bool is_backbone = sender_role == Role::kGateway;
  std::map<PathKey, PathTotals> paths;
  for (const NodeConfig& gateway : config.nodes) {
    if (gateway.role != Role::kGateway) continue;
    for (const NodeConfig& sender : config.nodes) {
      if (sender.role != sender_role || (sender.region != gateway.region) != is_backbone) continue;
      add_link(paths, {is_backbone ? sender.region : sender.name, gateway.region, 0},
               config.get_routes(gateway, sender).size(), summaries, gateway.name, sender.name);
    }
  }
  json views = json::array();
  for (const auto& [key, totals] : paths) {
    const auto& [from, to, index] = key;
    const bool has_capacity = is_backbone && index < config.path_rates.size();
    json& view = views.emplace_back(totals.create_view());
    view.update(
        {{"from", from},
         {"to", to},
         {"index", index},
         {"capacity_bytes_per_second", create_rate_value(has_capacity ? config.path_rates[index] : kUnlimitedRate)}});
  }
  return views;
}

}  // namespace feedrelay
