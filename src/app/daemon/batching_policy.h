// How often a busy worker of a relay wakes up. journal/slow-host.md, journal/relay-speed.md and
// journal/shared-host-edges.md have the measurements.
#pragma once

#include "core/config/network_config.h"
#include "platform/udp_socket.h"
#include "roles/protocol/status.h"

namespace feedrelay {

struct WorkerConditions {
  Role role{};
  size_t worker_index = 0;
  Duration delay{};
  double received_per_second = 0;                           // Datagrams.
  size_t receive_buffer_bytes = kDefaultSocketBufferBytes;  // Of each of its sockets.
  bool serves_srt = false;
  bool competes_for_cores = false;  // As HostLoadMeter::is_competing.
  bool has_spare_slack = false;     // As SlackMonitor::add_sample.
};

// Decides whether a worker may trade some of its feeds' slack for fewer wake-ups. Its answers then come late, so under
// heavy loss each repair round takes longer and succeeds less often.
class SlackMonitor {
 public:
  // True if for one `delay` the worker has had CPU time to spare, no feed has lagged, and its peers have needed few
  // repairs.
  bool add_sample(Instant now, Duration delay, const NodeStatus& status, double busy_fraction);

 private:
  SendCounters sent_;  // At the previous sample.
  Instant spare_since_ = kNever;
};

// The arguments of EventLoop::set_batching_interval.
struct BatchingPolicy {
  Duration interval{};
  Duration timer_slack{};
  Duration pacing_timer_slack{};  // While a link waits for the rate of its path or of the uplink.
  bool has_exact_ticks = false;   // The slack ends at the next tick of an edge.
};

BatchingPolicy choose_batching_policy(const WorkerConditions& worker);

}  // namespace feedrelay
