// The Environment of a node that runs on real clocks.
#pragma once

#include "base/random.h"
#include "connection/environment.h"
#include "runtime/clock.h"

namespace feedrelay {

inline Environment create_host_environment(Network& network, Credentials credentials) {
  const ClockPair start = read_clock_pair();
  return {&network, std::move(credentials), Random::draw_system_seed(), start.monotonic_time, start.wall_time};
}

}  // namespace feedrelay
