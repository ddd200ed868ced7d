#include "lab/simulate/relay_process.h"

#include "lab/simulate/record_host.h"
#include "platform/sampler.h"

namespace feedrelay::lab {
namespace {

constexpr Duration kDrainTimeout = 5s;
constexpr Duration kDrainCheckInterval = 50ms;

}  // namespace

RelayProcess::RelayProcess(World& world, size_t node_index)
    : Process(*world.node_machines[node_index]),
      world_(world),
      node_index_(node_index),
      sockets_(std::max<size_t>(1, world.config->nodes[node_index].worker_count)) {}

void RelayProcess::start() {
  kill_relay();
  std::vector<Environment> environments;
  std::vector<DialAddresses> dial_addresses;
  for (Socket*& socket : sockets_) {
    socket = &machine_.open_socket(kRelayPort);
    if (!environments.empty()) {
      const uint16_t port = socket->open_dial_port();
      DialAddresses& addresses = dial_addresses.emplace_back();
      for (const SocketAddress& address : world_.config->nodes[node_index_].get_listen_addresses())
        addresses[address] = {address.ip, port};
    }
    environments.push_back(world_.make_environment(machine_, *socket, world_.plan.make_node_identity(node_index_)));
  }
  relay_ =
      std::make_unique<Relay>(environments, world_.config, static_cast<Executor*>(this), std::move(dial_addresses));
  for (size_t index = 0; index < sockets_.size(); ++index) sockets_[index]->attach_node(relay_->get_worker(index));
  if (!world_.record_hosts.empty()) world_.record_hosts[node_index_]->start(*relay_, sockets_, environments[0]);
  host_load_ = {};
  host_load_.set_peer_count(
      static_cast<size_t>(std::ranges::count(world_.plan.nodes, Role::kEdge, &PlannedNode::role)));
  schedule_utilization_report(sockets_[0]);
}

void RelayProcess::stop(const Event& event) {
  if (event.action != Action::kDrain || !relay_) return kill_relay();
  post(0, [this](Instant now) { relay_->start_draining(now); });
  exit_when_drained(sockets_[0], machine_.get_now() + kDrainTimeout);
}

NodeStatus RelayProcess::get_status() {
  if (!relay_) return {};
  NodeStatus status = relay_->get_status(machine_.enter(), 0);
  for (size_t index = 1; index < sockets_.size(); ++index) {
    const NodeStatus part = relay_->get_status(machine_.enter(), index);
    status.feeds.insert(status.feeds.end(), part.feeds.begin(), part.feeds.end());
  }
  return status;
}

void RelayProcess::post(size_t worker_index, Task task) { sockets_[worker_index]->post_task(std::move(task)); }

void RelayProcess::kill_relay() {
  if (!world_.record_hosts.empty()) world_.record_hosts[node_index_]->stop();
  relay_.reset();
  machine_.close_sockets();
}

// Every start opens new sockets, so the first one identifies the instance.
void RelayProcess::schedule_utilization_report(const Socket* instance) {
  machine_.get_shard().get_time().schedule_task(machine_.get_now() + kSampleInterval, [=, this] {
    if (!relay_ || sockets_[0] != instance) return;
    for (size_t index = 0; index < sockets_.size() && !machine_.is_paused(); ++index) {
      relay_->set_utilization(index, sockets_[index]->get_cpu().measure_busy_fraction(machine_.get_now()));
    }
    CorePool* cores = world_.processors.get_shared_cores();
    if (cores != nullptr && !machine_.is_paused() && world_.plan.nodes[node_index_].role == Role::kEdge)
      report_host_utilization(*cores);
    schedule_utilization_report(instance);
  });
}

// As WorkerTuner does. A tick is a nanosecond of one core.
void RelayProcess::report_host_utilization(CorePool& cores) {
  const Duration now = machine_.get_now();
  const ThreadTimes times{machine_.enter(), sockets_[0]->get_cpu().get_cpu_time(), read_run_queue_time()};
  const double host_load = host_load_.measure_load(times, [&] {
    const Duration total_time = scale_duration(now + kWarmUp, cores.get_core_count());
    const Duration idle_time = std::max(Duration{}, total_time - cores.read_busy_time(now));
    return CpuTicks{static_cast<uint64_t>(idle_time.count()), static_cast<uint64_t>(total_time.count())};
  });
  relay_->set_host_utilization(host_load, host_load_.is_competing());
}

void RelayProcess::exit_when_drained(const Socket* instance, Duration timeout_time) {
  machine_.get_shard().get_time().schedule_task(machine_.get_now() + kDrainCheckInterval, [=, this] {
    if (!relay_ || sockets_[0] != instance) return;
    if (relay_->is_drained() || machine_.get_now() >= timeout_time) return kill_relay();
    exit_when_drained(instance, timeout_time);
  });
}

}  // namespace feedrelay::lab
