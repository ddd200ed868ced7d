// Delays the input of a successor that gets the stream earlier than its predecessor did. The delay starts at that lead
// and shrinks to zero, so that no slot precedes the predecessor's last one and subscribers get no burst.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "roles/protocol/input_history.h"

namespace feedrelay {

class InputPacer {
 public:
  // Input that arrived at `input_time` is due at `due_time`.
  InputPacer(Instant input_time, Instant due_time) : input_time_(input_time), due_time_(due_time) {}

  // False once input that arrives at `arrival_time` or later needs no delay.
  bool is_delaying(Instant arrival_time) const { return !is_empty() || get_due_time(arrival_time) > arrival_time; }
  bool is_empty() const { return entries_.empty(); }
  // Their arrival times are their due times.
  const std::deque<InputHistory::Entry>& get_entries() const { return entries_; }
  Instant get_due_time(Instant arrival_time) const {
    return std::max(arrival_time, due_time_ + scale_duration(arrival_time - input_time_, 1 / kCatchUpFactor));
  }
  // The arrival time of the input that is due at `time`, or at the start if that is later.
  Instant get_input_time(Instant time) const {
    return std::min(time, input_time_ + scale_duration(std::max(time, due_time_) - due_time_, kCatchUpFactor));
  }
  Instant get_deadline() const { return is_empty() ? kNever : entries_.front().arrival_time; }

  void add_entry(InputHistory::Entry entry) {
    entry.arrival_time = get_due_time(entry.arrival_time);
    entries_.push_back(std::move(entry));
  }
  // The arrival time of the result is its due time.
  std::optional<InputHistory::Entry> take_due_entry(Instant now) {
    if (get_deadline() > now) return {};
    InputHistory::Entry entry = std::move(entries_.front());
    entries_.pop_front();
    return entry;
  }

 private:
  // The feed runs this much faster meanwhile. A healthy path has 1.25 times its rate, less the repairs.
  static constexpr double kCatchUpFactor = 1.15;

  Instant input_time_;
  Instant due_time_;
  std::deque<InputHistory::Entry> entries_;
};

}  // namespace feedrelay
