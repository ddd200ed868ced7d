// Tells a node that it is behind with its input. It then owes its peers no more than the healthy rate of messages:
// whatever it reads is stale, and each further answer makes it, and the peer that reads the answer, later.
#pragma once

#include "core/wire/datagram.h"

namespace feedrelay {

// Longer than a period of a cgroup's CPU quota, so a node that keeps up within its quota stays below it.
inline constexpr Duration kMaxInputWait = 150ms;

// For how long the datagram that is being received, or else the oldest unread one, has waited in the socket.
inline Duration get_input_wait(const Network& network, Instant now) {
  return now - std::min(now, network.get_input_time());
}

inline bool is_input_late(const Network& network, Instant now) { return get_input_wait(network, now) > kMaxInputWait; }

}  // namespace feedrelay
