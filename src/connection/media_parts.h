// Carries a media datagram that exceeds a 1,500-byte MTU as two parts, because many paths drop IP fragments.
// docs/handshake.md has the format.
#pragma once

#include <deque>
#include <vector>

#include "wire/datagram.h"

namespace feedrelay {

inline bool exceeds_mtu(const Route& route, const Datagram& datagram) {
  constexpr size_t kMaxIpv4PayloadBytes = 1472;
  constexpr size_t kMaxIpv6PayloadBytes = 1452;
  const size_t size = datagram.get_size();
  return size > kMaxIpv6PayloadBytes && (size > kMaxIpv4PayloadBytes || !route.remote.is_ipv4());
}

// Returns `datagrams` with each one that exceeds the MTU replaced by its parts. The result is valid until this thread's
// next call, and no longer than `datagrams`.
std::span<const Datagram> split_datagrams(const Route& route, std::span<const Datagram> datagrams);

// Parts are not authenticated. The datagram that they form is, by its tag.
class MediaPartJoiner {
 public:
  // Returns the datagrams that `parts` complete, and adds those that are malformed to `malformed_count`.
  std::vector<Buffer> add_parts(std::span<const Datagram> parts, uint64_t& malformed_count);

 private:
  std::deque<Buffer> unmatched_parts_;  // Oldest first.
};

}  // namespace feedrelay
