#include "routing/link_state.h"

#include <algorithm>

#include "base/random.h"

namespace feedrelay {
namespace {

constexpr uint32_t kLocalCost = 2;
constexpr uint32_t kOceanCost = 100;
// Per rank of the gateway at which a feed enters a region. More than a local hop, so that siblings copy locally.
constexpr uint32_t kEntryRankCost = 5;
constexpr uint32_t kUnreachable = UINT32_MAX / 2;
constexpr Duration kStateLifetime = 2s;

bool has_same_costs(const LinkState& left, const LinkState& right) {
  return std::equal(left.links.begin(), left.links.end(), right.links.begin(), right.links.end(),
                    [](const InboundLink& one, const InboundLink& other) {
                      return one.source == other.source && one.penalty == other.penalty;
                    });
}

const InboundLink* find_link(const LinkState& state, NodeKey source) {
  const auto link = std::find_if(state.links.begin(), state.links.end(),
                                 [&](const InboundLink& held) { return held.source == source; });
  return link != state.links.end() ? &*link : nullptr;
}

}  // namespace

std::vector<uint32_t> rank_nodes(const std::vector<const NodeConfig*>& nodes, std::string_view feed) {
  // Rendezvous hashing: adding or losing a node moves only that node's feeds.
  std::vector<uint64_t> weights;
  weights.reserve(nodes.size());
  for (const NodeConfig* node : nodes) weights.push_back(hash_text(node->name, hash_text(feed)));
  std::vector<uint32_t> ranks(nodes.size());
  for (size_t index = 0; index < nodes.size(); ++index) {
    const NodeConfig& node = *nodes[index];
    for (size_t other = 0; other < nodes.size(); ++other) {
      const bool is_peer =
          nodes[other]->role == node.role && nodes[other]->region == node.region && nodes[other]->venue == node.venue;
      if (is_peer && weights[other] > weights[index]) ++ranks[index];
    }
  }
  return ranks;
}

void LinkStateTable::set_nodes(const NetworkConfig& config, const NodeConfig& self) {
  self_ = &self;
  ++version_;
  const auto previous_entries = std::exchange(entries_, {});
  const auto previous_indexes = std::exchange(indexes_, {});
  for (const NodeConfig& node : config.nodes) {
    if (node.role != Role::kGateway && node.role != Role::kIngest) continue;
    const NodeKey key = make_node_key(node.name);
    const auto previous = previous_indexes.find(key);
    indexes_[key] = entries_.size();
    entries_.push_back(previous != previous_indexes.end() ? previous_entries[previous->second] : Entry{.state = {key}});
    entries_.back().node = &node;
  }
}

bool LinkStateTable::update(Instant now, const LinkState& state) {
  const auto index = indexes_.find(state.origin);
  if (index == indexes_.end() || entries_[index->second].node->role != Role::kGateway) return false;
  Entry& entry = entries_[index->second];
  // A gateway that restarts with its clock set back is believed once its old state has expired.
  if (state.version <= entry.state.version && now - entry.receive_time < kStateLifetime) return false;
  if (!has_same_costs(entry.state, state)) ++version_;
  entry.state = state;
  entry.receive_time = now;
  return true;
}

void LinkStateTable::expire(Instant now) {
  for (Entry& entry : entries_) {
    if (entry.state.links.empty() || now - entry.receive_time < kStateLifetime) continue;
    entry.state.links.clear();
    ++version_;
  }
}

bool LinkStateTable::has_link(NodeKey source, NodeKey gateway) const {
  const auto index = indexes_.find(gateway);
  return index != indexes_.end() && find_link(entries_[index->second].state, source) != nullptr;
}

DataRate LinkStateTable::get_other_demand(const NodeConfig& peer) const {
  DataRate demand;
  for (const Entry& entry : entries_) {
    if (entry.node->role != Role::kGateway || entry.node->region != peer.region) continue;
    // The last state of a gateway that has just died is still here, but nobody hears that gateway any more.
    const bool is_heard = std::any_of(entries_.begin(), entries_.end(), [&](const Entry& other) {
      return find_link(other.state, entry.state.origin) != nullptr;
    });
    if (!is_heard) continue;
    for (const InboundLink& link : entry.state.links) {
      const auto source = indexes_.find(link.source);
      if (source == indexes_.end()) continue;
      const NodeConfig* sender = entries_[source->second].node;
      if (sender->region == self_->region && !(sender == self_ && entry.node == &peer)) demand += link.demand;
    }
  }
  return demand;
}

std::vector<LinkStateTable::Option> LinkStateTable::rank_upstreams(const FeedConfig& feed) const {
  std::vector<const NodeConfig*> nodes;
  std::vector<const Entry*> entries;
  absl::flat_hash_map<NodeKey, size_t> indexes;
  for (const Entry& entry : entries_) {
    if (entry.node->role == Role::kIngest && entry.node->venue != feed.venue) continue;
    indexes[entry.state.origin] = nodes.size();
    nodes.push_back(entry.node);
    entries.push_back(&entry);
  }
  const std::vector<uint32_t> ranks = rank_nodes(nodes, feed.name);
  std::vector<uint32_t> costs;
  for (size_t index = 0; index < nodes.size(); ++index)
    costs.push_back(nodes[index]->role == Role::kIngest ? ranks[index] : kUnreachable);
  const auto get_cost_via = [&](size_t index, const InboundLink& link) {
    const auto source = indexes.find(link.source);
    if (source == indexes.end() || costs[source->second] >= kUnreachable) return kUnreachable;
    const NodeConfig& sender = *nodes[source->second];
    const bool is_local = sender.region == nodes[index]->region;
    const uint32_t entry_cost = is_local && sender.role == Role::kGateway ? 0 : kEntryRankCost * ranks[index];
    return costs[source->second] + (is_local ? kLocalCost : kOceanCost) + entry_cost +
           std::min(link.penalty, 2 * kDrainingPenalty);
  };

  // Bellman-Ford, over a dozen nodes.
  const auto self_index = static_cast<size_t>(std::find(nodes.begin(), nodes.end(), self_) - nodes.begin());
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (size_t index = 0; index < nodes.size(); ++index) {
      if (index == self_index) continue;
      for (const InboundLink& link : entries[index]->state.links) {
        const uint32_t cost = get_cost_via(index, link);
        has_changed |= cost < costs[index];
        costs[index] = std::min(costs[index], cost);
      }
    }
  }

  std::vector<Option> options;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (index == self_index) continue;
    const InboundLink* link = find_link(entries[self_index]->state, entries[index]->state.origin);
    const uint32_t cost = link != nullptr ? get_cost_via(self_index, *link) : kUnreachable;
    options.push_back({nodes[index], cost < kUnreachable ? std::optional(cost) : std::nullopt});
  }
  std::stable_sort(options.begin(), options.end(), [](const Option& left, const Option& right) {
    return left.cost.value_or(kUnreachable) < right.cost.value_or(kUnreachable);
  });
  return options;
}

}  // namespace feedrelay
