// An ingest, a gateway or an edge, or the live input of an archive.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "core/base/epoch_cut.h"
#include "core/base/executor.h"
#include "core/base/ids.h"
#include "core/config/network_config.h"
#include "roles/protocol/status.h"
#include "transport/connection/environment.h"

namespace feedrelay {

// Receives the feeds that an archive records, from the workers of all input shards at once.
class FeedTap {
 public:
  virtual ~FeedTap() = default;
  // Packets come in arrival order. Those that miss their slots never come. `packets` is not empty, and has one epoch
  // and one `key`.
  virtual void on_packets(Instant now, const std::string& feed, std::span<const Packet* const> packets,
                          const MediaKey& key) = 0;
  // Repeated with the packets of each epoch.
  virtual void on_epoch_start(const std::string& feed, EpochId epoch, Sequence first_sequence) = 0;
  // Repeated with the packets of a standby's epoch.
  virtual void on_cut(const std::string& feed, EpochId epoch, const EpochCut& cut) = 0;
};

// By listen address: a socket of one worker on the same IP address, with a port that no other worker has.
using DialAddresses = std::map<SocketAddress, SocketAddress>;

// The first workers each run an input shard, which pulls its share of the feeds from upstream. Every worker serves its
// share of the downstream peers, and worker 0 also runs admission. Packets are immutable, and shared among the workers.
class Relay {
 public:
  // `environments` has one entry per worker, each with that worker's Network. The node is the one in `config` that the
  // credentials name. `executor` may be null if there is one worker. `dial_addresses` has one entry per
  // worker after the first.
  Relay(const std::vector<Environment>& environments, std::shared_ptr<const NetworkConfig> config, Executor* executor,
        std::vector<DialAddresses> dial_addresses = {});
  ~Relay();

  Node& get_worker(size_t worker_index);

  // The following two are called on the thread of worker `worker_index`.
  NodeStatus get_status(Instant now, size_t worker_index) const;
  // `busy_fraction` is the share of the last few hundred milliseconds that the worker spent working.
  void set_utilization(size_t worker_index, double busy_fraction);
  // As WorkerLoad::host_utilization and Scheduler::set_competing. It may be called from any thread.
  void set_host_utilization(double busy_fraction, bool is_competing);
  // True if the worker's next deadline may be that of a rate limit, so that a late timer would cost throughput.
  bool is_pacing(size_t worker_index) const;
  // The first tick of an edge's worker that is not before `time`.
  Instant get_tick_time(size_t worker_index, Instant time) const;

  // The rest are called on the thread of worker 0.
  // Applies new feeds, nodes, routes, rates, revocations and draining. The node's own role and addresses must not
  // change.
  void set_config(Instant now, std::shared_ptr<const NetworkConfig> config);
  // Pulls `feeds` whether or not a downstream peer requests them, and passes their packets to `tap`.
  void set_tap(Instant now, const std::vector<std::string>& feeds, FeedTap* tap);
  // Asks all downstream peers to move to other nodes, as `draining` in the configuration does.
  void start_draining(Instant now);
  // True once no downstream peer pulls from a draining node.
  bool is_drained() const;
  // Messages of the telemetry range travel between connected nodes, in both directions, once and on the best path.
  using TelemetryHandler = std::function<void(Instant now, const std::string& peer, Bytes message)>;
  void set_telemetry_handler(TelemetryHandler handler);
  void send_telemetry(const std::string& peer, Bytes message);
  // A gateway passes on the messages of the membership range from the clients with which edges enroll. Those between
  // gateways travel as telemetry.
  using EnrollmentHandler = std::function<void(PeerId peer, const Identity& identity, Bytes message)>;
  void set_enrollment_handler(EnrollmentHandler handler);
  // A gateway also passes on each CatalogRequest of a rights-holder.
  void set_catalog_handler(EnrollmentHandler handler);
  void send_to_client(PeerId peer, Bytes message);

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace feedrelay
