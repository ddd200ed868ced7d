// Tells when a gateway's own network is impaired, as opposed to a path or a peer. journal/gateway-withdrawal.md has the
// measurements.
#pragma once

#include <span>

#include "base/units.h"

namespace feedrelay {

class ImpairmentDetector {
 public:
  // Of one inbound link.
  struct Sample {
    bool is_flawless = false;  // As in LinkReceiver.
    bool has_live_pulls = false;
    bool is_from_ingest = false;  // From one that has been heard recently.
  };

  // Returns true once `samples` have shown an impairment at every update for `min_duration`.
  bool update(Instant now, std::span<const Sample> samples, Duration min_duration);

 private:
  bool has_had_flawless_link_ = false;  // Until then, the gateway is starting.
  Instant impaired_since_ = kNever;
};

}  // namespace feedrelay
