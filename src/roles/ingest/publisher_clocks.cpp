#include "roles/ingest/publisher_clocks.h"

#include <algorithm>

namespace feedrelay {
namespace {

// Exceeds the error of reading two clocks, and shifts no release noticeably.
constexpr Duration kBootTimeTolerance = 5ms;

// A timestamp minus its monotonic time is the host's boot time by its wall clock. Peers choose both, so the arithmetic
// wraps.
bool has_same_boot_time(const Checkpoint& first, const Checkpoint& second) {
  const auto get_boot_time = [](const Checkpoint& checkpoint) {
    return static_cast<uint64_t>(checkpoint.timestamp.time_since_epoch().count()) -
           static_cast<uint64_t>(checkpoint.time.time_since_epoch().count());
  };
  const Duration difference{static_cast<Duration::rep>(get_boot_time(first) - get_boot_time(second))};
  return difference > -kBootTimeTolerance && difference < kBootTimeTolerance;
}

}  // namespace

void PublisherClocks::record_estimate(Instant now, const Connection& connection, const PublishRequest& request,
                                      const ClockEstimate& estimate) {
  if (!request.checkpoints.empty())
    entries_[request.feed] = {estimate, now, list_addresses(connection), request.checkpoints.front()};
}

std::vector<ClockEstimate> PublisherClocks::list_estimates(Instant now, const Connection& connection,
                                                           const PublishRequest& request) const {
  if (request.checkpoints.empty()) return {};
  const std::vector<IpAddress> addresses = list_addresses(connection);
  std::vector<ClockEstimate> estimates;
  for (const auto& [feed, entry] : entries_) {
    if (now - entry.time < ClockEstimate::kLifetime &&
        has_same_boot_time(entry.epoch_start, request.checkpoints.front()) &&
        std::ranges::find_first_of(entry.addresses, addresses) != entry.addresses.end())
      estimates.push_back(entry.estimate);
  }
  return estimates;
}

std::vector<PublisherClocks::IpAddress> PublisherClocks::list_addresses(const Connection& connection) {
  std::vector<IpAddress> addresses;
  for (size_t index = 0; index < connection.get_path_count(); ++index) {
    if (const Route* route = connection.find_route(index)) addresses.push_back(route->remote.ip);
  }
  return addresses;
}

}  // namespace feedrelay
