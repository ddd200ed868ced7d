// One worker of a relay: its endpoint, and the downstream peers that it serves.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <optional>

#include "core/config/network_config.h"
#include "roles/protocol/status.h"
#include "roles/relay/load_board.h"
#include "roles/relay/shard_board.h"
#include "transport/connection/input_wait.h"
#include "transport/link/scheduler.h"

namespace feedrelay {

// What a worker needs from the rest of its relay. Called on the worker's thread.
class WorkerOwner {
 public:
  virtual ~WorkerOwner() = default;
  virtual void on_peer_added(Instant now, PeerId peer, const Identity& identity) = 0;
  virtual void on_peer_removed(Instant now, PeerId peer, CloseReason reason) = 0;
  // Messages that the peer's link does not handle.
  virtual void on_peer_message(Instant now, PeerId peer, Bytes message) = 0;
  // Only on worker 0 of an ingest.
  virtual ConnectionHandler* accept_publisher(Connection& connection) = 0;
};

// The low byte of a downstream peer's ID is the index of its worker.
constexpr size_t get_worker_index(PeerId peer) { return static_cast<uint64_t>(peer) & 0xff; }

class RelayWorker {
 public:
  RelayWorker(size_t index, const Environment& environment, FeedProvider& feeds, WorkerOwner& owner, LoadBoard& loads,
              ShardBoard& board);
  ~RelayWorker();

  Endpoint& get_endpoint() { return endpoint_; }
  void set_config(Instant now, std::shared_ptr<const NetworkConfig> config);
  void set_input_feeds(Scheduler::FeedLister list_feeds) { scheduler_.set_input_feeds(std::move(list_feeds)); }
  void set_utilization(double busy_fraction) {
    endpoint_.set_utilization(busy_fraction);
    scheduler_.set_utilization(busy_fraction);
    loads_.set_utilization(index_, busy_fraction);
  }
  // True if late packets may be this worker's own fault.
  bool is_overloaded(Instant now) const {
    return scheduler_.is_overloaded() || scheduler_.has_lag(now) || scheduler_.has_late_input(now);
  }
  std::optional<Duration> get_max_input_margin() const { return scheduler_.get_max_input_margin(); }
  bool is_competing() const { return scheduler_.is_competing(); }
  bool is_short_of_cpu(Instant now) const { return scheduler_.is_short_of_cpu(now); }
  void set_gateway_shortage(bool has_shortage) { scheduler_.set_gateway_shortage(has_shortage); }
  void set_probe_limit(bool is_enabled) { scheduler_.set_probe_limit(is_enabled); }
  // Call it before poll, and before is_overloaded.
  void measure_input_wait(Instant now) {
    scheduler_.record_input_wait(now, get_input_wait(network_, now));
    // Its siblings have stalled too, and their subscribers are about to hear them again.
    endpoint_.set_busy(scheduler_.has_double_ticks() && scheduler_.has_late_input(now));
  }
  void check_invariants() const { scheduler_.check_invariants(); }
  bool is_pacing() const { return scheduler_.is_pacing(); }
  Instant get_tick_time(Instant time) const { return scheduler_.get_tick_time(time); }
  void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) {
    received_count_ += datagrams.size();
    measure_input_wait(now);
    endpoint_.receive(now, route, datagrams);
  }
  Instant poll(Instant now);

  void send_on_all_paths(PeerId peer, Bytes message);
  void send_on_best_path(PeerId peer, Bytes message);
  void set_service_terms(Instant now, PeerId peer, const ServiceTerms& terms);
  // The link to shard 0 of the node `name`, if this worker serves it.
  LinkSender* find_node_link(const std::string& name) const;
  void append_status(NodeStatus& status) const;

 private:
  class Peer;

  ConnectionHandler* accept(Instant now, Connection& connection);
  Peer* find_peer(PeerId id) const;
  void remove_peer(Instant now, Peer& peer, CloseReason reason);
  void close_unlisted_nodes(Instant now);
  void publish_load(Instant now);
  void share_path_rates(Peer& peer);

  size_t index_;
  std::string name_;
  WorkerOwner& owner_;
  LoadBoard& loads_;
  ShardBoard& board_;
  const Network& network_;
  std::shared_ptr<const NetworkConfig> config_;
  const NodeConfig* self_ = nullptr;
  Endpoint endpoint_;
  Scheduler scheduler_;

  uint64_t peer_count_ = 0;
  absl::flat_hash_map<PeerId, std::unique_ptr<Peer>> peers_;
  std::map<std::pair<std::string, size_t>, Peer*> node_peers_;  // By name and shard index.
  std::vector<std::unique_ptr<Peer>> removed_peers_;            // Destroyed once no callback of theirs is running.
  Instant unlisted_deadline_ = kNever;                          // The earliest of the peers.
  uint64_t invalid_message_count_ = 0;
  size_t received_count_ = 0;  // Datagrams since the last poll.
  size_t suspended_count_ = 0;
  // As last published.
  Instant sample_time_ = kLongAgo;
  bool was_overloaded_ = false;
  uint64_t confirmation_count_ = 0;
};

}  // namespace feedrelay
