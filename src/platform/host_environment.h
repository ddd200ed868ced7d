// The Environment of a node that runs on real clocks.
#pragma once

#include "core/base/random.h"
#include "platform/clock.h"
#include "transport/connection/environment.h"

namespace feedrelay {

// Has no network.
inline Environment create_host_environment(Credentials credentials) {
  const ClockPair start = read_clock_pair();
  return {.credentials = std::move(credentials),
          .seed = Random::draw_system_seed(),
          .start_time = start.monotonic_time,
          .start_wall_time = start.wall_time,
          .read_host_clock = read_host_clock};
}

inline Environment create_host_environment(Network& network, Credentials credentials) {
  Environment environment = create_host_environment(std::move(credentials));
  environment.network = &network;
  return environment;
}

}  // namespace feedrelay
