// A UDP proxy with NAT that passes traffic through emulated links. It never looks inside a datagram.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "core/base/error.h"
#include "lab/emulator/shared_links.h"

namespace feedrelay::lab {

// Forwards what a client sends to `listen_address` to `target_address`, from a port of that client's own, and forwards
// the replies back.
struct Forwarding {
  SocketAddress listen_address;  // Port 0 selects a free port.
  SocketAddress target_address;
  // The host that a new client stands for. Called on an emulator thread.
  std::function<Host(const SocketAddress& client)> identify_client;
  Host target;
  size_t path_index = 0;
  // Bulk traffic has threads of its own. Their CPU time is no part of the emulated network, so it must not delay live
  // traffic.
  bool is_bulk = false;
};

class Emulator {
 public:
  // `links` outlives the emulator.
  Emulator(SharedLinks& links, size_t thread_count, size_t bulk_thread_count = 0);
  ~Emulator();

  // Returns the bound listen address. Call it only before start.
  Result<SocketAddress> add_forwarding(Forwarding forwarding);
  // The threads first touch `heap_bytes` of memory, for the datagrams in flight.
  void start(size_t heap_bytes = 0);
  // Returns the CPU time of the threads, and fails if a client was dropped for lack of a socket.
  Result<Duration> stop();
  // After stop: the longest that any thread has delayed a datagram beyond its link's delay.
  Duration get_max_lag() const;

  // `event` outlives the emulator.
  void add_subscription_fault(const PlannedEvent& event, size_t subscription_index);
  // Gives the flows of `client` new source ports, as a NAT rebinding does.
  void change_ports(Host client);

 private:
  class Worker;
  std::vector<std::unique_ptr<Worker>> workers_;
  size_t live_worker_count_;  // The bulk workers follow them.
  size_t forwarding_count_ = 0;
};

}  // namespace feedrelay::lab
