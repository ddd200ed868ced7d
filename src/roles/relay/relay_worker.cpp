#include "roles/relay/relay_worker.h"

#include <spdlog/spdlog.h>

#include "control/admission/protocol/admission_messages.h"
#include "roles/protocol/delivery_messages.h"
#include "roles/relay/shard_map.h"
#include "transport/connection/input_wait.h"

namespace feedrelay {
namespace {

// Admission messages are queued for worker 0, which also pulls feeds. A subscriber sends a few a second.
constexpr DataRate kMaxClientMessageRate{500};
// An edge that has been removed from the configuration needs its feeds until its subscribers have moved.
constexpr Duration kUnlistedNodeTimeout = 30s;
constexpr Duration kRepetitionWindow = 500ms;

}  // namespace

class RelayWorker::Peer final : public ConnectionHandler {
 public:
  Peer(RelayWorker& worker, PeerId peer_id, Connection& accepted)
      : id(peer_id), connection(accepted), worker_(worker) {}

  PeerId id;
  Connection& connection;
  std::string node_name;               // Empty for a client.
  size_t shard_index = 0;              // Of a node. The rest of the relay knows only the peer of shard 0.
  size_t last_path_index = kMaxPaths;  // Of an admission message.
  bool repeats_path = false;           // The message before it took the same path.
  Instant unlisted_deadline = kNever;  // When a node that has left the configuration is disconnected.
  std::optional<LinkSender> link;      // A gateway's clients have none.
  bool is_suspended = false;

 private:
  void on_message(Instant now, size_t path_index, Bytes message) override {
    if (message.front() >= kFirstAdmissionMessageType && shard_index == 0 && is_within_rate(now)) {
      repeats_path = std::exchange(last_path_index, path_index) == path_index;
      if (!is_stale_repetition(now, message)) worker_.owner_.on_peer_message(now, id, message);
    } else if (!link || !link->receive_message(now, path_index, message)) {
      ++worker_.invalid_message_count_;
    }
  }
  // A client that has lost its rights may still complete its delivery records.
  LastMessageHandler create_last_message_handler() override {
    if (!node_name.empty() || !link) return {};
    return [&owner = worker_.owner_, peer = id](Instant now, Bytes message) {
      if (message.front() == DeliveryReport::kType) owner.on_peer_message(now, peer, message);
    };
  }
  void on_closed(Instant now, CloseReason reason) override { worker_.remove_peer(now, *this, reason); }

  bool is_within_rate(Instant now) {
    message_bucket_.refill(now, kMaxClientMessageRate, kMaxClientMessageRate.get_bytes(200ms));
    if (message_bucket_.get_balance() < 1) return !node_name.empty();
    message_bucket_.consume(1);
    return true;
  }

  // A worker that is behind reads all the repetitions of a request in a row. One answer serves them all.
  bool is_stale_repetition(Instant now, Bytes message) {
    if (!is_input_late(worker_.network_, now)) return false;
    if (now - late_message_time_ < kRepetitionWindow && std::ranges::equal(message, late_message_)) return true;
    late_message_.assign(message.begin(), message.end());
    late_message_time_ = now;
    return false;
  }

  RelayWorker& worker_;
  TokenBucket message_bucket_;
  Buffer late_message_;  // The last one that was passed on while the input was late.
  Instant late_message_time_ = kLongAgo;
};

RelayWorker::RelayWorker(size_t index, const Environment& environment, FeedProvider& feeds, WorkerOwner& owner,
                         LoadBoard& loads, ShardBoard& board)
    : index_(index),
      name_(environment.credentials.get_identity().name),
      owner_(owner),
      loads_(loads),
      board_(board),
      network_(*environment.network),
      endpoint_(environment, [this](Instant now, Connection& connection) { return accept(now, connection); }),
      scheduler_(feeds, mix_bits(environment.seed + index)) {}

RelayWorker::~RelayWorker() = default;

void RelayWorker::set_config(Instant now, std::shared_ptr<const NetworkConfig> config) {
  const std::shared_ptr<const NetworkConfig> previous = std::exchange(config_, std::move(config));
  self_ = config_->find_node(name_);
  scheduler_.set_policy({.bonding = config_->bonding,
                         .damps_paths = config_->damps_paths,
                         .suppresses_reports = config_->suppresses_reports,
                         .is_last_hop = self_->role == Role::kEdge,
                         .is_ingest = self_->role == Role::kIngest});
  scheduler_.set_draining(self_->is_draining);
  endpoint_.set_revoked_serials(now, config_->revoked_serials);
  if (!previous) return;
  for (const auto& [key, peer] : node_peers_) {
    const bool is_listed = config_->find_node(peer->node_name) != nullptr;
    peer->unlisted_deadline = is_listed ? kNever : std::min(peer->unlisted_deadline, now + kUnlistedNodeTimeout);
  }
  close_unlisted_nodes(now);
  for (const FeedConfig& feed : previous->feeds) {
    if (config_->find_feed(feed.name) == nullptr) scheduler_.close_output(now, feed.name);
  }
}

ConnectionHandler* RelayWorker::accept(Instant now, Connection& connection) {
  const Identity& identity = connection.get_peer();
  if (identity.is_node && config_->find_node(identity.name) == nullptr) {
    spdlog::debug("refused node {}, which is not in the configuration", identity.name);
    return nullptr;
  }
  if (self_->role == Role::kArchive) return nullptr;
  // Whatever the configuration says of its name, a certificate from a join token is an edge's.
  if (identity.token &&
      (self_->role != Role::kGateway || (identity.is_node && config_->find_node(identity.name)->role != Role::kEdge)))
    return nullptr;
  if (self_->role == Role::kIngest && !identity.is_node)
    return index_ == 0 ? owner_.accept_publisher(connection) : nullptr;

  const PeerId id{++peer_count_ << 8 | index_};
  Peer& peer = *(peers_[id] = std::make_unique<Peer>(*this, id, connection));
  if (identity.is_node || self_->role == Role::kEdge) peer.link.emplace(now, scheduler_, connection);
  if (identity.is_node) {
    const NodeConfig* node = config_->find_node(identity.name);
    peer.shard_index = get_shard_index(identity.name, node != nullptr && node->role == Role::kGateway,
                                       connection.get_dialled_worker_byte());
    // A shard always dials the same worker, so this finds the connection from before its restart.
    if (const auto previous = node_peers_.find({identity.name, peer.shard_index}); previous != node_peers_.end()) {
      previous->second->connection.close();
      remove_peer(now, *previous->second, CloseReason::kClosedByPeer);
    }
    connection.extend_idle_timeout();
    if (self_->role == Role::kGateway && config_->find_node(identity.name)->region == self_->region)
      peer.link->set_regional();
    peer.node_name = identity.name;
    node_peers_[{identity.name, peer.shard_index}] = &peer;
    share_path_rates(peer);
  }
  if (peer.shard_index == 0) owner_.on_peer_added(now, id, identity);
  return &peer;
}

void RelayWorker::remove_peer(Instant now, Peer& peer, CloseReason reason) {
  peer.link.reset();
  suspended_count_ -= peer.is_suspended ? 1 : 0;
  if (!peer.node_name.empty()) board_.exchange_outbound_demand(peer.node_name, peer.shard_index, {});
  node_peers_.erase({peer.node_name, peer.shard_index});
  removed_peers_.push_back(std::move(peers_.extract(peer.id).mapped()));
  if (peer.shard_index == 0) owner_.on_peer_removed(now, peer.id, reason);
}

void RelayWorker::close_unlisted_nodes(Instant now) {
  unlisted_deadline_ = kNever;
  for (auto entry = node_peers_.begin(); entry != node_peers_.end();) {
    Peer& peer = *(entry++)->second;
    if (now < peer.unlisted_deadline) {
      unlisted_deadline_ = std::min(unlisted_deadline_, peer.unlisted_deadline);
    } else {
      peer.connection.close();
      remove_peer(now, peer, CloseReason::kClosedByPeer);
    }
  }
}

RelayWorker::Peer* RelayWorker::find_peer(PeerId id) const {
  const auto entry = peers_.find(id);
  return entry != peers_.end() ? entry->second.get() : nullptr;
}

void RelayWorker::send_on_all_paths(PeerId peer, Bytes message) {
  Peer* found = find_peer(peer);
  if (found == nullptr) return;
  // The tickets arrive first, because the subscriber dials as soon as it has the reply.
  if (const auto placement = decode_message<PlacementReply>(message)) {
    // Thousands of subscribers may be queued. Each repeats its request on a path that has brought a reply, or on all.
    if (placement->verdict.decision == Decision::kQueued && found->repeats_path)
      return found->connection.send_message(found->last_path_index, message);
    std::vector<std::string> edge_names;
    for (const NodeContact& edge : placement->edges) edge_names.push_back(edge.name);
    found->connection.send_tickets(edge_names);
  }
  found->connection.send_on_all_paths(message);
}

void RelayWorker::send_on_best_path(PeerId peer, Bytes message) {
  Peer* found = find_peer(peer);
  if (found != nullptr && found->link) found->link->send_message(message);
}

void RelayWorker::set_service_terms(Instant now, PeerId peer, const ServiceTerms& terms) {
  Peer* found = find_peer(peer);
  if (found == nullptr || !found->link) return;
  found->link->set_service_terms(now, terms);
  suspended_count_ -= std::exchange(found->is_suspended, terms.is_suspended) ? 1 : 0;
  suspended_count_ += terms.is_suspended ? 1 : 0;
}

LinkSender* RelayWorker::find_node_link(const std::string& name) const {
  const auto entry = node_peers_.find({name, 0});
  return entry != node_peers_.end() ? &*entry->second->link : nullptr;
}

// UpstreamRouter does the same for the link to a gateway's shard 0.
void RelayWorker::share_path_rates(Peer& peer) {
  if (peer.shard_index == 0 || !peer.link || (config_->path_rates.empty() && !peer.link->has_shared_rates())) return;
  const NodeConfig* node = config_->find_node(peer.node_name);
  if (node == nullptr || node->region == self_->region) return;
  peer.link->set_shared_rates(
      config_->path_rates, board_.exchange_outbound_demand(peer.node_name, peer.shard_index, peer.link->get_demand()));
}

void RelayWorker::publish_load(Instant now) {
  for (const auto& [key, peer] : node_peers_) share_path_rates(*peer);
  LoadBoard::Entry entry{scheduler_.get_load(), scheduler_.get_uplink_sample(), scheduler_.get_demand()};
  const bool has_waiting_links = self_->role != Role::kEdge && entry.uplink.demand > scheduler_.get_uplink_rate();
  entry.uplink.waiting_count = suspended_count_ + scheduler_.get_shed_feed_count() + (has_waiting_links ? 1 : 0);
  sample_time_ = entry.uplink.time;
  was_overloaded_ = entry.load.is_overloaded();
  const LoadBoard::Totals totals = loads_.publish(now, index_, entry, self_->uplink_rate);
  if (std::exchange(confirmation_count_, totals.confirmation_count) != totals.confirmation_count)
    scheduler_.forget_congestion();
  scheduler_.set_node_full(totals.is_full);
  scheduler_.set_competing(totals.is_competing);
  // Workers divide the uplink by their demand. The small constant lets an idle worker start.
  const DataRate minimum = totals.uplink_rate * 0.01;
  scheduler_.set_uplink_rate(totals.uplink_rate * ((entry.stream_rate + minimum) / (totals.stream_rate + minimum)),
                             totals.is_uplink_measured);
  scheduler_.set_uplink_experiment(now, totals.is_experiment, totals.cut_time);
  scheduler_.set_reference_sites(now, totals.last_reference_site);
}

Instant RelayWorker::poll(Instant now) {
  if (now >= unlisted_deadline_) close_unlisted_nodes(now);
  removed_peers_.clear();
  const Instant endpoint_deadline = endpoint_.poll(now);
  const Instant scheduler_deadline =
      scheduler_.poll(now, {std::exchange(received_count_, 0), network_.has_unread_input()});
  if (scheduler_.get_uplink_sample().time != sample_time_ || scheduler_.is_overloaded() != was_overloaded_)
    publish_load(now);
  return std::min({endpoint_deadline, scheduler_deadline, unlisted_deadline_});
}

void RelayWorker::append_status(NodeStatus& status) const {
  for (const auto& [key, peer] : node_peers_) {
    if (peer->unlisted_deadline != kNever && !peer->link->has_live_streams()) continue;
    // A node that has restarted need not start the same shards again.
    if (peer->shard_index == 0 || peer->link->has_live_streams()) status.links.push_back(peer->link->get_status());
  }
  for (const auto& [id, peer] : peers_) {
    if (peer->node_name.empty() && peer->link && peer->link->has_live_streams()) ++status.subscriber_count;
  }
  status.sent = scheduler_.get_counters();
  status.endpoint = endpoint_.get_counters();
  status.invalid_messages += invalid_message_count_;
}

}  // namespace feedrelay
