// All machines of a simulation, divided into shards. The division depends only on the plan, so the number of threads
// has no effect on the result.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "lab/simulate/parallel_loop.h"
#include "lab/simulate/shard.h"

namespace feedrelay::lab {

struct SimulationOptions {
  size_t thread_count = 1;
  // Plans with fewer packet deliveries run as one shard, whose LAN is faster than kShardLatency.
  double min_sharded_deliveries = 3.5e7;
  // Nodes keep delivery records, whose messages change the timing of every seed. See check_billing.
  bool keeps_records = false;
};

class SimulatedCluster {
 public:
  // `plan` and `record` outlive the cluster.
  SimulatedCluster(const Plan& plan, const PublicationRecord& record, Duration start_time,
                   const SimulationOptions& options);

  // The machine lives as long as the cluster.
  Machine& add_machine(Host host, std::string name, ClockError clock = {});
  // `task` runs while no shard does, and so may use any machine. Only such tasks may call this class.
  void schedule_task(Duration time, std::function<void()> task) { control_.schedule_task(time, std::move(task)); }
  void run_until(Duration time);
  void add_subscription_fault(const PlannedEvent& event, size_t subscription_index);

  Duration get_now() const { return control_.get_now(); }
  DeadlineMonitor& get_deadline_monitor() { return context_.deadline_monitor; }
  const std::deque<Machine>& get_machines() const { return context_.machines; }
  TrafficMeter get_meter() { return context_.meter; }
  CheckTotals merge_totals();
  uint64_t get_trace_digest() const;

 private:
  size_t choose_shard(Host host) const;

  ShardContext context_;
  VirtualTime control_;
  std::deque<Shard> shards_;
  std::map<size_t, Machine*> site_machines_;  // The first one of each site.
  Duration window_end_{};
  ParallelLoop loop_;
};

}  // namespace feedrelay::lab
