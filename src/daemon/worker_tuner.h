// Tells a relay how busy one of its workers and the host are, and adapts that worker's wake-ups to its load.
#pragma once

#include "daemon/batching_policy.h"
#include "monitoring/node_monitor.h"
#include "node/relay.h"
#include "runtime/host_load.h"

namespace feedrelay {

// Used on the thread of its worker.
class WorkerTuner {
 public:
  WorkerTuner(Relay& relay, size_t worker_index, EventLoop& loop, Role role)
      : relay_(relay), loop_(loop), worker_{role, worker_index} {}

  void set_delay(Duration delay);
  // `sample` is of this worker alone.
  void apply_sample(const NodeSample& sample);

 private:
  void update_batching_interval();

  Relay& relay_;
  EventLoop& loop_;
  WorkerConditions worker_;
  Instant sample_time_ = kLongAgo;
  UdpCounters udp_counters_;  // At sample_time_.
  Instant drop_time_ = kLongAgo;
  HostLoadMeter host_load_;
  Instant host_sample_time_ = kLongAgo;
  Instant contention_time_ = kLongAgo;
};

}  // namespace feedrelay
