#include "operations/monitoring/request_view.h"

#include <absl/container/flat_hash_map.h>

#include <nlohmann/json.hpp>
#include <tuple>

namespace feedrelay {
namespace {

using nlohmann::json;

std::string_view get_state_name(RequestOutcome state) {
  if (state == RequestOutcome::kQueued) return "queued";
  return state == RequestOutcome::kRejected ? "rejected" : "refused";
}

}  // namespace

json create_request_views(const NetworkConfig& config, const NodeSummaries& summaries) {
  using GroupKey = std::tuple<std::string_view, std::string_view, RequestOutcome, Denial>;  // With region and client.
  struct Answer {
    GroupKey key;
    std::pair<bool, RequestOutcome> rank;  // A gateway that is not overdue prevails, and then one that has queued it.
  };
  std::map<GroupKey, size_t> counts;
  absl::flat_hash_map<std::pair<std::string_view, uint32_t>, Answer> answers;
  for (const NodeConfig& node : config.nodes) {
    const NodeSummary* summary = find_summary(summaries, node.name);
    if (summary == nullptr) continue;
    for (const WaitingRequests& requests : summary->requests) {
      const Answer answer{{node.region, requests.client, requests.state, requests.reason},
                          {!summary->load.value().is_overdue, requests.state}};
      if (requests.state == RequestOutcome::kRejected) counts.try_emplace(answer.key, 0);
      for (const uint32_t id : requests.requester_ids) {
        const std::pair<std::string_view, uint32_t> requester{requests.client, id};
        Answer& best = answers.try_emplace(requester, answer).first->second;
        if (best.rank < answer.rank) best = answer;
      }
    }
  }
  for (const auto& [requester, answer] : answers) ++counts[answer.key];
  json views = json::array();
  for (const auto& [key, count] : counts) {
    const auto& [region, client, state, reason] = key;
    views.push_back({{"region", region},
                     {"client", client},
                     {"state", get_state_name(state)},
                     {"reason", get_reason_name(reason)},
                     {"count", count}});
  }
  return views;
}

json count_requests(const json& views, const std::string& region) {
  std::map<std::string, size_t> counts_by_reason;
  size_t queued_count = 0;
  size_t refused_count = 0;
  for (const json& view : views) {
    const size_t count = view.at("count");
    if (view.at("region") != region || count == 0) continue;
    counts_by_reason[view.at("reason")] += count;
    (view.at("state") == "queued" ? queued_count : refused_count) += count;
  }
  return {{"queue_length", queued_count},
          {"refused_requests", refused_count},
          {"refusing", refused_count > 0},
          {"waiting_requests", counts_by_reason}};
}

}  // namespace feedrelay
