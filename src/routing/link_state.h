// What the gateways tell each other about their links, and the routes that follow from it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <vector>

#include "routing/network_config.h"
#include "wire/link_messages.h"

namespace feedrelay {

struct InboundLink {
  NodeKey source{};
  uint32_t penalty = 0;  // Added to the cost of a link that is degraded, draining or recently failed.
  DataRate demand;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(source, penalty, demand);
  }
};

// Link penalties. A hop within a region costs 2, and one between regions 100.
inline constexpr uint32_t kRecentFailurePenalty = 40;  // Prefers another gateway, but not another region.
inline constexpr uint32_t kFlappingPenalty = 300;
inline constexpr uint32_t kDegradedPenalty =
    800;  // A link that fails now is worse than a detour of two that have flapped.
inline constexpr uint32_t kDrainingPenalty = 2000;

// A gateway's healthy links from ingests and other gateways.
struct LinkState {
  static constexpr uint8_t kType = kLinkStateMessageType;

  NodeKey origin{};
  WallTime version;
  std::vector<InboundLink> links;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(origin, version, links);
  }
};

// An impaired gateway asks its downstream nodes to use the other gateways of its region for a while.
struct Withdrawal {
  static constexpr uint8_t kType = kWithdrawalMessageType;

  template <class Visitor>
  void visit_fields(Visitor& /*visit*/) {}
};

// The position of each of `nodes` in the order of preference for `feed`, which every node computes alike. The first
// gateway of a region fetches the feed for the whole region.
std::vector<uint32_t> rank_nodes(const std::vector<const NodeConfig*>& nodes, std::string_view feed);

class LinkStateTable {
 public:
  // `config` and `self` must stay valid until the next call. The states of nodes that remain are kept.
  void set_nodes(const NetworkConfig& config, const NodeConfig& self);

  // Returns true if `state` is news.
  bool update(Instant now, const LinkState& state);
  void expire(Instant now);
  // Changes whenever routes may have.
  uint64_t get_version() const { return version_; }

  // True if `gateway` has a healthy link from `source`, and so hears its state directly.
  bool has_link(NodeKey source, NodeKey gateway) const;
  // What crosses from this region to the region of `peer`, apart from this gateway's own link to it.
  DataRate get_other_demand(const NodeConfig& peer) const;

  struct Option {
    const NodeConfig* node = nullptr;
    std::optional<uint32_t> cost;  // nullopt if the node has no route to the venue, or no healthy link to this one.
  };
  // The upstreams from which this gateway could pull `feed`, best first. No route passes through this gateway.
  std::vector<Option> rank_upstreams(const FeedConfig& feed) const;

 private:
  struct Entry {
    const NodeConfig* node = nullptr;
    LinkState state;
    Instant receive_time = kLongAgo;
  };

  const NodeConfig* self_ = nullptr;
  std::vector<Entry> entries_;  // Gateways and ingests. Those of ingests have no links.
  absl::flat_hash_map<NodeKey, size_t> indexes_;
  uint64_t version_ = 0;
};

}  // namespace feedrelay
