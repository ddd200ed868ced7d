#include "archive/server/replica_set.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "archive/protocol/replica_placement.h"
#include "core/base/limited_log.h"

namespace feedrelay {
namespace {

constexpr Duration kInventoryInterval = 400ms;
// What a peer has only just stored is probably on the live path to this archive, and would cross the ocean twice.
constexpr Duration kInventoryAging = 1500ms;
// Longer than a restart. Then the peer's feeds are copied to other archives, if there are any.
constexpr Duration kLostPeerTimeout = 15s;
// An I/O error may be transient, and another copy of each block that it hides would only fill the disk.
constexpr Duration kUnreadableRefetchDelay = 5s;
// A peer whose link was slow is tried again after this time, because the fault may have ended.
constexpr Duration kRateLifetime = 30s;

}  // namespace

ReplicaSet::ReplicaSet(Credentials credentials, Endpoint& endpoint, ArchiveStore& store, BackfillLedger& ledger,
                       ReplayEmbargo& embargo, const LiveRecorder& recorder)
    : credentials_(std::move(credentials)),
      name_(credentials_.get_identity().name),
      endpoint_(endpoint),
      store_(store),
      ledger_(ledger),
      embargo_(embargo),
      recorder_(recorder),
      tracker_(store) {}

void ReplicaSet::set_config(Instant now, const NetworkConfig& config) {
  config_ = &config;
  const NodeConfig* const self = config.find_node(name_);
  FEEDRELAY_CHECK(self != nullptr);
  std::list<Peer> peers;
  for (const NodeConfig& node : config.nodes) {
    if (node.role != Role::kArchive || &node == self) continue;
    std::vector<Route> routes = config.get_bulk_routes(*self, node);
    const auto existing = std::ranges::find_if(peers_, [&](const Peer& peer) {
      return peer.link.get_name() == node.name && peer.link.get_dial_options().routes == routes;
    });
    // Peers of the same region come first, and so get the first requests.
    const auto position = node.region == self->region ? peers.begin() : peers.end();
    if (existing != peers_.end()) {
      peers.splice(position, peers_, existing);
    } else {
      peers.insert(position, {ArchiveLink(node.name, std::move(routes)), now, now});
    }
  }
  for (Peer& removed : peers_) removed.link.close();
  peers_ = std::move(peers);
  update_placement();
  update_progress(now);
}

void ReplicaSet::update_placement() {
  // An archive that reaches no peer is more likely cut off than the last one, and must not take on every feed.
  const bool is_isolated = std::ranges::all_of(peers_, &Peer::is_lost);
  candidates_ = {config_->find_node(name_)};
  for (const Peer& peer : peers_) {
    if (!peer.is_replaced || is_isolated) candidates_.push_back(config_->find_node(peer.link.get_name()));
  }
  serving_candidates_ = candidates_;
  std::erase_if(serving_candidates_, [](const NodeConfig* node) { return node->is_draining; });
  std::vector<std::pair<std::string, bool>> inputs;
  inputs.reserve(candidates_.size());
  for (const NodeConfig* node : candidates_) inputs.emplace_back(node->name, node->is_draining);
  std::ranges::sort(inputs);
  if (std::exchange(placement_inputs_, inputs) != inputs) tracker_.reset();
  ++placement_version_;
  reconsider_inventories();
}

bool ReplicaSet::is_replica(const std::string& feed) const {
  const NodeConfig* const self = candidates_.front();
  const std::vector<const NodeConfig*>& candidates = self->is_draining ? candidates_ : serving_candidates_;
  return candidates.size() <= kReplicaCount || std::ranges::count(select_replicas(feed, candidates), self) > 0;
}

bool ReplicaSet::is_deferring(Instant now, const std::string& feed) const {
  return store_.get_log().is_congested(now) && holds_third_copy(feed);
}

CopyRole ReplicaSet::get_copy_role(Instant now, const std::string& feed) const {
  if (is_draining()) return CopyRole::kDraining;
  return is_replica(feed) && !is_deferring(now, feed) ? CopyRole::kReplica : CopyRole::kSpare;
}

RangeSet ReplicaSet::Comparison::get_latest_held(const StreamKey& stream) const {
  for (auto inventory = fresh_inventories.rbegin(); inventory != fresh_inventories.rend(); ++inventory) {
    const auto summary = std::ranges::find(inventory->streams, stream, &StreamSummary::stream);
    if (summary != inventory->streams.end()) return summary->held;
  }
  return held && held->contains(stream) ? held->at(stream) : RangeSet{};
}

RangeSet ReplicaSet::select_acknowledgeable(const StreamKey& stream, RangeSet packets) const {
  const auto is_remaining = [this](const Peer& peer) { return !config_->find_node(peer.link.get_name())->is_draining; };
  if (!candidates_.front()->is_draining || std::ranges::all_of(peers_, is_remaining) ||
      std::ranges::none_of(peers_, is_remaining))
    return packets;
  RangeSet copied;
  for (const Peer& peer : peers_) {
    if (peer.comparison != nullptr && is_remaining(peer)) copied.add(peer.comparison->get_latest_held(stream));
  }
  return packets.get_intersection(copied);
}

bool ReplicaSet::holds_third_copy(const std::string& feed) const {
  const std::vector<const NodeConfig*> replicas = select_replicas(feed, serving_candidates_);
  return replicas.size() == kReplicaCount && replicas.back() == candidates_.front() &&
         count_working_peers() + 1 == candidates_.size();
}

void ReplicaSet::reconsider_inventories() {
  for (Peer& peer : peers_) {
    if (peer.comparison == nullptr || !peer.comparison->held) continue;
    peer.comparison->source.clear_available();
    for (const auto& [stream, ranges] : *peer.comparison->held) {
      if (is_replica(stream.feed)) peer.comparison->source.set_available(stream, ranges);
    }
  }
}

void ReplicaSet::refetch_quarantined_packets(Instant now) {
  const LogCounters counters = store_.get_log().get_counters();
  if (std::exchange(read_failure_count_, counters.read_failures) != counters.read_failures)
    refetch_time_ = std::min(refetch_time_, now + kUnreadableRefetchDelay);
  if (std::exchange(damaged_block_count_, counters.damaged_blocks) == counters.damaged_blocks && now < refetch_time_)
    return;
  refetch_time_ = kNever;
  reconsider_inventories();
}

Instant ReplicaSet::poll(Instant now) {
  refetch_quarantined_packets(now);
  Instant deadline = kNever;
  for (Peer& peer : peers_) {
    deadline = std::min(deadline, poll_peer(now, peer));
    const bool is_lost = now - peer.contact_time > kLostPeerTimeout;
    const bool is_replaced = now - peer.writable_time > kLostPeerTimeout;
    if (is_lost == peer.is_lost && is_replaced == peer.is_replaced) continue;
    peer.is_lost = is_lost;
    peer.is_replaced = is_replaced;
    update_placement();
  }
  update_progress(now);
  return deadline;
}

Instant ReplicaSet::poll_peer(Instant now, Peer& peer) {
  if (peer.link.replace_closed_channel(now, endpoint_)) {
    peer.comparison.reset();
    peer.transfer.reset_channel();
  }
  if (BulkChannel* const channel = peer.link.find_channel()) {
    if (peer.comparison == nullptr) peer.comparison = std::make_unique<Comparison>(store_, ledger_);
    Comparison& comparison = *peer.comparison;
    for (const Buffer& message : peer.link.take_messages()) {
      if (comparison.source.process_reply(now, message)) continue;
      if (auto reply = decode_message<InventoryReply>(message)) process_inventory(now, peer, std::move(*reply));
      // The peer may not have reloaded the configuration that names this archive yet.
      if (decode_message<RequestRefusal>(message)) comparison.request_time = now + kInventoryInterval;
    }
    if (now >= comparison.request_time) {
      comparison.request_time = kNever;
      channel->send(InventoryRequest{comparison.known_version});
    }
    apply_aged_inventories(now, comparison);
    comparison.source.send_requests(now, *channel);
  }
  if (BulkChannel* const channel = peer.link.find_channel()) review_transfer(now, peer, *channel);
  return peer.link.poll(now);
}

// Closing the channel moves its requests to an idle peer. Duplicates would compete on a slow link of this archive.
void ReplicaSet::review_transfer(Instant now, Peer& peer, BulkChannel& channel) {
  if (now >= peer.rate_expiry_time) {
    peer.rate_expiry_time = kNever;
    peer.transfer.discard_rate();
  }
  const BackfillSource& source = peer.comparison->source;
  if (!source.has_requests()) return peer.transfer.reset_channel();
  bool has_idle_peer = false;
  bool has_faster_peer = false;
  for (Peer& other : peers_) {
    const BulkChannel* const other_channel = other.link.find_channel();
    if (other_channel == nullptr || other.comparison == nullptr ||
        !other.comparison->source.can_replace(now, *other_channel, source))
      continue;
    has_idle_peer = true;
    has_faster_peer |= other.transfer.may_be_faster_than(peer.transfer);
  }
  const bool was_lagging = peer.transfer.is_lagging();
  peer.transfer.add_sample(now, has_idle_peer, channel.get_received_bytes(), channel.get_round_trip());
  if (!peer.transfer.is_lagging()) return;
  peer.rate_expiry_time = now + kRateLifetime;
  // `has_faster_peer` refers to the rate of the previous sample.
  if (!was_lagging || !has_faster_peer) return;
  log_limited(spdlog::level::warn, "{}: {} sends slowly, so another peer gets its requests", name_,
              peer.link.get_name());
  channel.close();
}

void ReplicaSet::process_inventory(Instant now, Peer& peer, InventoryReply reply) {
  for (const StreamSummary& summary : reply.streams) store_.merge_knowledge(summary.stream, summary.knowledge);
  for (const FeedStandbyRun& run : reply.standby_runs) store_.merge_standby_run(run);
  for (const DeletionOrder& order : reply.orders) {
    if (store_.add_order(order, credentials_)) continue;
    log_limited(spdlog::level::err, "{}: ignored a deletion from {} that the authority has not signed", name_,
                peer.link.get_name());
  }
  embargo_.merge_peer_state(now, reply.embargo);
  peer.disk_ids = std::move(reply.disk_ids);
  if (!peer.has_replied || peer.is_lost) tracker_.reset();
  peer.has_replied |= !reply.is_partial;
  peer.contact_time = now;
  peer.is_draining = reply.is_draining;
  if (reply.is_writable) peer.writable_time = now;
  peer.comparison->has_inventory = true;
  peer.comparison->known_version = reply.version;
  peer.comparison->request_time = reply.is_partial ? now : now + kInventoryInterval;
  Comparison& comparison = *peer.comparison;
  Inventory fresh{now};
  for (StreamSummary& summary : reply.streams) {
    // Without a live path, the packets would otherwise be fetched from the spool, over the venue's uplink.
    if (!comparison.held || !comparison.held->contains(summary.stream) || recorder_.is_receiving(summary.stream)) {
      fresh.streams.push_back(std::move(summary));
      continue;
    }
    for (Inventory& older : comparison.fresh_inventories)
      std::erase_if(older.streams, [&](const StreamSummary& other) { return other.stream == summary.stream; });
    apply_summary(comparison, std::move(summary));
  }
  comparison.fresh_inventories.push_back(std::move(fresh));
}

void ReplicaSet::apply_summary(Comparison& comparison, StreamSummary summary) const {
  if (is_replica(summary.stream.feed)) comparison.source.set_available(summary.stream, summary.held);
  (*comparison.held)[summary.stream] = std::move(summary.held);
}

void ReplicaSet::apply_aged_inventories(Instant now, Comparison& comparison) {
  std::deque<Inventory>& inventories = comparison.fresh_inventories;
  for (; !inventories.empty() && now - inventories.front().arrival_time >= kInventoryAging; inventories.pop_front()) {
    if (!comparison.held) comparison.held.emplace();
    for (StreamSummary& summary : inventories.front().streams) apply_summary(comparison, std::move(summary));
  }
}

void ReplicaSet::update_progress(Instant now) {
  const bool have_all_replied = std::ranges::all_of(peers_, &Peer::has_replied);
  has_compared_ |= have_all_replied;
  tracker_.update(now, [this](const std::string& feed) { return is_replica(feed); });
  // After a rejected or omitted reload, this archive does not copy the feeds of a peer that is about to be removed.
  const bool is_config_outdated = std::ranges::any_of(peers_, [this](const Peer& peer) {
    return peer.is_draining && !config_->find_node(peer.link.get_name())->is_draining;
  });
  const bool is_caught_up = have_all_replied && !is_config_outdated && tracker_.is_caught_up();
  if (!std::exchange(is_caught_up_, is_caught_up) && is_caught_up)
    spdlog::info("{}: caught up with its peers; fetched {} packets", name_, ledger_.fetched_packet_count);
}

size_t ReplicaSet::count_working_peers() const {
  return static_cast<size_t>(
      std::ranges::count_if(peers_, [](const Peer& peer) { return peer.comparison != nullptr && !peer.is_replaced; }));
}

std::vector<std::string> ReplicaSet::find_peers_on_disk(const DiskIds& disk_ids) const {
  std::vector<std::string> names;
  for (const Peer& peer : peers_) {
    if (peer.comparison != nullptr && peer.has_replied && has_common_disk(peer.disk_ids, disk_ids))
      names.push_back(peer.link.get_name());
  }
  return names;
}

std::vector<ArchivePeerStatus> ReplicaSet::describe_peers() const {
  std::vector<ArchivePeerStatus> statuses;
  for (const Peer& peer : peers_) {
    const bool is_connected = peer.comparison != nullptr && peer.comparison->has_inventory && peer.has_replied;
    statuses.push_back({peer.link.get_name(), is_connected, peer.is_lost});
  }
  return statuses;
}

}  // namespace feedrelay
