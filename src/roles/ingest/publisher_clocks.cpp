#include "roles/ingest/publisher_clocks.h"

#include <algorithm>

namespace feedrelay {

void PublisherClocks::record_estimate(Instant now, const Connection& connection, const std::string& feed,
                                      const ClockEstimate& estimate) {
  entries_[feed] = {estimate, now, list_addresses(connection)};
}

std::vector<ClockEstimate> PublisherClocks::list_estimates(Instant now, const Connection& connection) const {
  const std::vector<IpAddress> addresses = list_addresses(connection);
  std::vector<ClockEstimate> estimates;
  for (const auto& [feed, entry] : entries_) {
    if (now - entry.time < ClockEstimate::kLifetime &&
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
