// What a Publisher and its Saver share, on one thread: the clock for timestamps, and a record of each epoch.
#pragma once

#include <map>

#include "base/air_time.h"
#include "feed/reference_clock.h"

namespace feedrelay {

struct EpochRecord {
  AirTime air_time;
  // Archives get the spooled timestamps plus this. Not zero if the epoch was stamped by a wrong, unverified clock.
  Duration timestamp_correction{};

  bool operator==(const EpochRecord&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(air_time, timestamp_correction);
  }
};

using EpochRecords = std::map<EpochId, EpochRecord>;

// Both add samples to `clock`. Only the Publisher writes the rest.
struct PublicationState {
  ReferenceClock clock;
  EpochRecords epochs;
  // Until this is set no packet leaves the host, and afterwards no timestamp_correction changes.
  bool are_timestamps_final = false;
  Duration host_clock_error{};  // The host's wall clock minus the network's. Zero unless the host is outvoted.
};

}  // namespace feedrelay
