// The part of a node's state that travels to gateways for the network view.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control/admission/protocol/waiting_list.h"
#include "core/base/units.h"
#include "core/config/network_config.h"
#include "operations/monitoring/node_monitor.h"
#include "roles/protocol/unconnected_output.h"
#include "transport/link/link_status.h"

namespace feedrelay {

// Ratios travel as integers.
inline constexpr double kPartsPerMillion = 1e6;

// A longer duration changes no state, and would take more bytes.
inline constexpr Duration kMaxSummaryDuration = 17s;

using SaveLags = std::map<std::string, Duration>;  // By feed.

struct RefusalSummary {
  std::string reason;
  uint64_t count = 0;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(reason, count);
  }
};

struct LoadSummary {
  std::string first_problem;  // Empty if the node is healthy.
  uint32_t problem_count = 0;
  bool is_draining = false;
  uint32_t busy_ppm = 0;  // Of the busiest worker.
  DataRate send_rate;
  DataRate admitted_rate;  // Declared bitrates, on an edge or in a gateway's region.
  DataRate budget_rate;    // Gateways only.
  uint32_t subscription_count = 0;
  uint32_t feed_count = 0;
  uint32_t queue_length = 0;
  std::vector<RefusalSummary> refusals;
  DataRate headroom;        // Gateways only.
  Duration run_age{};       // Since NodeSample::run_start_time, up to kMaxSummaryDuration.
  bool is_overdue = false;  // The node has not answered the last request, so others may have taken over this load.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(first_problem, problem_count, is_draining, busy_ppm, send_rate, admitted_rate, budget_rate,
          subscription_count, feed_count, queue_length, refusals, headroom, run_age, is_overdue);
  }
};

struct PathSummary {
  PathState state = PathState::kDown;
  Duration round_trip{};
  uint32_t loss_ppm = 0;
  DataRate rate;
  Duration fault_duration{};  // Since it was last healthy.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(state, round_trip, loss_ppm, rate, fault_duration);
  }
};

struct LinkSummary {
  std::string upstream;
  std::vector<PathSummary> paths;  // Empty while not connected.
  Duration fault_duration{};       // Since any path was last healthy.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(upstream, paths, fault_duration);
  }
};

struct FeedSummary {
  std::string name;
  bool is_flowing = false;
  DataRate bitrate;
  Duration margin{};
  std::optional<Duration> save_lag;  // Archives only.
  bool is_awaited = false;           // It is off air or starting, so only `save_lag` is meaningful.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(name, is_flowing, bitrate, margin, save_lag, is_awaited);
  }
};

// Edges are too many to list their feeds and links, so they report `load` alone.
struct NodeSummary {
  std::optional<LoadSummary> load;
  std::vector<LinkSummary> links;
  std::vector<FeedSummary> feeds;
  std::vector<WaitingRequests> requests;   // Gateways only. Each fits a datagram.
  std::vector<PeerVersion> versions;       // Its own, its clients' and those of refused peers. Sent only on request.
  std::vector<UnconnectedOutput> outputs;  // Edges only.
  Duration age{};                          // Since its arrival at this node. Not on the wire.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(load, links, feeds, requests, versions, outputs);
  }
};

NodeSummary summarize_node(const NodeConfig& node, const NodeSample& sample, const std::vector<std::string>& problems,
                           const SaveLags& save_lags);

}  // namespace feedrelay
