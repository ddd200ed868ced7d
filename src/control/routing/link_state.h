// What the gateways tell each other about their links, and the routes that follow from it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <vector>

#include "control/routing/node_ranking.h"
#include "core/wire/link_messages.h"

namespace feedrelay {

// The links between gateways grow with the square of their number. In a network with more gateways than this, all
// probes and all forwarded link states together stay at about the rate that they have with this many.
inline constexpr size_t kFullRateGatewayCount = 12;

struct InboundLink {
  NodeKey source{};
  DataRate demand;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(source, demand);
  }
};

// The healthy ones among kMaxLinks of a gateway's links from ingests and other gateways. A gateway with more links has
// several parts, which are independent of each other.
struct LinkState {
  static constexpr uint8_t kType = kLinkStateMessageType;
  static constexpr size_t kMaxLinks = 64;

  NodeKey origin{};
  uint16_t part_index = 0;
  WallTime version;
  std::vector<InboundLink> links;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(origin, part_index, version, links);
  }
};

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
  // The gateways to which this one sends `state`: its own, or another's that update() has found to be news.
  std::vector<const NodeConfig*> list_recipients(const LinkState& state) const;
  // What crosses from this region to the region of `peer`, apart from this gateway's own link to it.
  DataRate get_other_demand(const NodeConfig& peer) const;

  struct Option {
    const NodeConfig* node = nullptr;
    std::optional<uint32_t> cost;  // nullopt if the node has no route to the venue, or no healthy link to this one.
  };
  // The upstreams from which this gateway could pull `feed`, best first. No route passes through this gateway.
  // `ranking` breaks ties, so that the detours of different feeds use different gateways.
  std::vector<Option> rank_upstreams(const FeedConfig& feed, const NodeRanking& ranking) const;

 private:
  struct Part {
    LinkState state;
    Instant receive_time = kLongAgo;
  };
  struct Link {
    size_t source_index = 0;  // In entries_.
    DataRate demand;
  };
  struct Entry {
    const NodeConfig* node = nullptr;
    size_t region_index = 0;
    std::vector<Part> parts;
    std::vector<Link> links;  // Of all parts, in ascending order of their sources.

    const Link* find_link(size_t source_index) const;
  };

  void collect_links(Entry& entry) const;

  const NodeConfig* self_ = nullptr;
  std::vector<Entry> entries_;  // Gateways and ingests. Those of ingests have no links.
  size_t gateway_count_ = 0;
  size_t self_index_ = 0;
  absl::flat_hash_map<NodeKey, size_t> indexes_;
  uint64_t version_ = 0;
};

}  // namespace feedrelay
