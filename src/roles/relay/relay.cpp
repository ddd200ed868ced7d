#include "roles/relay/relay.h"

#include <algorithm>
#include <atomic>

#include "roles/relay/feed_providers.h"
#include "roles/relay/relay_core.h"
#include "roles/relay/update_queue.h"
#include "transport/connection/resumption.h"

namespace feedrelay {
namespace {

// Bounds the time for which control waits behind media. An insertion costs a tenth of a send.
constexpr size_t kMaxReplicatedPacketsPerPoll = 8192;
constexpr size_t kMaxPendingMessages = 8192;

}  // namespace

// Joins the core and the workers, and carries each call to the thread that must run it.
class Relay::State final : public WorkerOwner, public DownstreamPeers {
 public:
  class Shard final : public Node {
   public:
    Shard(State& state, size_t index, const Environment& environment)
        : replicas(index > 0 ? std::make_unique<ReplicaFeedProvider>(state.feeds, *state.executor_, index) : nullptr),
          worker(index, environment, replicas ? *replicas : static_cast<FeedProvider&>(state.table_provider_), state,
                 state.loads),
          state_(state) {}

    void set_config(Instant now, const std::shared_ptr<const NetworkConfig>& config) {
      if (replicas) replicas->set_config(config);
      worker.set_config(now, config);
    }

    void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) override {
      if (!replicas) state_.core_time_ = now;
      worker.receive(now, route, datagrams);
    }

    Instant poll(Instant now) override {
      worker.measure_input_wait(now);
      if (!replicas) state_.has_gateway_shortage_.store(state_.core->has_gateway_shortage(), std::memory_order_relaxed);
      worker.set_gateway_shortage(state_.has_gateway_shortage_.load(std::memory_order_relaxed));
      if (replicas) {
        apply_updates(now);
        const Instant deadline = worker.poll(now);
        return updates.is_empty() ? deadline : now;
      }
      state_.core_time_ = now;
      worker.set_probe_limit(state_.core->is_in_large_mesh());
      state_.feeds.set_saturated(worker.is_overloaded(now));
      state_.feeds.set_max_margin(worker.get_max_input_margin());
      state_.core->set_short_of_cpu(worker.is_short_of_cpu(now));
      // The core passes new packets to the other workers before this one starts to send. It runs again for the demand
      // that this worker's peers have added.
      state_.core->poll(now);
      const Instant worker_deadline = worker.poll(now);
      const Instant core_deadline = state_.core->poll(now);
      return std::min({worker_deadline, core_deadline, worker.get_endpoint().poll(now)});
    }

    void check_invariants(Instant /*now*/) const override { worker.check_invariants(); }

    std::unique_ptr<ReplicaFeedProvider> replicas;
    RelayWorker worker;
    UpdateQueue<std::shared_ptr<const FeedUpdate>> updates;

   private:
    void apply_updates(Instant now) {
      for (size_t packet_count = 0; packet_count < kMaxReplicatedPacketsPerPoll;) {
        const auto update = updates.pop();
        if (!update) return;
        replicas->apply_update(now, **update);
        packet_count += (*update)->packets.size() + 1;
      }
    }

    State& state_;
  };

  State(const std::vector<Environment>& environments, std::shared_ptr<const NetworkConfig> config, Executor* executor)
      : feeds(config->find_node(environments.front().credentials.get_identity().name)->role, environments.size(),
              [this](size_t index, std::shared_ptr<const FeedUpdate> update) {
                if (shards[index]->updates.push(core_time_, config_->delay, std::move(update)))
                  executor_->post(index, [](Instant /*now*/) {});
              }),
        loads(environments.size()),
        name_(environments.front().credentials.get_identity().name),
        executor_(executor),
        config_(std::move(config)),
        table_provider_(feeds),
        core_time_(environments.front().start_time) {
    const Instant now = environments.front().start_time;
    const Role role = config_->find_node(name_)->role;
    const auto delegated_keys = role == Role::kGateway ? std::make_shared<DelegatedKeys>() : nullptr;
    for (Environment environment : environments) {
      environment.delegates_resumption = role == Role::kEdge;
      environment.delegated_keys = delegated_keys;
      shards.push_back(std::make_unique<Shard>(*this, shards.size(), environment));
      shards.back()->set_config(now, config_);
    }
    core.emplace(environments.front(), config_, feeds, shards.front()->worker, *this);
    core->set_config(now, config_);
  }

  ~State() override {
    core.reset();
    shards.clear();
  }

  void set_config(Instant now, std::shared_ptr<const NetworkConfig> config) {
    if (is_stopping_ || config->find_node(name_) == nullptr) config = make_draining_config(*config);
    config_ = std::move(config);
    core->set_config(now, config_);
    shards.front()->set_config(now, config_);
    for (size_t index = 1; index < shards.size(); ++index) {
      executor_->post(index,
                      [this, index, config = config_](Instant later) { shards[index]->set_config(later, config); });
    }
  }

  void start_draining(Instant now) {
    is_stopping_ = true;
    set_config(now, config_);
  }

  bool is_drained() const { return config_->find_node(name_)->is_draining && loads.get_stream_rate() == DataRate{}; }

  FeedTable feeds;
  LoadBoard loads;
  std::vector<std::unique_ptr<Shard>> shards;
  std::optional<RelayCore> core;

 private:
  // A node that the configuration no longer lists keeps its old entry, and drains.
  std::shared_ptr<const NetworkConfig> make_draining_config(NetworkConfig config) const {
    if (config.find_node(name_) == nullptr) config.nodes.push_back(*config_->find_node(name_));
    for (NodeConfig& node : config.nodes) node.is_draining |= node.name == name_;
    return std::make_shared<const NetworkConfig>(std::move(config));
  }

  // Runs `task`, which the worker of `peer` has made, on worker 0.
  template <class Task>
  void run_on_core(Instant now, PeerId peer, Task task) {
    if (get_worker_index(peer) == 0) return task(now);
    executor_->post(0, std::move(task));
  }

  // Runs task(now, worker), which the core has made, on the worker of `peer`.
  template <class Task>
  void run_on_worker(PeerId peer, Task task) {
    RelayWorker& worker = shards[get_worker_index(peer)]->worker;
    if (get_worker_index(peer) == 0) return task(core_time_, worker);
    executor_->post(get_worker_index(peer), [&worker, task = std::move(task)](Instant now) { task(now, worker); });
  }

  void on_peer_added(Instant now, PeerId peer, const Identity& identity) override {
    run_on_core(now, peer, [this, peer, identity](Instant later) { core->add_peer(later, peer, identity); });
  }
  void on_peer_removed(Instant now, PeerId peer, CloseReason reason) override {
    run_on_core(now, peer, [this, peer, reason](Instant later) { core->remove_peer(later, peer, reason); });
  }
  void on_peer_message(Instant now, PeerId peer, Bytes message) override {
    // Like a full socket buffer, a full queue drops the message, and its sender repeats it.
    if (get_worker_index(peer) != 0 && pending_message_count_ >= kMaxPendingMessages) return;
    ++pending_message_count_;
    run_on_core(now, peer, [this, peer, copy = Buffer(message.begin(), message.end())](Instant later) {
      --pending_message_count_;
      core->receive_message(later, peer, copy);
    });
  }
  ConnectionHandler* accept_publisher(Connection& connection) override { return core->accept_publisher(connection); }

  void send_on_all_paths(PeerId peer, Bytes message) override {
    run_on_worker(peer, [peer, copy = Buffer(message.begin(), message.end())](Instant /*now*/, RelayWorker& worker) {
      worker.send_on_all_paths(peer, copy);
    });
  }
  void send_on_best_path(PeerId peer, Bytes message) override {
    run_on_worker(peer, [peer, copy = Buffer(message.begin(), message.end())](Instant /*now*/, RelayWorker& worker) {
      worker.send_on_best_path(peer, copy);
    });
  }
  void set_service_terms(PeerId peer, const ServiceTerms& terms) override {
    run_on_worker(peer,
                  [peer, terms](Instant now, RelayWorker& worker) { worker.set_service_terms(now, peer, terms); });
  }
  WorkerLoad get_load() const override { return loads.get_load(); }

  std::string name_;
  Executor* executor_;
  std::shared_ptr<const NetworkConfig> config_;
  TableFeedProvider table_provider_;
  bool is_stopping_ = false;
  std::atomic<bool> has_gateway_shortage_ = false;
  Instant core_time_;  // Of the last call on worker 0.
  std::atomic<size_t> pending_message_count_ = 0;
};

Relay::Relay(const std::vector<Environment>& environments, std::shared_ptr<const NetworkConfig> config,
             Executor* executor)
    : state_(std::make_unique<State>(environments, std::move(config), executor)) {}
Relay::~Relay() = default;

Node& Relay::get_worker(size_t worker_index) { return *state_->shards.at(worker_index); }

NodeStatus Relay::get_status(Instant now, size_t worker_index) const {
  NodeStatus status;
  if (worker_index == 0) state_->core->append_status(now, status);
  state_->shards.at(worker_index)->worker.append_status(status);
  return status;
}

void Relay::set_utilization(size_t worker_index, double busy_fraction) {
  state_->shards.at(worker_index)->worker.set_utilization(busy_fraction);
}

void Relay::set_host_utilization(double busy_fraction) { state_->loads.set_host_utilization(busy_fraction); }

bool Relay::is_pacing(size_t worker_index) const { return state_->shards.at(worker_index)->worker.is_pacing(); }

void Relay::set_config(Instant now, std::shared_ptr<const NetworkConfig> config) {
  state_->set_config(now, std::move(config));
}
void Relay::set_tap(Instant now, const std::vector<std::string>& feeds, FeedTap* tap) {
  state_->feeds.set_tap(now, feeds, tap);
}
void Relay::start_draining(Instant now) { state_->start_draining(now); }
bool Relay::is_drained() const { return state_->is_drained(); }
void Relay::set_telemetry_handler(TelemetryHandler handler) { state_->core->set_telemetry_handler(std::move(handler)); }
void Relay::send_telemetry(const std::string& peer, Bytes message) { state_->core->send_telemetry(peer, message); }
void Relay::set_enrollment_handler(EnrollmentHandler handler) {
  state_->core->set_enrollment_handler(std::move(handler));
}
void Relay::send_to_client(PeerId peer, Bytes message) { state_->core->send_to_client(peer, message); }

}  // namespace feedrelay
