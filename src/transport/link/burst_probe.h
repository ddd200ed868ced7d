// Finds out whether a path is fast enough for a whole tick of a feed at once.
#pragma once

#include <algorithm>
#include <utility>

#include "core/base/units.h"

namespace feedrelay {

// A probe is a progress message at the end of a full batch. Its round trip includes the time that the slowest link took
// for that batch. Jitter and late hosts only add to it, so one short round trip proves the rate.
class BurstProbe {
 public:
  bool has_passed() const { return has_passed_; }
  bool has_ever_passed() const { return has_passed_ || failure_time_ != kLongAgo; }
  // True while a path's estimate of loss may still include that of bursts.
  bool has_recently_passed(Instant now) const { return has_passed_ || now - failure_time_ < 2s; }
  // Returns true if the message that is sent at `now` has to be echoed, as a probe.
  bool start_probe(Instant now) {
    if (has_passed_ || now - probe_time_ < interval_) return false;
    probe_time_ = now;
    return true;
  }
  void receive_echo(Instant send_time, Duration round_trip) {
    has_passed_ |= send_time == probe_time_ && round_trip - shortest_round_trip_ < kMaxBatchDelay;
    shortest_round_trip_ = std::min(shortest_round_trip_, round_trip);
  }
  // The path has shown a queue, which the bursts may have caused.
  void record_congestion(Instant now) {
    probe_time_ = now;
    if (!std::exchange(has_passed_, false)) return;
    interval_ = std::min(2 * interval_, kMaxInterval);
    failure_time_ = now;
  }

 private:
  // A full batch at 130 Mbit/s.
  static constexpr Duration kMaxBatchDelay = 8ms;

  static constexpr Duration kMaxInterval = 64s;

  Duration shortest_round_trip_ = 1h;  // NOLINT(readability-identifier-naming): misread as public.
  Duration interval_ = 500ms;          // NOLINT(readability-identifier-naming): misread as public.
  Instant probe_time_ = kLongAgo;
  Instant failure_time_ = kLongAgo;
  bool has_passed_ = false;
};

}  // namespace feedrelay
