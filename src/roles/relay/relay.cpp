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
class Relay::State final : public WorkerOwner, public CoreHost {
 public:
  class WorkerNode final : public Node {
   public:
    WorkerNode(State& state, size_t index, const Environment& environment)
        : provider(index, state.tables_, state.shard_map_, state.executor_),
          worker(index, environment, provider, state, state.loads, state.board_),
          time(environment.start_time),
          state_(state),
          index_(index),
          environment_(environment) {}

    void start_input() {
      ShardContext context{index_, state_.shard_map_, state_.board_,
                           index_ > 0 ? state_.dial_addresses_.at(index_ - 1) : DialAddresses{},
                           std::bind_front(&State::forward_link_state, &state_)};
      input.emplace(environment_, state_.role_, context, *state_.tables_[index_], worker, state_.loads);
    }

    void set_config(Instant now, const std::shared_ptr<const NetworkConfig>& config) {
      config_ = config;
      state_.tables_[index_]->set_config(config);
      provider.set_config(config);
      if (input) input->set_config(now, config);
      if (index_ == 0) state_.core->set_config(now, config);
      worker.set_config(now, config);
    }

    void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) override {
      time = now;
      worker.receive(now, route, datagrams);
    }

    Instant poll(Instant now) override {
      time = now;
      worker.measure_input_wait(now);
      if (index_ == 0)
        state_.has_gateway_shortage_.store(state_.core->has_gateway_shortage(), std::memory_order_relaxed);
      worker.set_gateway_shortage(state_.has_gateway_shortage_.load(std::memory_order_relaxed));
      if (!input && index_ < state_.shard_map_.get_shard_count()) {
        start_input();
        input->set_config(now, config_);
      }
      apply_updates(now);
      const Instant deadline = input ? poll_with_input(now, *input) : worker.poll(now);
      return updates.is_empty() ? deadline : now;
    }

    void check_invariants(Instant /*now*/) const override { worker.check_invariants(); }

    ShardedFeedProvider provider;
    RelayWorker worker;
    std::optional<InputShard> input;
    UpdateQueue<std::shared_ptr<const FeedUpdate>> updates;
    Instant time;  // Of the last call.

   private:
    // The shard passes new packets to the other workers before this one starts to send. It runs again for the demand
    // that this worker's peers have added.
    Instant poll_with_input(Instant now, InputShard& shard) {
      const auto poll_shard = [&] {
        const Instant deadline = shard.poll(now);
        return index_ == 0 ? state_.core->poll(now) : deadline;
      };
      shard.apply_worker_load(now);
      poll_shard();
      const Instant worker_deadline = worker.poll(now);
      const Instant probe_deadline = index_ == 0 ? state_.core->probe_uplink(now, state_.loads) : kNever;
      const Instant shard_deadline = poll_shard();
      return std::min({worker_deadline, probe_deadline, shard_deadline, worker.get_endpoint().poll(now)});
    }

    void apply_updates(Instant now) {
      for (size_t packet_count = 0; packet_count < kMaxReplicatedPacketsPerPoll;) {
        const auto update = updates.pop();
        if (!update) return;
        provider.apply_update(now, **update);
        packet_count += (*update)->packets.get_packets().size() + 1;
      }
    }

    State& state_;
    size_t index_;
    Environment environment_;
    std::shared_ptr<const NetworkConfig> config_;
  };

  State(const std::vector<Environment>& environments, std::shared_ptr<const NetworkConfig> config, Executor* executor,
        std::vector<DialAddresses> dial_addresses)
      : loads(environments.size()),
        name_(environments.front().credentials.get_identity().name),
        role_(config->find_node(name_)->role),
        executor_(executor),
        config_(std::move(config)),
        dial_addresses_(std::move(dial_addresses)),
        shard_map_(role_, environments.size(),
                   [this](size_t index) {
                     loads.set_shard_count(index + 1);
                     wake_worker(index);
                   }),
        board_(environments.size()) {
    FEEDRELAY_CHECK(dial_addresses_.size() + 1 == environments.size());
    const auto delegated_keys = role_ == Role::kGateway ? std::make_shared<DelegatedKeys>() : nullptr;
    for (Environment environment : environments) {
      const size_t index = nodes.size();
      environment.delegates_resumption = role_ == Role::kEdge && index == 0;
      environment.delegated_keys = delegated_keys;
      tables_.push_back(std::make_unique<FeedTable>(role_, index, environments.size(),
                                                    std::bind_front(&State::send_update, this, index)));
      if (role_ == Role::kGateway) tables_.back()->set_own_key(make_node_key(name_));
      nodes.push_back(std::make_unique<WorkerNode>(*this, index, environment));
    }
    WorkerNode& first = *nodes.front();
    first.start_input();
    core.emplace(environments.front(), config_, *first.input, first.worker.get_endpoint(), *this);
    shard_map_.set_config(*config_);
    for (const auto& node : nodes) node->set_config(environments.front().start_time, config_);
  }

  ~State() override {
    core.reset();
    nodes.clear();
  }

  void set_config(Instant now, std::shared_ptr<const NetworkConfig> config) {
    if (is_stopping_ || config->find_node(name_) == nullptr) config = make_draining_config(*config);
    config_ = std::move(config);
    shard_map_.set_config(*config_);
    for (size_t index = 0; index < nodes.size(); ++index)
      run_from_core(now, index,
                    [this, index, config = config_](Instant time) { nodes[index]->set_config(time, config); });
  }

  void set_tap(Instant now, const std::vector<std::string>& feeds, FeedTap* tap) {
    std::vector<std::map<std::string, FeedParameters>> shard_feeds(nodes.size());
    const std::vector<std::string> previous_feeds = std::exchange(tapped_feeds_, {});
    for (const std::string& name : feeds) {
      if (const FeedConfig* feed = config_->find_feed(name)) {
        shard_feeds[shard_map_.acquire_feed(name)][name] = {config_->delay, feed->bitrate};
        tapped_feeds_.push_back(name);
      }
    }
    for (const std::string& name : previous_feeds) shard_map_.release_feed(name);
    for (size_t index = 0; index < shard_map_.get_shard_count(); ++index) {
      run_from_core(now, index, [this, index, tap, own_feeds = std::move(shard_feeds[index])](Instant time) {
        tables_[index]->set_tap(time, own_feeds, tap);
      });
    }
  }

  void start_draining(Instant now) {
    is_stopping_ = true;
    set_config(now, config_);
  }

  bool is_drained() const { return config_->find_node(name_)->is_draining && loads.get_stream_rate() == DataRate{}; }

  LoadBoard loads;
  std::vector<std::unique_ptr<WorkerNode>> nodes;
  std::optional<RelayCore> core;

 private:
  // A node that the configuration no longer lists keeps its old entry, and drains.
  std::shared_ptr<const NetworkConfig> make_draining_config(NetworkConfig config) const {
    if (config.find_node(name_) == nullptr) config.nodes.push_back(*config_->find_node(name_));
    for (NodeConfig& node : config.nodes) node.is_draining |= node.name == name_;
    return std::make_shared<const NetworkConfig>(std::move(config));
  }

  void wake_worker(size_t index) {
    executor_->post(index, [](Instant /*now*/) {});
  }

  void send_update(size_t shard_index, size_t worker_index, std::shared_ptr<const FeedUpdate> update) {
    const Duration delay = update->parameters.delay;
    if (nodes[worker_index]->updates.push(nodes[shard_index]->time, delay, std::move(update)))
      wake_worker(worker_index);
  }

  void forward_link_state(const LinkState& state) {
    for (size_t index = 1; index < shard_map_.get_shard_count(); ++index) {
      executor_->post(index, [&input = nodes[index]->input, state](Instant now) {
        if (input) input->apply_link_state(now, state);
      });
    }
  }

  // Runs `task`, which worker 0 has made, on worker `index`.
  template <class Task>
  void run_from_core(Instant now, size_t index, Task task) {
    if (index == 0) return task(now);
    executor_->post(index, std::move(task));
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
    RelayWorker& worker = nodes[get_worker_index(peer)]->worker;
    run_from_core(nodes.front()->time, get_worker_index(peer),
                  [&worker, task = std::move(task)](Instant now) { task(now, worker); });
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
  std::optional<double> find_payload_bytes(const std::string& name) const override {
    if (shard_map_.find_shard(name).value_or(0) != 0) return board_.find_payload_bytes(name);
    const Feed* feed = tables_.front()->find_feed(name);
    return feed != nullptr ? measure_payload_bytes(*feed) : std::nullopt;
  }
  void inspect_feed(Instant now, const std::string& name, std::function<void(Instant, const Feed*)> inspect,
                    std::function<void()> on_done) override {
    const size_t index = shard_map_.find_shard(name).value_or(0);
    run_from_core(now, index,
                  [this, index, name, inspect = std::move(inspect), on_done = std::move(on_done)](Instant time) {
                    inspect(time, tables_[index]->find_feed(name));
                    if (index == 0) return on_done();
                    executor_->post(0, [on_done](Instant /*now*/) { on_done(); });
                  });
  }

  std::string name_;
  Role role_;
  Executor* executor_;
  std::shared_ptr<const NetworkConfig> config_;
  std::vector<DialAddresses> dial_addresses_;
  ShardMap shard_map_;
  ShardBoard board_;
  std::vector<std::unique_ptr<FeedTable>> tables_;  // By worker.
  std::vector<std::string> tapped_feeds_;
  bool is_stopping_ = false;
  std::atomic<bool> has_gateway_shortage_ = false;
  std::atomic<size_t> pending_message_count_ = 0;
};

Relay::Relay(const std::vector<Environment>& environments, std::shared_ptr<const NetworkConfig> config,
             Executor* executor, std::vector<DialAddresses> dial_addresses)
    : state_(std::make_unique<State>(environments, std::move(config), executor, std::move(dial_addresses))) {}
Relay::~Relay() = default;

Node& Relay::get_worker(size_t worker_index) { return *state_->nodes.at(worker_index); }

NodeStatus Relay::get_status(Instant now, size_t worker_index) const {
  NodeStatus status;
  if (const auto& input = state_->nodes.at(worker_index)->input) input->append_status(now, status);
  if (worker_index == 0) state_->core->append_status(now, status);
  state_->nodes.at(worker_index)->worker.append_status(status);
  return status;
}

void Relay::set_utilization(size_t worker_index, double busy_fraction) {
  state_->nodes.at(worker_index)->worker.set_utilization(busy_fraction);
}

void Relay::set_host_utilization(double busy_fraction, bool is_competing) {
  state_->loads.set_host_utilization(busy_fraction, is_competing);
}

bool Relay::is_pacing(size_t worker_index) const { return state_->nodes.at(worker_index)->worker.is_pacing(); }

Instant Relay::get_tick_time(size_t worker_index, Instant time) const {
  return state_->nodes.at(worker_index)->worker.get_tick_time(time);
}

void Relay::set_config(Instant now, std::shared_ptr<const NetworkConfig> config) {
  state_->set_config(now, std::move(config));
}
void Relay::set_tap(Instant now, const std::vector<std::string>& feeds, FeedTap* tap) {
  state_->set_tap(now, feeds, tap);
}
void Relay::start_draining(Instant now) { state_->start_draining(now); }
bool Relay::is_drained() const { return state_->is_drained(); }
void Relay::set_telemetry_handler(TelemetryHandler handler) { state_->core->set_telemetry_handler(std::move(handler)); }
void Relay::send_telemetry(const std::string& peer, Bytes message) { state_->core->send_telemetry(peer, message); }
void Relay::set_enrollment_handler(EnrollmentHandler handler) {
  state_->core->set_enrollment_handler(std::move(handler));
}
void Relay::set_catalog_handler(EnrollmentHandler handler) { state_->core->set_catalog_handler(std::move(handler)); }
void Relay::send_to_client(PeerId peer, Bytes message) { state_->core->send_to_client(peer, message); }

}  // namespace feedrelay
