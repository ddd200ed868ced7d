// Carries a media or control datagram that exceeds the path's MTU in parts, because many paths drop IP fragments.
// journal/connections.md has the format.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "core/wire/connection_id.h"
#include "core/wire/datagram.h"
#include "core/wire/datagram_sizes.h"

namespace feedrelay {

// What an MTU of 1,500 passes.
inline size_t get_max_datagram_bytes(const Route& route) {
  constexpr size_t kMaxIpv6PayloadBytes = 1452;
  return route.remote.is_ipv4() ? kMaxDatagramBytes : kMaxIpv6PayloadBytes;
}

struct PartDestination {
  uint8_t worker_index = 0;
  ConnectionId connection_id{};
};

// Returns `datagrams` with each one above `max_bytes`, which is at least kMinPathDatagramBytes, replaced by its parts.
// The result is valid until this thread's next call, and no longer than `datagrams`.
std::span<const Datagram> split_datagrams(std::span<const Datagram> datagrams, size_t max_bytes,
                                          PartDestination destination);

// nullopt unless `part` is well-formed.
std::optional<ConnectionId> read_part_connection(const Datagram& part);

// Parts are not authenticated. The datagram that they form is, by its tag.
class PartJoiner {
 public:
  // `part` is well-formed. Returns the datagram that it completes.
  std::optional<Buffer> add_part(const Datagram& part);

 private:
  struct IncompleteDatagram {
    uint64_t key = 0;
    unsigned missing_parts = 0;  // One bit each.
    Buffer bytes;
  };

  std::deque<IncompleteDatagram> incomplete_datagrams_;  // Oldest first.
};

}  // namespace feedrelay
