// When a subscriber without a usable edge dials others. Thousands of subscribers lose their edges together, often to a
// short stall, and their handshakes must not cause the next one. journal/cpu-shortage.md has the measurements.
#pragma once

#include <algorithm>
#include <utility>

#include "routing/directory_client.h"

namespace feedrelay {

class SearchPace {
 public:
  // Called while there is no usable edge. Returns how many edges to dial now. A gradual search makes fewer dials.
  int start_round(Instant now, bool is_gradual, Duration round_trip) {
    is_gradual_ = is_gradual;
    if (now - std::exchange(search_time_, now) > kMemory) round_count_ = 0;
    if (std::exchange(has_edge_, false)) {
      start_time_ = now;
      if (!is_prolonged()) round_time_ = now;
    }
    if (now < round_time_) return 0;
    const uint32_t doubling_count = round_count_++ / (is_gradual ? 2 : 3);
    round_time_ =
        now + apply_backoff(get_hedge_delay(round_trip), doubling_count, kMaxRoundInterval * (is_prolonged() ? 2 : 1));
    if (is_gradual) return round_count_ <= kPairedRoundCount ? 2 : 1;
    return round_count_ == 1 ? 2 : 4;
  }
  // Called while there is one. Returns true if that ends a gradual search.
  bool end_search() { return !std::exchange(has_edge_, true) && is_gradual_; }
  // A directory has named candidates that are known to be up.
  void hasten_round(Instant now) {
    if (!is_prolonged()) round_time_ = std::min(round_time_, now);
  }

  Instant get_round_time() const { return round_time_; }
  Instant get_directory_time() const { return start_time_ + (is_gradual_ ? kDirectoryDelay : 0ms); }
  size_t get_max_dial_count() const { return is_prolonged() ? 2 : is_gradual_ ? 4 : 10; }
  size_t get_max_session_count() const { return is_prolonged() ? 4 : is_gradual_ ? 6 : 12; }

 private:
  static constexpr Duration kMaxRoundInterval = 500ms;
  static constexpr uint32_t kPairedRoundCount = 3;
  static constexpr uint32_t kTimelyRoundCount = 5;
  // For about a second after a failure, directories do not know of it.
  static constexpr Duration kDirectoryDelay = 400ms;
  // An edge that works for less than this does not reset the backoff.
  static constexpr Duration kMemory = 1500ms;

  // The packets from the start of the outage are lost by now, and the search only has to notice its end.
  bool is_prolonged() const { return is_gradual_ && round_count_ > kTimelyRoundCount; }

  bool is_gradual_ = false;
  bool has_edge_ = true;
  Instant start_time_ = kLongAgo;
  Instant search_time_ = kLongAgo;
  Instant round_time_ = kLongAgo;
  uint32_t round_count_ = 0;
};

}  // namespace feedrelay
