// Which simulated processes share CPU time, and the steal action.
#pragma once

#include <map>
#include <set>

#include "lab/simulate/cluster.h"
#include "lab/simulate/cpu_model.h"

namespace feedrelay::lab {

// Only tasks of the cluster may call it.
class Processors {
 public:
  // Both arguments outlive this object.
  Processors(const Plan& plan, SimulatedCluster& cluster);

  // Of a node, a publisher, or the site of a subscription.
  ProcessCpu& get_cpu(Host host);
  // Clients take CPU time only in a scenario that has a key or an event for it.
  bool has_cpu(Host host) const { return host.kind == Host::Kind::kNode || has_client_cpus_; }
  // Null without shared_cores.
  CorePool* get_shared_cores() const { return shared_cores_.get(); }
  // Applies the rest of a steal event to the cores of `host`, unless another member shares them.
  void start_steal(Host host, const PlannedEvent& event);

 private:
  ProcessCpu create_cpu(Host host);
  ProcessCpu create_shared_host_cpu(Host host);
  void schedule_priority_work(Duration time);
  void schedule_steal(CorePool& cores, const PlannedEvent& event, Duration period_start, Random random);

  const Plan& plan_;
  SimulatedCluster& cluster_;
  bool has_client_cpus_;
  std::shared_ptr<CorePool> shared_cores_;
  std::map<std::pair<size_t, bool>, std::shared_ptr<CorePool>> venue_cores_;  // Standbys have another host.
  std::map<Host, ProcessCpu> cpus_;
  std::set<std::pair<size_t, const CorePool*>> started_steals_;  // By event.
};

}  // namespace feedrelay::lab
