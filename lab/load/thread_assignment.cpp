#include "lab/load/thread_assignment.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

namespace feedrelay::lab {
namespace {

// The timers and status messages of a subscription cost about as much as this much media.
constexpr DataRate kFixedCost = DataRate::from_mbps(15);
// Hashing, decrypting and verifying a feed cost about as much as this many of its subscriptions.
constexpr double kFeedCost = 4;

}  // namespace

// The feeds are laid out on a line, each with a length proportional to its load, and each thread takes an equal part.
// A thread then parses and verifies few feeds, and finds their packets in its cache.
std::vector<size_t> assign_threads(const Plan& plan, size_t thread_count) {
  std::vector<double> feed_loads(plan.feeds.size());
  for (const PlannedSubscription& subscription : plan.subscriptions) {
    const DataRate bitrate = plan.feeds[subscription.feed].bitrate;
    double& load = feed_loads[subscription.feed];
    load = std::max(load, kFeedCost * bitrate.to_mbps()) + (bitrate + kFixedCost).to_mbps();
  }
  std::vector<double> feed_offsets(feed_loads.size());
  std::exclusive_scan(feed_loads.begin(), feed_loads.end(), feed_offsets.begin(), 0.0);
  const double total_load = std::accumulate(feed_loads.begin(), feed_loads.end(), 0.0);

  std::vector<size_t> seen_counts(plan.feeds.size());
  std::vector<size_t> thread_indexes;
  for (const PlannedSubscription& subscription : plan.subscriptions) {
    const size_t rank = seen_counts[subscription.feed]++;
    // Multiples of the golden ratio cover a feed's interval evenly, however few of its subscriptions have started.
    const double fraction = std::fmod(static_cast<double>(rank) * std::numbers::phi, 1.0);
    const double position = (feed_offsets[subscription.feed] + fraction * feed_loads[subscription.feed]) / total_load;
    const auto thread_index = static_cast<size_t>(position * static_cast<double>(thread_count));
    thread_indexes.push_back(std::min(thread_index, thread_count - 1));
  }
  return thread_indexes;
}

}  // namespace feedrelay::lab
