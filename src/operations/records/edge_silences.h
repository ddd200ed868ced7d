// The short intervals in which an edge's heartbeats did not reach a gateway. They show that a link which a subscriber
// reports as failed has failed at the edge's end.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/base/units.h"

namespace feedrelay {

class EdgeSilences {
 public:
  struct Silence {
    std::string edge;
    Instant start;
    Instant end;
  };

  // Two consecutive heartbeats that have arrived were sent `interval` apart. The second arrived at `now`, and has
  // `skipped_count` as in Heartbeat.
  void record_heartbeat(Instant now, const std::string& edge, Duration interval, uint8_t skipped_count);
  // A subscriber's link to `edge` failed at about `time`.
  void record_link_fault(const std::string& edge, Instant time) { link_faults_[edge].insert(time); }
  // Call it several times a second.
  void expire(Instant now);

  // Returns each silence once that is longer than `min_duration` and coincides with a link fault.
  std::vector<Silence> take_interruptions(Duration min_duration);
  // Since when `edge` has lost more heartbeats than a healthy link does, if it still does.
  std::optional<Instant> find_loss_start(Instant now, const std::string& edge) const;

 private:
  struct Interval {
    Instant start;
    Instant end;
    bool is_taken = false;
  };

  std::map<std::string, std::vector<Interval>> silences_;  // By edge, oldest first.
  std::map<std::string, std::set<Instant>> link_faults_;
};

}  // namespace feedrelay
