#include "lab/simulate/cluster.h"

#include <algorithm>

namespace feedrelay::lab {
namespace {

// After one shard per region, for its venues, gateways and archives.
constexpr size_t kEdgeShardCount = 30;
constexpr size_t kSubscriberShardCount = 30;

bool is_sharded(const Plan& plan, const SimulationOptions& options) {
  // Senders in different shards would share the rate queue of an access link, or that of a host's input.
  const auto limits_input_rate = [](const PlannedEvent& event) {
    return (event.targets_subscriptions() && get_min_mbps(event.link) < kUnlimitedRate.to_mbps()) ||
           event.host_rate_mbps;
  };
  if (plan.scenario.topology.shared_cores) return false;
  if (get_min_mbps(plan.scenario.access_links) < kUnlimitedRate.to_mbps() ||
      std::any_of(plan.events.begin(), plan.events.end(), limits_input_rate))
    return false;
  double bytes = 0;
  for (const PlannedSubscription& subscription : plan.subscriptions) {
    bytes += plan.feeds[subscription.feed].bitrate.get_bytes(plan.scenario.duration - subscription.request_time);
  }
  // Each subscription also costs its handshakes and its control messages.
  return bytes / plan.scenario.feeds.payload_bytes.maximum + 1e4 * static_cast<double>(plan.subscriptions.size()) >=
         options.min_sharded_deliveries;
}

std::deque<Shard> make_shards(ShardContext& context, Duration start_time, const SimulationOptions& options) {
  const size_t count = is_sharded(context.plan, options)
                           ? context.plan.scenario.topology.regions + kEdgeShardCount + kSubscriberShardCount
                           : 1;
  std::deque<Shard> shards;
  for (size_t index = 0; index < count; ++index) shards.emplace_back(context, index, start_time);
  return shards;
}

}  // namespace

SimulatedCluster::SimulatedCluster(const Plan& plan, const PublicationRecord& record, Duration start_time,
                                   const SimulationOptions& options)
    : context_{plan, record},
      control_(start_time),
      shards_(make_shards(context_, start_time, options)),
      loop_(options.thread_count, shards_.size(), [this](size_t index) { shards_[index].run_until(window_end_); }) {}

Machine& SimulatedCluster::add_machine(Host host, std::string name, ClockError clock) {
  Machine& machine = context_.machines.emplace_back(shards_[choose_shard(host)], context_.machines.size(), host,
                                                    std::move(name), clock);
  if (host.kind == Host::Kind::kSubscriber) {
    const size_t site = context_.plan.subscriptions[host.index].site;
    machine.share_addresses(*site_machines_.try_emplace(site, &machine).first->second);
  }
  return machine;
}

// A path's rate queue is used only by the senders in one region, so it stays within that region's shard.
size_t SimulatedCluster::choose_shard(Host host) const {
  const Plan& plan = context_.plan;
  const size_t region_count = plan.scenario.topology.regions;
  if (shards_.size() == 1) return 0;
  if (host.kind == Host::Kind::kSubscriber)
    return region_count + kEdgeShardCount + plan.subscriptions[host.index].site % kSubscriberShardCount;
  if (host.kind == Host::Kind::kNode && plan.nodes[host.index].role == Role::kEdge)
    return region_count + host.index % kEdgeShardCount;
  return get_region(plan, host);
}

void SimulatedCluster::run_until(Duration time) {
  do {
    window_end_ = std::min(time, control_.get_next_time());
    if (shards_.size() > 1) window_end_ = std::min(window_end_, get_now() + kShardLatency);
    for (Shard& shard : shards_) shard.forward_outbox();
    loop_.run_iterations();
    control_.run_until(window_end_);
  } while (get_now() < time);
}

void SimulatedCluster::add_subscription_fault(const PlannedEvent& event, size_t subscription_index) {
  for (Shard& shard : shards_) shard.get_links().add_subscription_fault(event, subscription_index);
}

CheckTotals SimulatedCluster::merge_totals() {
  CheckTotals totals;
  for (Shard& shard : shards_) totals.merge(shard.get_checker().get_totals());
  return totals;
}

uint64_t SimulatedCluster::get_trace_digest() const {
  uint64_t digest = 0;
  for (const Shard& shard : shards_) digest = mix_bits(digest + shard.get_trace_digest());
  return digest;
}

}  // namespace feedrelay::lab
