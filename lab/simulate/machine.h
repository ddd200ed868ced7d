// A simulated host with its own clocks, and the sockets on which its nodes run.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "lab/link/link_table.h"
#include "lab/simulate/cpu_model.h"
#include "lab/simulate/node_traffic.h"
#include "lab/simulate/simulated_batch.h"
#include "lab/simulate/virtual_time.h"
#include "transport/connection/environment.h"

namespace feedrelay::lab {

// The wall clock's true reading at time zero: 2027-01-15.
inline constexpr WallTime kScenarioWallTime{1'800'000'000s};

class Machine;
class Shard;

// One UDP socket, bound on all of its machine's addresses, and the event loop of the node behind it.
class Socket final : public Network, private VirtualTime::Handler {
 public:
  // If `sibling` is not null, both sockets are served by one thread.
  Socket(Machine& machine, uint16_t port, Socket* sibling);

  // `node` is polled at once. It must stay valid until the machine closes its sockets.
  void attach_node(Node& node);
  // Runs `task` on the node's loop soon, or when a pause ends, and then polls the node.
  void post_task(std::function<void(Instant now)> task);
  // Call it after any direct call on the node.
  void poll_node();
  // The same, but if the worker has no CPU time now, it polls when it has.
  void request_poll();
  WorkerCpu& get_cpu() { return cpu_; }
  // Binds a second port, which belongs to no group. Routes with it as their local port use it.
  uint16_t open_dial_port();

  void send(const Route& route, std::span<const Datagram> datagrams) override;
  bool is_send_blocked(const Route& route) const override;
  bool has_zero_copy() const override { return true; }
  bool has_unread_input() const override { return !backlog_.empty(); }
  Instant get_input_time() const override { return backlog_.empty() ? kNever : backlog_.front().arrival_time; }
  Duration get_receive_wait() const override { return receive_wait_; }
  Instant get_drop_time() const override { return drop_time_; }

 private:
  friend class Machine;
  friend class Shard;

  void deliver_batch(SimulatedBatch& batch);
  void receive_batch(const SimulatedBatch& batch);
  void run_pending_work();
  bool is_ready() const;
  void wait_for_cpu();
  void wake_at(Duration time);
  void on_time() override;

  Machine& machine_;
  Node* node_ = nullptr;
  uint16_t local_port_;
  uint16_t public_port_;  // Differs from `local_port_` behind NAT.
  std::optional<uint16_t> dial_port_;
  Duration deadline_ = kForever;
  Duration wake_time_ = kForever;  // The earliest event that is scheduled for this socket.
  size_t overdue_poll_count_ = 0;
  std::vector<std::function<void(Instant)>> tasks_;
  std::deque<SimulatedBatch> backlog_;  // The socket's buffer: received while the worker was paused or busy.
  size_t backlog_bytes_ = 0;
  uint64_t drop_count_ = 0;
  Instant drop_time_ = kLongAgo;
  Duration receive_wait_{};
  size_t unpolled_datagram_count_ = 0;  // Taken from `backlog_` since the last poll.
  Duration unpolled_since_{};
  WorkerCpu own_cpu_;
  WorkerCpu& cpu_;
};

class Machine {
 public:
  Machine(Shard& shard, size_t index, Host host, std::string name, ClockError clock);

  const std::string& get_name() const { return name_; }
  Shard& get_shard() const { return shard_; }
  Host get_host() const { return host_; }
  // True time.
  Duration get_now() const;
  bool is_paused() const { return is_paused_; }
  // Null if its work takes no time.
  ProcessCpu* get_cpu() { return cpu_; }
  // Applies to the sockets that are opened afterwards. `cpu` outlives their use.
  void set_cpu(ProcessCpu& cpu) { cpu_ = &cpu; }
  // The datagrams that all its sockets have dropped.
  uint64_t count_socket_drops() const;
  // Measured only for nodes.
  const NodeTrafficMeter& get_traffic() const { return traffic_; }
  // From now on it has the IP addresses of `owner`, as the feeds of one site do. It must have no socket yet.
  void share_addresses(Machine& owner) { address_owner_ = &owner; }
  SocketAddress get_address(size_t path_index, uint16_t port) const;
  // Reads the monotonic clock, and attributes the following log lines to this machine.
  Instant enter();
  void add_failure(const std::string& kind, std::string_view message) const;
  // Port 0 picks an unused one. Sockets on one port form a group, in which a datagram's worker byte selects.
  // The socket lives as long as the machine.
  Socket& open_socket(uint16_t port = 0, Socket* sibling = nullptr);
  Environment make_environment(Socket& socket, const Credentials& credentials);

  // The process ends: its nodes may be destroyed afterwards.
  void close_sockets();
  void set_paused(bool is_paused);
  void step_wall_clock(Duration offset) { wall_step_ += offset; }
  // The kernel refuses sends while a shaper with `rate` has a backlog of 25 ms. The links emulate its delay.
  void set_shaper_rate(DataRate rate) { shaper_rate_ = rate; }
  // A NAT drops its mappings and assigns new public ports.
  void rebind_ports();

 private:
  friend class Socket;
  friend class Shard;

  uint16_t allocate_port();
  // This machine, or one that shares its addresses.
  Machine& find_port_user(uint16_t port);
  Socket* find_socket(uint16_t port, uint8_t worker_byte);
  Duration to_true_time(Instant instant) const;

  Shard& shard_;
  size_t index_;
  Host host_;
  std::string name_;
  ClockError clock_;
  ProcessCpu* cpu_ = nullptr;
  NodeTrafficMeter traffic_;
  DataRate shaper_rate_ = kUnlimitedRate;
  Duration shaper_drain_time_ = -kForever;
  Duration wall_step_{};
  bool is_paused_ = false;
  Machine* address_owner_ = this;
  uint16_t next_port_;
  absl::flat_hash_map<uint16_t, Machine*> lent_ports_;
  Instant last_reading_ = kLongAgo;
  std::vector<Socket*> open_sockets_;
  std::vector<std::unique_ptr<Socket>> sockets_;
  absl::flat_hash_map<uint64_t, EmulatedRoute> routes_;  // By destination machine and path.
};

}  // namespace feedrelay::lab
