// Limits how fast a directory adds subscriptions to a region that has been short of CPU time.
#pragma once

#include <cstdint>

#include "core/base/token_bucket.h"
#include "core/base/units.h"

namespace feedrelay {

// An edge that has just started, or whose host has a quiet moment, reports room that its next measurement takes back.
// A long queue would have used all of it by then. So after a lasting shortage the region's load grows by a small
// fraction per second, which doubles each second after the shortage.
class AdmissionPacer {
 public:
  struct Sample {
    bool is_short_of_cpu = false;   // Requests wait, and most of the region's edges have no CPU time for them.
    size_t subscription_count = 0;  // Of the region.
    uint32_t gateway_count = 1;     // They share the rate.
  };

  void update(Instant now, const Sample& sample);
  // True if the last sample is part of a lasting shortage.
  bool has_shortage() const { return is_pacing_ && shortage_time_ == sample_time_; }
  bool can_place() const { return !is_pacing_ || bucket_.get_balance() >= 0; }
  void record_placement();

 private:
  Instant sample_time_ = kLongAgo;
  Instant shortage_start_ = kNever;
  Instant shortage_time_ = kLongAgo;  // Of the last sample of a lasting shortage.
  bool is_pacing_ = false;
  TokenBucket bucket_;  // One token per placement.
};

}  // namespace feedrelay
