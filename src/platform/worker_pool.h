// The threads of a relay, each with an event loop and its own socket on every listen address.
// Every worker after the first also has a port of its own, to which the kernel steers the media of its input shard.
#pragma once

#include <map>
#include <memory>
#include <thread>
#include <vector>

#include "core/base/executor.h"
#include "core/config/network_config.h"
#include "platform/event_loop.h"
#include "platform/udp_network.h"

namespace feedrelay {

// The worker count for a node whose configuration names none. Its feeds need `shard_count` input shards.
size_t choose_worker_count(Role role, size_t core_count, size_t shard_count = 1);
// The cores that this process may run on, or its CPU quota, rounded up, if that is less.
size_t count_available_cores();

// A worker's loop and network may be used from any one thread before start and after stop, and only from the worker's
// own thread in between.
class WorkerPool final : public Executor {
 public:
  static Result<std::unique_ptr<WorkerPool>> open(const std::vector<SocketAddress>& addresses, size_t worker_count);
  ~WorkerPool() override;

  size_t get_size() const { return workers_.size(); }
  EventLoop& get_loop(size_t worker_index);
  UdpNetwork& get_network(size_t worker_index);
  // For each worker after the first: its own socket for each listen address.
  const std::vector<std::map<SocketAddress, SocketAddress>>& get_dial_addresses() const { return dial_addresses_; }

  // Runs nodes[i] on worker i until stop.
  void start(const std::vector<Node*>& nodes);
  // Joins the threads.
  void stop();

  // Callable from any thread.
  void post(size_t worker_index, Task task) override;

 private:
  class Worker;
  WorkerPool();

  std::vector<std::unique_ptr<Worker>> workers_;
  std::vector<std::thread> threads_;
  std::vector<uint16_t> listen_ports_;
  std::vector<std::map<SocketAddress, SocketAddress>> dial_addresses_;
};

}  // namespace feedrelay
