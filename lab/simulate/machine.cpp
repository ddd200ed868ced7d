#include "lab/simulate/machine.h"

#include <algorithm>

#include "lab/scenario/reported_clock_error.h"
#include "lab/simulate/log_context.h"
#include "lab/simulate/shard.h"

namespace feedrelay::lab {
namespace {

// What a monotonic clock without error reads at time zero. It exceeds every clock offset.
constexpr Instant kUptime{400 * 24h};
constexpr uint16_t kFirstEphemeralPort = 32'768;
// As in HostedNode: a worker with a backlog is polled after this many datagrams.
constexpr size_t kDatagramsPerIteration = 2048;
// The least time between two turns of an event loop.
constexpr Duration kWakeLatency = 20us;
// A node that is overdue for this many turns, one second, would keep a real core busy.
constexpr size_t kMaxOverduePolls = 1s / kWakeLatency;
// Half of a link's default queue.
constexpr Duration kMaxShaperBacklog = 25ms;

}  // namespace

Socket::Socket(Machine& machine, uint16_t port, Socket* sibling)
    : machine_(machine),
      local_port_(port),
      public_port_(port),
      own_cpu_(machine.get_cpu(), machine.get_now()),
      cpu_(sibling != nullptr ? sibling->cpu_ : own_cpu_) {}

void Socket::attach_node(Node& node) {
  node_ = &node;
  wake_at(deadline_ = machine_.get_now());
}

void Socket::post_task(std::function<void(Instant now)> task) {
  tasks_.push_back(std::move(task));
  wake_at(machine_.get_now() + kWakeLatency);
}

uint16_t Socket::open_dial_port() { return dial_port_.emplace(machine_.allocate_port()); }

void Socket::poll_node() {
  const Instant now = machine_.enter();
  unpolled_datagram_count_ = 0;
  const Instant deadline = node_->poll(now);
  node_->check_invariants(now);
  overdue_poll_count_ = deadline <= now ? overdue_poll_count_ + 1 : 0;
  if (overdue_poll_count_ == kMaxOverduePolls) machine_.add_failure("busy_loop", "poll keeps returning past deadlines");
  deadline_ = std::max(machine_.to_true_time(deadline), machine_.get_now() + kWakeLatency);
  wake_at(deadline_);
}

void Socket::request_poll() {
  if (is_ready()) return poll_node();
  deadline_ = machine_.get_now();
  wait_for_cpu();
}

void Socket::send(const Route& route, std::span<const Datagram> datagrams) {
  cpu_.charge_send(machine_.get_now(), datagrams);
  if (machine_.host_.kind == Host::Kind::kNode)
    machine_.traffic_.record_sent(machine_.get_now(), route.remote, datagrams);
  if (machine_.shaper_rate_ < kUnlimitedRate) {
    size_t ip_bytes = 0;
    for (const Datagram& datagram : datagrams) ip_bytes += datagram.get_size() + kIpAndUdpHeaderBytes;
    machine_.shaper_drain_time_ = std::max(machine_.shaper_drain_time_, machine_.get_now()) +
                                  machine_.shaper_rate_.get_duration(static_cast<double>(ip_bytes));
  }
  machine_.shard_.send_datagrams(*this, route, datagrams);
}

bool Socket::is_send_blocked(const Route& /*route*/) const {
  return machine_.shaper_drain_time_ > machine_.get_now() + kMaxShaperBacklog;
}

void Socket::deliver_batch(SimulatedBatch& batch) {
  if (batch.route.local.port != dial_port_) batch.route.local.port = local_port_;
  if (!machine_.is_paused_ && backlog_.empty() && is_ready()) {
    cpu_.charge_wake_up(machine_.get_now());
    receive_wait_ = {};
    receive_batch(batch);
    poll_node();
  } else if (backlog_bytes_ < machine_.shard_.get_plan().scenario.topology.socket_buffer_bytes) {
    backlog_bytes_ += batch.get_size_bytes();
    batch.arrival_time = machine_.enter();
    backlog_.push_back(std::move(batch));
    if (!machine_.is_paused_) wait_for_cpu();
  } else {
    drop_count_ += batch.get_datagram_count();
    drop_time_ = machine_.enter();
  }
}

void Socket::receive_batch(const SimulatedBatch& batch) {
  thread_local std::vector<Datagram> datagrams;
  batch.list_datagrams(datagrams);
  if (unpolled_datagram_count_ == 0) unpolled_since_ = machine_.get_now();
  unpolled_datagram_count_ += datagrams.size();
  cpu_.charge_receive(machine_.get_now(), datagrams);
  if (machine_.host_.kind == Host::Kind::kNode)
    machine_.traffic_.record_received(machine_.get_now(), batch.route.remote, datagrams);
  node_->receive(machine_.enter(), batch.route, datagrams);
}

// One iteration of the event loop, or as much of it as the worker has the CPU time for.
void Socket::run_pending_work() {
  if (!is_ready()) return wait_for_cpu();
  cpu_.charge_wake_up(machine_.get_now());
  for (const auto& task : std::exchange(tasks_, {})) task(machine_.enter());
  while (!backlog_.empty() && unpolled_datagram_count_ < kDatagramsPerIteration) {
    backlog_bytes_ -= backlog_.front().get_size_bytes();
    receive_wait_ = machine_.enter() - backlog_.front().arrival_time;
    receive_batch(backlog_.front());
    backlog_.pop_front();
    if (!backlog_.empty() && !is_ready()) break;
  }
  if (backlog_.empty() || unpolled_datagram_count_ >= kDatagramsPerIteration ||
      machine_.get_now() - unpolled_since_ >= kMaxReceiveTime)
    poll_node();
  if (!backlog_.empty()) wait_for_cpu();
}

bool Socket::is_ready() const { return cpu_.get_ready_time(machine_.get_now()) <= machine_.get_now(); }

void Socket::wait_for_cpu() {
  // An idle worker whose cores are stolen becomes runnable.
  if (!is_ready()) cpu_.charge_wake_up(machine_.get_now());
  wake_at(cpu_.get_ready_time(machine_.get_now()));
}

// A deadline that moves later keeps its earlier event, which then schedules the next.
void Socket::wake_at(Duration time) {
  time = std::max(time, machine_.get_now());
  if (time >= wake_time_) return;
  wake_time_ = time;
  machine_.shard_.get_time().schedule(time, *this);
}

void Socket::on_time() {
  const Duration now = machine_.get_now();
  if (now < wake_time_) return;
  wake_time_ = kForever;
  if (node_ == nullptr || machine_.is_paused_) return;
  if (now >= deadline_ || !tasks_.empty() || !backlog_.empty()) {
    run_pending_work();
  } else {
    wake_at(deadline_);
  }
}

Machine::Machine(Shard& shard, size_t index, Host host, std::string name, ClockError clock)
    : shard_(shard),
      index_(index),
      host_(host),
      name_(std::move(name)),
      clock_(clock),
      next_port_(kFirstEphemeralPort) {}

SocketAddress Machine::get_address(size_t path_index, uint16_t port) const {
  return Shard::make_address({address_owner_->index_, path_index}, port);
}

Duration Machine::get_now() const { return shard_.get_now(); }

Instant Machine::enter() {
  log_context = {get_now(), name_, &shard_.get_plan().scenario};
  return last_reading_ = std::max(last_reading_, kUptime + clock_.to_local(get_now()));
}

Duration Machine::to_true_time(Instant instant) const {
  if (instant >= kNever) return kForever;
  return clock_.to_true(std::max(instant, last_reading_) - kUptime);
}

void Machine::add_failure(const std::string& kind, std::string_view message) const {
  shard_.get_checker().get_totals().failures.add_failure(kind, get_now(), fmt::format("{}: {}", name_, message));
}

uint64_t Machine::count_socket_drops() const {
  uint64_t count = 0;
  for (const auto& socket : sockets_) count += socket->drop_count_;
  return count;
}

Socket& Machine::open_socket(uint16_t port, Socket* sibling) {
  sockets_.push_back(std::make_unique<Socket>(*this, port != 0 ? port : allocate_port(), sibling));
  open_sockets_.push_back(sockets_.back().get());
  return *sockets_.back();
}

Environment Machine::make_environment(Socket& socket, const Credentials& credentials) {
  const Instant now = enter();
  return {.network = &socket,
          .credentials = credentials,
          .seed = shard_.draw_seed(),
          .start_time = now,
          .start_wall_time = kScenarioWallTime + (now - kUptime) + wall_step_,
          .on_computation = [this, &socket](
                                Computation computation,
                                size_t count) { socket.cpu_.charge_computation(get_now(), computation, count); },
          .read_host_clock =
              [this] {
                return HostClock{kScenarioWallTime.time_since_epoch() - kUptime.time_since_epoch() + wall_step_,
                                 wall_step_ == 0s ? get_reported_error(clock_) : kUnsynchronizedClockError};
              }};
}

void Machine::close_sockets() {
  for (Socket* socket : std::exchange(open_sockets_, {})) {
    socket->node_ = nullptr;
    socket->tasks_.clear();
    socket->backlog_.clear();
  }
  is_paused_ = false;
}

void Machine::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  if (is_paused) return;
  for (Socket* socket : open_sockets_) socket->run_pending_work();
}

void Machine::rebind_ports() {
  for (Socket* socket : open_sockets_) socket->public_port_ = allocate_port();
}

uint16_t Machine::allocate_port() {
  if (address_owner_ != this) address_owner_->lent_ports_[address_owner_->next_port_] = this;
  return address_owner_->next_port_++;
}

Machine& Machine::find_port_user(uint16_t port) {
  const auto entry = lent_ports_.find(port);
  return entry != lent_ports_.end() ? *entry->second : *this;
}

Socket* Machine::find_socket(uint16_t port, uint8_t worker_byte) {
  // The sockets of a group were opened one after another.
  const auto has_port = [&](const Socket* socket) {
    return socket->public_port_ == port || socket->dial_port_ == port;
  };
  const auto first = std::find_if(open_sockets_.begin(), open_sockets_.end(), has_port);
  const auto count = std::find_if_not(first, open_sockets_.end(), has_port) - first;
  return count == 0 ? nullptr : first[count == 1 ? 0 : select_worker(worker_byte, count)];
}

}  // namespace feedrelay::lab
