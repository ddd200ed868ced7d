// Collects the summaries of all nodes at the gateway whose network view is being read. That gateway asks the nodes of
// its region and every other gateway; one gateway of each other region answers for its region too. A region that
// does not answer is asked for through the others. Nothing is sent unless somebody reads the view, and nothing is
// retransmitted. Like other protocol code, this does no I/O.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "core/base/bytes.h"
#include "core/config/network_config.h"
#include "operations/monitoring/node_summary.h"

namespace feedrelay {

// The nodes whose summaries are recent, by name.
using NodeSummaries = std::map<std::string, NodeSummary>;

inline const NodeSummary* find_summary(const NodeSummaries& summaries, const std::string& node) {
  const auto found = summaries.find(node);
  return found == summaries.end() ? nullptr : &found->second;
}

// A summary that exceeds a datagram travels in parts, each of which is usable without the others.
struct SummaryPart {
  std::string node;
  uint16_t index = 0;
  uint16_t count = 0;
  NodeSummary summary;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(node, index, count, summary);
  }
};

class Telemetry {
 public:
  using SendFunction = std::function<void(const std::string& peer, Buffer message)>;

  static constexpr Duration kRefreshInterval = 1s;
  // A summary survives the loss of three refreshes in a row.
  static constexpr Duration kMaxSummaryAge = 4500ms;

  Telemetry(std::string node_name, std::shared_ptr<const NetworkConfig> config, std::function<NodeSummary()> summarize,
            SendFunction send);

  void set_config(std::shared_ptr<const NetworkConfig> config);
  // `peer` is the name of an authenticated node.
  void receive_message(Instant now, const std::string& peer, Bytes message);
  // Call it at the deadline that it returns, and after any other call.
  Instant poll(Instant now);

  // The rest are for gateways. Asks for new summaries, unless it has done so within about kRefreshInterval.
  void request_summaries(Instant now);
  // The summaries of the next seconds have their `versions`.
  void request_versions(Instant now);
  NodeSummaries get_summaries(Instant now) const;
  // False while summaries may be missing only because requests began recently. It waits for none of
  // `unreachable_nodes`.
  bool is_settled(Instant now, const std::set<std::string>& unreachable_nodes = {}) const;

 private:
  struct StoredPart {
    Instant arrival_time = kLongAgo;
    NodeSummary summary;
    bool is_relayed = false;  // By a gateway of another region than the node's.
  };

  const NodeConfig* find_node(const std::string& name) const;
  bool is_region_member(const NodeConfig& node) const;
  bool has_reported_since(const std::string& name, Instant time) const;
  bool has_answered_since(const std::string& name, Instant time) const;
  bool request_direct_summaries(Instant now);
  void request_region_summaries(Instant now);
  void request_gateway_summaries(Instant now);
  uint16_t get_version_ms(Instant now) const;
  void request_relayed_summaries(Instant now, Instant previous_request_time);
  void store_part(Instant now, const NodeConfig& sender, SummaryPart part);
  void send_parts(const std::string& peer, const std::vector<SummaryPart>& parts) const;
  std::vector<SummaryPart> collect_parts(const std::function<bool(const NodeConfig&)>& is_selected, Instant min_time,
                                         Instant overdue_time) const;

  std::string node_name_;
  std::shared_ptr<const NetworkConfig> config_;
  std::function<NodeSummary()> summarize_;
  SendFunction send_;
  std::map<std::string_view, const NodeConfig*> nodes_;
  std::map<std::string, std::vector<StoredPart>> parts_;

  Instant first_request_time_ = kLongAgo;  // Of the current series of requests.
  Instant request_time_ = kLongAgo;
  std::map<std::string, size_t> collector_indexes_;     // By region: the gateway that is asked for the whole region.
  std::map<std::string, Instant> relay_request_times_;  // By the region that did not answer.

  Instant version_end_time_ = kLongAgo;  // Until then, summaries have their `versions`.
  Instant region_request_time_ = kLongAgo;
  std::set<std::string> waiting_gateways_;
};

}  // namespace feedrelay
