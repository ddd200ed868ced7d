// Finds out whether a publisher's input repeats itself. To its successor, the next pass of a loop looks like a copy
// that is later by the loop's period.
#pragma once

#include <optional>
#include <unordered_map>

#include "base/units.h"

namespace feedrelay {

struct LoopStatus {
  Duration min_period{};    // The input is no loop with a shorter period.
  bool is_looping = false;  // It is one with this period.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(min_period, is_looping);
  }
};

// Keeps samples of the fingerprints for kMaxInputLag, and compares each new one with them.
class LoopDetector {
 public:
  // `arrival_time` never decreases.
  void add_fingerprint(Instant arrival_time, uint64_t fingerprint);
  // At the last input.
  LoopStatus get_status() const;

 private:
  std::unordered_map<uint64_t, Instant> last_arrival_times_;  // Of the samples, by fingerprint.
  Instant sample_time_ = kLongAgo;
  Instant input_time_ = kLongAgo;
  Instant resume_time_ = kLongAgo;  // The end of the input's last pause.
  std::optional<Instant> recurrence_time_;
  Duration period_{};  // Of that recurrence.
};

}  // namespace feedrelay
