// Tells a relay how busy one of its workers and the host are, and adapts that worker's wake-ups to its load.
#pragma once

#include "monitoring/node_monitor.h"
#include "node/relay.h"
#include "runtime/host_load.h"

namespace feedrelay {

// Used on the thread of its worker.
class WorkerTuner {
 public:
  WorkerTuner(Relay& relay, size_t worker_index, EventLoop& loop, Role role)
      : relay_(relay), worker_index_(worker_index), loop_(loop), role_(role) {}

  void set_delay(Duration delay);
  // `sample` is of this worker alone.
  void apply_sample(const NodeSample& sample);

 private:
  Duration get_shortest_interval() const;
  Duration choose_batching_interval() const;
  void update_batching_interval();

  Relay& relay_;
  size_t worker_index_;
  EventLoop& loop_;
  Role role_;
  Duration delay_{};
  Instant sample_time_ = kLongAgo;
  uint64_t received_count_ = 0;
  double received_per_second_ = 0;
  uint64_t drop_count_ = 0;
  Instant drop_time_ = kLongAgo;
  HostLoadMeter host_load_;
  Instant host_sample_time_ = kLongAgo;
  Instant contention_end_ = kLongAgo;
};

}  // namespace feedrelay
