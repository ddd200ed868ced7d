// How often a busy worker of a relay wakes up. journal/slow-host.md has the measurements.
#pragma once

#include "core/config/network_config.h"
#include "platform/udp_socket.h"

namespace feedrelay {

struct WorkerConditions {
  Role role{};
  size_t worker_index = 0;
  Duration delay{};
  double received_per_second = 0;                           // Datagrams.
  size_t receive_buffer_bytes = kDefaultSocketBufferBytes;  // Of each of its sockets.
  bool waits_for_cores = false;
};

// The arguments of EventLoop::set_batching_interval.
struct BatchingPolicy {
  Duration interval{};
  Duration timer_slack{};
  Duration pacing_timer_slack{};  // While a link waits for the rate of its path or of the uplink.
};

BatchingPolicy choose_batching_policy(const WorkerConditions& worker);

}  // namespace feedrelay
