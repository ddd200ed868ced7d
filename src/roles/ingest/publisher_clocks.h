// An ingest's estimates of the clocks of its publishers' hosts, for the first samples of a new publisher on such a
// host.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "core/base/clock_estimate.h"
#include "roles/protocol/publish_messages.h"
#include "transport/connection/connection.h"

namespace feedrelay {

class PublisherClocks {
 public:
  void record_estimate(Instant now, const Connection& connection, const PublishRequest& request,
                       const ClockEstimate& estimate);
  // Those of the publishers that have shared an IP address with `connection`, and a pair of clocks with `request`,
  // within ClockEstimate::kLifetime.
  std::vector<ClockEstimate> list_estimates(Instant now, const Connection& connection,
                                            const PublishRequest& request) const;

 private:
  using IpAddress = decltype(SocketAddress::ip);
  struct Entry {
    ClockEstimate estimate;
    Instant time;
    std::vector<IpAddress> addresses;
    Checkpoint epoch_start;
  };

  static std::vector<IpAddress> list_addresses(const Connection& connection);

  std::map<std::string, Entry> entries_;  // By feed.
};

}  // namespace feedrelay
