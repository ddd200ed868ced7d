// The CPU time that simulated nodes use. journal/simulated-cpu.md has the calibration.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "connection/environment.h"
#include "lab/scenario/scenario.h"
#include "routing/network_config.h"
#include "wire/datagram.h"

namespace feedrelay::lab {

enum Operation : uint8_t {
  kWakeUp,
  kMediaReceived,  // Per datagram, as are the next two.
  kControlReceived,
  kMediaSent,
  kSendCall,
  kCertificateStep,
  kKeyExchangeStep,
  kRouteLink,
  kFeedReview,
  kOperationCount,
};

inline constexpr std::array<const char*, kOperationCount> kOperationNames = {
    "wake_ups",          "media_received",     "control_received", "media_sent",  "send_calls",
    "certificate_steps", "key_exchange_steps", "route_links",      "feed_reviews"};

using OperationCounts = std::array<uint64_t, kOperationCount>;

// What the workers of one node share, across its restarts: the costs, the totals and the limit of throttle_cpu.
class NodeCpu {
 public:
  NodeCpu(Role role, double media_cost_factor);

  // In cores. The quota of each kThrottlePeriod that remains unused is lost. Work that is unfinished at `end`
  // continues at full speed.
  void set_limit(std::optional<double> cores, Duration end = kForever);
  // Accounts for work that starts at `start`, and returns when it is complete.
  Duration run_operations(Duration start, Operation operation, size_t count);

  Duration get_cpu_time() const { return cpu_time_; }
  const OperationCounts& get_counts() const { return counts_; }

 private:
  std::array<double, kOperationCount> costs_ns_;
  OperationCounts counts_{};
  Duration cpu_time_{};
  std::optional<double> limit_cores_;
  Duration limit_end_ = kForever;
  Duration quota_used_until_ = -kForever;  // The work so far has used the quota that accrues until this time.
};

// One thread of a node, with a core of its own. Protocol code runs in no virtual time, so a worker pays for each call
// afterwards, by taking no further one until it would have finished.
class WorkerCpu {
 public:
  // `node` outlives the worker. If it is null, work takes no time.
  WorkerCpu(NodeCpu* node, Duration now) : node_(node), measurement_start_(now) {}

  void charge_wake_up(Duration now);
  void charge_receive(Duration now, std::span<const Datagram> datagrams);
  void charge_send(Duration now, std::span<const Datagram> datagrams);
  void charge_computation(Duration now, Computation computation, size_t count);
  // When the worker can take its next call, and when what it has sent so far has left.
  Duration get_ready_time() const { return busy_until_ - kTimeResolution; }
  // The share of the time since the previous call in which the worker ran, or was throttled in the middle of its work.
  double measure_busy_fraction(Duration now);

 private:
  // A shorter backlog delays nothing, which saves the simulator an event per call. A real worker batches for as long.
  static constexpr Duration kTimeResolution = 4ms;

  void charge(Duration now, Operation operation, size_t count);

  NodeCpu* node_;
  Duration busy_until_ = -kForever;
  Duration wake_up_time_ = -kForever;
  Duration measurement_start_;
  Duration busy_time_{};  // From `measurement_start_` to `busy_until_`.
};

}  // namespace feedrelay::lab
