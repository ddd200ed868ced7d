// Tells when a subscriber needs a further edge although its connected ones still answer: their links lose packets,
// flap, are choked or drop full-size packets. A lag alone is no such evidence, since all subscribers lag behind a
// failed backbone path. journal/edge-search.md has the measurements.
#pragma once

#include "base/units.h"

namespace feedrelay {

class StarvationDetector {
 public:
  struct Sample {
    Duration delay{};
    Duration margin{};
    double severity = 0;             // As in MarginMonitor.
    bool has_impaired_edge = false;  // An edge is heard, and is degraded, has a queue or withholds packets.
    bool is_stalled = false;         // No edge is heard, or this process ran late.
  };

  void update(Instant now, const Sample& sample);
  bool is_starved() const { return is_starved_; }

 private:
  bool is_starved_ = false;
  // The highest margin since an edge has been impaired, or 0. While starved, the lowest since then.
  Duration reference_margin_{};
  Duration margin_{};
  Instant impairment_time_ = kLongAgo;
  Instant episode_end_ = kLongAgo;
  Duration pause_{};  // From episode_end_ to the next episode, at least.
};

}  // namespace feedrelay
