// What the load generator needs to know about a running cluster.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "lab/check/publication_record.h"
#include "lab/check/site_budgets.h"
#include "lab/emulator/shared_links.h"

namespace feedrelay::lab {

// A gateway's or an edge's address. Subscribers dial `advertised_address`, which may be that of the emulator; the load
// generator emulates the links itself and sends to `listen_address`.
struct RelayAddress {
  size_t node_index = 0;
  SocketAddress advertised_address;
  SocketAddress listen_address;
};

// What the subscriptions cost, apart from their bytes.
struct LoadCounters {
  uint64_t received_batches = 0;
  uint64_t received_datagrams = 0;
  uint64_t sent_datagrams = 0;
  uint64_t polls = 0;

  LoadCounters& operator+=(const LoadCounters& other) {
    received_batches += other.received_batches;
    received_datagrams += other.received_datagrams;
    sent_datagrams += other.sent_datagrams;
    polls += other.polls;
    return *this;
  }
};

struct LoadSetup {
  SharedLinks& links;
  const PublicationRecord& record;
  absl::flat_hash_map<SocketAddress, RelayAddress> relay_addresses;  // By advertised address.
  std::vector<std::vector<NodeContact>> gateways;                    // By region.
  std::vector<Credentials> credentials;                              // By rights-holder.
  std::vector<SocketAddress> local_addresses;                        // By subscription, with port 0.
  bool uses_gro = true;
  size_t descriptor_count = 0;  // That a thread may need, with those that it inherits.
  SiteBudgets sites{links.plan, false};
};

}  // namespace feedrelay::lab
