// What a host supplies to protocol code.
#pragma once

#include <cstdint>
#include <functional>

#include "base/host_clock.h"
#include "base/ids.h"
#include "base/units.h"
#include "security/credentials.h"
#include "wire/datagram.h"

namespace feedrelay {

struct Environment {
  Network* network = nullptr;  // Outlives the node.
  Credentials credentials;
  uint64_t seed = 0;  // Must differ between nodes and between restarts of a node.
  // The same moment on both clocks. Protocol code never reads the wall clock again, so a step cannot affect it.
  Instant start_time;
  WallTime start_wall_time;
  // If set, sees each range that a loss report asks for, so that the simulator can check it against the true slots.
  std::function<void(EpochId epoch, SequenceRange range)> on_packets_requested;
  // Unset if the host cannot tell whether its clock is synchronized.
  std::function<HostClock()> read_host_clock;

  WallTime get_wall_time(Instant now) const { return start_wall_time + (now - start_time); }
  HostClock get_host_clock(Instant now) const {
    return read_host_clock ? read_host_clock()
                           : HostClock{get_wall_time(now).time_since_epoch() - now.time_since_epoch()};
  }
};

}  // namespace feedrelay
