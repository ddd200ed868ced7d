// Selects the wall clock for a publisher's timestamps: its host's, unless more of the network's nodes agree on another.
#pragma once

#include <map>
#include <string>

#include "core/base/units.h"

namespace feedrelay {

// Every offset is a wall clock minus the local monotonic clock.
class ReferenceClock {
 public:
  // Clocks that differ by less agree. Far above the error of a synchronized clock, and far below a retention period.
  static constexpr Duration kTolerance = 10s;

  struct Selection {
    Duration offset{};
    bool is_host_clock = true;
    // False until a peer agrees with the host, or two peers have been measured.
    bool is_verified = false;
  };

  // `peer` read `peer_time` between `request_time` and `now`.
  void add_sample(Instant now, const std::string& peer, Instant request_time, WallTime peer_time);
  Selection select_clock(Duration host_offset);
  // By name.
  const std::map<std::string, Duration>& get_peer_offsets() const { return peer_offsets_; }

 private:
  std::map<std::string, Duration> peer_offsets_;  // Kept during an outage, which must not restore a wrong host clock.
  bool is_host_outvoted_ = false;
};

}  // namespace feedrelay
