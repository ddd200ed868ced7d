#include "operations/monitoring/node_summary.h"

#include <algorithm>

#include "core/security/protocol_version.h"
#include "core/security/software_version.h"

namespace feedrelay {
namespace {

// These keep a LoadSummary within one datagram.
constexpr size_t kMaxProblemBytes = 160;
constexpr size_t kMaxRefusalReasonCount = 16;
// Likewise for WaitingRequests.
constexpr size_t kMaxRequesterCount = 160;
// A refused peer that still runs dials again within this time.
constexpr Duration kRefusalLifetime = 30s;

uint32_t to_parts_per_million(double ratio) {
  return static_cast<uint32_t>(std::clamp(ratio, 0.0, 1.0) * kPartsPerMillion);
}

void add_admission(LoadSummary& load, Role role, const AdmissionStatus& admission) {
  load.admitted_rate = admission.region_load;
  load.budget_rate = admission.region_budget;
  load.headroom = admission.region_headroom;
  load.queue_length = static_cast<uint32_t>(admission.queue_length);
  if (role == Role::kEdge && !admission.edges.empty()) {
    load.admitted_rate = admission.edges[0].load;
    load.subscription_count = static_cast<uint32_t>(admission.edges[0].subscription_count);
  }
  for (const auto& [reason, count] : admission.refusals) {
    if (load.refusals.size() < kMaxRefusalReasonCount) load.refusals.push_back({reason, count});
  }
}

LoadSummary summarize_load(const NodeConfig& node, const NodeSample& sample, const std::vector<std::string>& problems) {
  LoadSummary load{
      .first_problem = problems.empty() ? "" : problems[0].substr(0, kMaxProblemBytes),
      .problem_count = static_cast<uint32_t>(problems.size()),
      .is_draining = node.is_draining,
      .busy_ppm = to_parts_per_million(*std::max_element(sample.busy_fractions.begin(), sample.busy_fractions.end())),
      .send_rate = sample.send_rate,
      .feed_count = static_cast<uint32_t>(sample.status.feeds.size()),
      .run_age = std::min(sample.time - sample.run_start_time, kMaxSummaryDuration),
  };
  if (sample.status.admission) add_admission(load, node.role, *sample.status.admission);
  return load;
}

LinkSummary summarize_link(const LinkStatus& link, const NodeSample& sample) {
  const std::vector<DataRate>& rates = sample.upstream_path_rates.at(link.peer);
  std::array<Duration, kMaxPaths> fault_durations = sample.path_fault_durations.at(link.peer);
  for (Duration& duration : fault_durations) duration = std::min(duration, kMaxSummaryDuration);
  LinkSummary summary{link.peer, {}, std::ranges::min(fault_durations)};
  for (size_t index = 0; index < std::min(link.paths.size(), rates.size()); ++index) {
    const PathStatus& path = link.paths[index];
    summary.paths.push_back({path.state, path.round_trip, to_parts_per_million(path.loss_fraction), rates[index],
                             fault_durations.at(index)});
  }
  return summary;
}

std::vector<WaitingRequests> split_requests(const std::vector<WaitingRequests>& groups) {
  std::vector<WaitingRequests> parts;
  for (const WaitingRequests& group : groups) {
    std::span<const uint32_t> ids = group.requester_ids;
    do {
      const std::span<const uint32_t> part = ids.first(std::min(ids.size(), kMaxRequesterCount));
      parts.push_back({group.client, group.reason, group.state, {part.begin(), part.end()}});
      ids = ids.subspan(part.size());
    } while (!ids.empty());
  }
  return parts;
}

}  // namespace

NodeSummary summarize_node(const NodeConfig& node, const NodeSample& sample, const std::vector<std::string>& problems,
                           const SaveLags& save_lags) {
  NodeSummary summary{summarize_load(node, sample, problems)};
  summary.versions.push_back({node.name, true, kProtocolVersion, get_own_version().release});
  for (const auto& [version, count] : sample.status.endpoint.client_connections) summary.versions.push_back(version);
  for (const auto& [version, time] : sample.status.endpoint.refusal_times) {
    if (sample.time - time < kRefusalLifetime) summary.versions.push_back(version);
  }
  if (node.role == Role::kEdge) return summary;
  for (const LinkStatus& link : sample.status.links) {
    if (node.role != Role::kGateway || !link.is_upstream) continue;
    summary.links.push_back(summarize_link(link, sample));
  }
  if (sample.status.admission) summary.requests = split_requests(sample.status.admission->waiting_requests);
  for (const FeedStatus& feed : sample.status.feeds) {
    const FeedFlow& flow = sample.feed_flows.at(feed.name);
    // A summary may be a second old when its feed goes on air, and must not then show the feed as stalled here.
    const bool is_awaited = flow.is_starting || flow.is_off_air;
    if (is_awaited && !save_lags.contains(feed.name)) continue;
    summary.feeds.push_back({feed.name, flow.is_flowing, flow.bitrate, feed.margin, {}, is_awaited});
    if (const auto lag = save_lags.find(feed.name); lag != save_lags.end()) summary.feeds.back().save_lag = lag->second;
  }
  return summary;
}

}  // namespace feedrelay
