#include "control/routing/link_state.h"

#include <algorithm>

#include "core/base/random.h"

namespace feedrelay {
namespace {

constexpr uint32_t kLocalCost = 2;
constexpr uint32_t kOceanCost = 100;
// Per rank of the gateway at which a feed enters a region. More than a local hop, so that siblings copy locally.
constexpr uint32_t kEntryRankCost = 5;
constexpr uint32_t kUnreachable = UINT32_MAX / 2;
constexpr Duration kStateLifetime = 2s;
constexpr size_t kMinForwarderCount = 2;

}  // namespace

const LinkStateTable::Link* LinkStateTable::Entry::find_link(size_t source_index) const {
  const auto link = std::ranges::lower_bound(links, source_index, {}, &Link::source_index);
  return link != links.end() && link->source_index == source_index ? &*link : nullptr;
}

void LinkStateTable::collect_links(Entry& entry) const {
  entry.links.clear();
  for (const Part& part : entry.parts) {
    for (const InboundLink& link : part.state.links) {
      if (const auto source = indexes_.find(link.source); source != indexes_.end())
        entry.links.push_back({source->second, link.demand});
    }
  }
  std::ranges::sort(entry.links, {}, &Link::source_index);
}

void LinkStateTable::set_nodes(const NetworkConfig& config, const NodeConfig& self) {
  self_ = &self;
  gateway_count_ = static_cast<size_t>(std::ranges::count(config.nodes, Role::kGateway, &NodeConfig::role));
  ++version_;
  const auto previous_entries = std::exchange(entries_, {});
  const auto previous_indexes = std::exchange(indexes_, {});
  absl::flat_hash_map<std::string_view, size_t> region_indexes;
  for (const NodeConfig& node : config.nodes) {
    if (node.role != Role::kGateway && node.role != Role::kIngest) continue;
    const NodeKey key = make_node_key(node.name);
    if (&node == self_) self_index_ = entries_.size();
    indexes_[key] = entries_.size();
    entries_.push_back({&node, region_indexes.try_emplace(node.region, region_indexes.size()).first->second});
    if (const auto previous = previous_indexes.find(key); previous != previous_indexes.end())
      entries_.back().parts = previous_entries[previous->second].parts;
  }
  for (Entry& entry : entries_) collect_links(entry);
}

bool LinkStateTable::update(Instant now, const LinkState& state) {
  const auto index = indexes_.find(state.origin);
  if (index == indexes_.end() || entries_[index->second].node->role != Role::kGateway ||
      state.part_index > entries_.size() / LinkState::kMaxLinks)
    return false;
  Entry& entry = entries_[index->second];
  entry.parts.resize(std::max<size_t>(entry.parts.size(), state.part_index + 1));
  Part& part = entry.parts[state.part_index];
  // A gateway that restarts with its clock set back is believed once its old state has expired.
  if (state.version <= part.state.version && now - part.receive_time < kStateLifetime) return false;
  if (!std::ranges::equal(part.state.links, state.links, {}, &InboundLink::source, &InboundLink::source)) ++version_;
  part = {state, now};
  collect_links(entry);
  return true;
}

void LinkStateTable::expire(Instant now) {
  for (Entry& entry : entries_) {
    for (Part& part : entry.parts) {
      if (part.state.links.empty() || now - part.receive_time < kStateLifetime) continue;
      part.state.links.clear();
      collect_links(entry);
      ++version_;
    }
  }
}

bool LinkStateTable::has_link(NodeKey source, NodeKey gateway) const {
  const auto index = indexes_.find(gateway);
  const auto source_index = indexes_.find(source);
  return index != indexes_.end() && source_index != indexes_.end() &&
         entries_[index->second].find_link(source_index->second) != nullptr;
}

// Another gateway's state goes only to those that do not hear it directly, so that flooding is rare. When many links
// are down, that is nearly everybody, and the messages would grow with the cube of the gateway count. In a large
// network, each version therefore has only a few forwarders.
std::vector<const NodeConfig*> LinkStateTable::list_recipients(const LinkState& state) const {
  const size_t origin_index = indexes_.at(state.origin);
  const bool is_own = origin_index == self_index_;
  const size_t forwarder_count =
      std::max(kMinForwarderCount, kFullRateGatewayCount * kFullRateGatewayCount / gateway_count_);
  const auto version = static_cast<uint64_t>(state.version.time_since_epoch().count());
  const uint64_t draw = hash_text(self_->name, mix_bits(version + static_cast<uint64_t>(state.origin)));
  std::vector<const NodeConfig*> recipients;
  if (!is_own && draw % gateway_count_ >= forwarder_count) return recipients;
  for (size_t index = 0; index < entries_.size(); ++index) {
    const Entry& entry = entries_[index];
    if (entry.node->role == Role::kGateway && index != self_index_ && index != origin_index &&
        (is_own || entry.find_link(origin_index) == nullptr))
      recipients.push_back(entry.node);
  }
  return recipients;
}

DataRate LinkStateTable::get_other_demand(const NodeConfig& peer) const {
  const size_t peer_index = indexes_.at(make_node_key(peer.name));
  DataRate demand;
  for (size_t index = 0; index < entries_.size(); ++index) {
    const Entry& entry = entries_[index];
    if (entry.links.empty() || entry.region_index != entries_[peer_index].region_index) continue;
    // The last states of gateways that have just died are still here, but nobody that is heard hears them any more.
    const Entry& self = entries_[self_index_];
    const auto hears_it = [&](const Link& link) { return entries_[link.source_index].find_link(index) != nullptr; };
    if (self.find_link(index) == nullptr && std::ranges::none_of(self.links, hears_it)) continue;
    for (const Link& link : entry.links) {
      const bool is_own_link = link.source_index == self_index_ && index == peer_index;
      if (entries_[link.source_index].region_index == entries_[self_index_].region_index && !is_own_link)
        demand += link.demand;
    }
  }
  return demand;
}

std::vector<LinkStateTable::Option> LinkStateTable::rank_upstreams(const FeedConfig& feed,
                                                                   const NodeRanking& ranking) const {
  std::vector<const NodeConfig*> nodes;
  std::vector<size_t> indexes;
  for (size_t index = 0; index < entries_.size(); ++index) {
    const NodeConfig* node = entries_[index].node;
    if (node->role == Role::kIngest && node->venue != feed.venue) continue;
    nodes.push_back(node);
    indexes.push_back(index);
  }
  std::vector<uint32_t> ranks(entries_.size());
  std::vector<uint32_t> costs(entries_.size(), kUnreachable);
  for (size_t position = 0; const uint32_t rank : ranking.rank_nodes(nodes, feed.name)) {
    const size_t index = indexes[position++];
    ranks[index] = rank;
    if (entries_[index].node->role == Role::kIngest) costs[index] = rank;
  }
  const auto get_cost_via = [&](size_t index, const Link& link) {
    if (costs[link.source_index] >= kUnreachable) return kUnreachable;
    const Entry& sender = entries_[link.source_index];
    const bool is_local = sender.region_index == entries_[index].region_index;
    const uint32_t entry_cost = is_local && sender.node->role == Role::kGateway ? 0 : kEntryRankCost * ranks[index];
    return costs[link.source_index] + (is_local ? kLocalCost : kOceanCost) + entry_cost;
  };

  // Bellman-Ford. Routes have few hops.
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (const size_t index : indexes) {
      if (index == self_index_) continue;
      for (const Link& link : entries_[index].links) {
        const uint32_t cost = get_cost_via(index, link);
        has_changed |= cost < costs[index];
        costs[index] = std::min(costs[index], cost);
      }
    }
  }

  std::vector<Option> options;
  std::ranges::stable_sort(indexes, {}, [&](size_t index) { return ranks[index]; });
  for (const size_t index : indexes) {
    if (index == self_index_) continue;
    const Link* link = entries_[self_index_].find_link(index);
    const uint32_t cost = link != nullptr ? get_cost_via(self_index_, *link) : kUnreachable;
    options.push_back({entries_[index].node, cost < kUnreachable ? std::optional(cost) : std::nullopt});
  }
  std::stable_sort(options.begin(), options.end(), [](const Option& left, const Option& right) {
    return left.cost.value_or(kUnreachable) < right.cost.value_or(kUnreachable);
  });
  return options;
}

}  // namespace feedrelay
