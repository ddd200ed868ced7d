#include "lab/load/thread_assignment.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

namespace feedrelay::lab {
namespace {

// The timers and status messages of a subscription cost about as much as this much media.
constexpr DataRate kFixedCost = DataRate::from_mbps(15);
// A further output of a stream costs one check per release.
constexpr DataRate kOutputCost = DataRate::from_mbps(1);
// A group's share of hashing, decrypting and verifying its feed, in subscriptions.
constexpr double kGroupCost = 1.5;

}  // namespace

// The subscriptions of one feed in one region form a group. The groups are laid out on a line by feed, each with a
// length proportional to its load, and each thread takes an equal part. A thread then parses and verifies few feeds,
// and reads them from the memory of few edges.
std::vector<size_t> assign_threads(const Plan& plan, size_t thread_count) {
  const size_t region_count = plan.scenario.topology.regions;
  const auto get_group = [&](const PlannedSubscription& subscription) {
    return subscription.feed * region_count + subscription.region;
  };
  std::vector<double> group_loads(plan.feeds.size() * region_count);
  for (size_t index = 0; index < plan.subscriptions.size(); ++index) {
    const PlannedSubscription& subscription = plan.subscriptions[index];
    const DataRate bitrate = plan.feeds[subscription.feed].bitrate;
    double& load = group_loads[get_group(subscription)];
    const DataRate cost = plan.has_own_stream(index) ? bitrate + kFixedCost : kOutputCost;
    load = std::max(load, kGroupCost * bitrate.to_mbps()) + cost.to_mbps();
  }
  std::vector<double> group_offsets(group_loads.size());
  std::exclusive_scan(group_loads.begin(), group_loads.end(), group_offsets.begin(), 0.0);
  const double total_load = std::accumulate(group_loads.begin(), group_loads.end(), 0.0);

  std::vector<size_t> seen_counts(group_loads.size());
  std::vector<size_t> thread_indexes;
  for (const PlannedSubscription& subscription : plan.subscriptions) {
    if (!plan.has_own_stream(thread_indexes.size())) {
      thread_indexes.push_back(thread_indexes[subscription.stream]);
      continue;
    }
    const size_t group = get_group(subscription);
    // Multiples of the golden ratio cover a group's interval evenly, however few of its subscriptions have started.
    const double fraction = std::fmod(static_cast<double>(seen_counts[group]++) * std::numbers::phi, 1.0);
    const double position = (group_offsets[group] + fraction * group_loads[group]) / total_load;
    const auto thread_index = static_cast<size_t>(position * static_cast<double>(thread_count));
    thread_indexes.push_back(std::min(thread_index, thread_count - 1));
  }
  return thread_indexes;
}

size_t count_max_thread_subscriptions(const Plan& plan, size_t thread_count) {
  std::vector<size_t> counts(thread_count);
  for (const size_t thread_index : assign_threads(plan, thread_count)) ++counts[thread_index];
  return *std::max_element(counts.begin(), counts.end());
}

}  // namespace feedrelay::lab
