// What a host supplies to protocol code.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "core/base/host_clock.h"
#include "core/base/ids.h"
#include "core/base/units.h"
#include "core/security/credentials.h"
#include "core/wire/datagram.h"

namespace feedrelay {

class DelegatedKeys;

// Work whose cost does not follow from the datagrams that a node sends and receives.
enum class Computation : uint8_t {
  kCertificateStep,  // A TLS flight that signs or verifies.
  kKeyExchangeStep,  // Any other: a ClientHello, or a flight of a resumed handshake.
  kRouteLink,        // One link of the graph, in the computation of one feed's route.
  kFeedReview,       // One update of a range scheduler.
};

struct Environment {
  Network* network = nullptr;  // Outlives the node.
  Credentials credentials;
  uint64_t seed = 0;  // Must differ between nodes and between restarts of a node.
  // The same moment on both clocks.
  Instant start_time;
  WallTime start_wall_time;
  // If set, sees each range that a loss report asks for, so that the simulator can check it against the true slots.
  std::function<void(EpochId epoch, SequenceRange range)> on_packets_requested;
  // If set, is told of each computation, so that the simulator can charge its CPU time.
  std::function<void(Computation computation, size_t count)> on_computation;
  // Unset if the wall clock is never stepped, and is not known to be synchronized.
  std::function<HostClock()> read_host_clock;
  // Set at an edge: the nodes that it dials may issue resumption tickets for it.
  bool delegates_resumption = false;
  // Set at a gateway, and the same for all its workers.
  std::shared_ptr<DelegatedKeys> delegated_keys;
  // At a client that bonds uplinks: the Route::local by which `network` selects each of them.
  std::vector<SocketAddress> uplinks;

  void record_computation(Computation computation, size_t count = 1) const {
    if (on_computation) on_computation(computation, count);
  }
  // Follows steps of the wall clock, so it can decrease. No timeout or slot may be computed from it.
  WallTime get_wall_time(Instant now) const {
    // A smaller difference is the error of reading two clocks.
    const Duration step = get_host_clock(now).offset - get_start_offset();
    return WallTime{now.time_since_epoch() + get_start_offset() + (std::chrono::abs(step) > 1ms ? step : 0ms)};
  }
  HostClock get_host_clock(Instant /*now*/) const {
    return read_host_clock ? read_host_clock() : HostClock{get_start_offset()};
  }
  Duration get_start_offset() const { return start_wall_time.time_since_epoch() - start_time.time_since_epoch(); }
};

}  // namespace feedrelay
