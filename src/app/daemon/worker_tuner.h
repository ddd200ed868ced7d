// Tells a relay how busy one of its workers is, and adapts that worker's wake-ups to its load.
#pragma once

#include "app/daemon/batching_policy.h"
#include "operations/monitoring/node_monitor.h"
#include "platform/cpu_quota.h"
#include "platform/host_load.h"
#include "roles/relay/relay.h"

namespace feedrelay {

// Used on the thread of its worker.
class WorkerTuner {
 public:
  WorkerTuner(Relay& relay, size_t worker_index, EventLoop& loop, UdpNetwork& network, const NodeConfig& node)
      : relay_(relay),
        loop_(loop),
        network_(network),
        worker_{.role = node.role,
                .worker_index = worker_index,
                .receive_buffer_bytes = network.get_sockets().front().read_receive_buffer_bytes(),
                .serves_srt = node.srt_address.has_value()} {}

  void set_config(const NetworkConfig& config);
  // `sample` is of this worker alone.
  void apply_sample(const NodeSample& sample);

 private:
  void update_batching_interval();

  Relay& relay_;
  EventLoop& loop_;
  UdpNetwork& network_;
  WorkerConditions worker_;
  Instant sample_time_ = kLongAgo;
  uint64_t received_count_ = 0;  // At sample_time_.
  HostLoadMeter host_load_;
  SlackMonitor slack_;
  std::optional<CpuQuota> quota_ = CpuQuota::find();
};

}  // namespace feedrelay
