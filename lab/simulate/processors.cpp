#include "lab/simulate/processors.h"

#include <limits>

namespace feedrelay::lab {
namespace {

std::shared_ptr<CorePool> create_cores(std::optional<double> core_count) {
  return core_count ? std::make_shared<CorePool>(*core_count) : nullptr;
}

bool has_client_cpus(const Plan& plan) {
  const Topology& topology = plan.scenario.topology;
  return topology.has_preempted_edges || topology.client_cost_factor != 1 || topology.site_cores ||
         topology.venue_cores || std::ranges::any_of(plan.events, [](const PlannedEvent& event) {
           return event.limits_cpu() && event.nodes.empty();
         });
}

}  // namespace

Processors::Processors(const Plan& plan, SimulatedCluster& cluster)
    : plan_(plan),
      cluster_(cluster),
      has_client_cpus_(has_client_cpus(plan)),
      shared_cores_(create_cores(plan.scenario.topology.shared_cores)) {
  if (plan.scenario.topology.has_preempted_edges) schedule_priority_work(cluster.get_now());
}

void Processors::schedule_priority_work(Duration time) {
  constexpr Duration kInterval = 4ms;
  cluster_.schedule_task(time, [this, time, kInterval] {
    shared_cores_->run_priority_work(time, kInterval);
    schedule_priority_work(time + kInterval);
  });
}

ProcessCpu Processors::create_shared_host_cpu(Host host) {
  const bool is_node = host.kind == Host::Kind::kNode;
  if (is_node && plan_.nodes[host.index].role == Role::kEdge)
    return {get_shared_host_relay_costs(Role::kEdge), shared_cores_};
  ProcessCpu cpu(is_node ? get_shared_host_relay_costs(plan_.nodes[host.index].role) : get_load_generator_costs());
  if (host.kind != Host::Kind::kPublisher) cpu.set_preempted_cores(*shared_cores_);
  return cpu;
}

ProcessCpu& Processors::get_cpu(Host host) {
  host = get_process_host(plan_, host);
  const auto entry = cpus_.find(host);
  return entry != cpus_.end() ? entry->second : cpus_.emplace(host, create_cpu(host)).first->second;
}

ProcessCpu Processors::create_cpu(Host host) {
  const Topology& topology = plan_.scenario.topology;
  if (topology.has_preempted_edges) return create_shared_host_cpu(host);
  if (host.kind == Host::Kind::kNode)
    return {get_relay_costs(plan_.nodes[host.index].role, topology.media_cost_factor), shared_cores_};
  const OperationCosts costs = get_client_costs(topology.client_cost_factor);
  if (host.kind != Host::Kind::kPublisher) return {costs, create_cores(topology.site_cores)};
  const size_t feed_index = plan_.get_publisher_feed(host.index);
  std::shared_ptr<CorePool>& cores = venue_cores_[{plan_.feeds[feed_index].venue, host.index != feed_index}];
  if (!cores) cores = create_cores(topology.venue_cores);
  return {costs, cores};
}

void Processors::start_steal(Host host, const PlannedEvent& event) {
  ProcessCpu& cpu = get_cpu(host);
  if (cpu.get_cores() == nullptr) cpu.set_cores(create_cores(std::numeric_limits<double>::infinity()));
  if (!started_steals_.emplace(event.id, cpu.get_cores()).second) return;
  schedule_steal(*cpu.get_cores(), event, cluster_.get_now(), plan_.make_random("steal", started_steals_.size()));
}

// Each period has one burst, at a random offset.
void Processors::schedule_steal(CorePool& cores, const PlannedEvent& event, Duration period_start, Random random) {
  const Duration length = scale_duration(event.period, event.percent / 100);
  const Duration begin = period_start + scale_duration(event.period - length, random.draw_fraction());
  if (begin >= event.get_end_time()) return;
  cluster_.schedule_task(begin, [=, this, &cores, &event] {
    cores.steal_cores(begin, std::min(begin + length, event.get_end_time()));
    schedule_steal(cores, event, period_start + event.period, random);
  });
}

}  // namespace feedrelay::lab
