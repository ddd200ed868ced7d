// When a subscriber without a usable edge probes others, and when it starts a handshake with one that has answered.
// Thousands of subscribers lose their edges together, often to a short stall, and their handshakes must not cause the
// next one. A probe costs an edge one stateless reply. journal/edge-search.md has the measurements.
#pragma once

#include <algorithm>
#include <utility>

#include "admission/directory_client.h"

namespace feedrelay {

class SearchPace {
 public:
  // Called while there is no usable edge. A gradual search has spare time, and spends it to send less. A starved
  // subscription has used that time up, and keeps only the limits on handshakes.
  void continue_search(Instant now, bool has_spare_time, bool is_starved, Duration round_trip) {
    limits_handshakes_ = has_spare_time;
    is_gradual_ = has_spare_time && !is_starved;
    round_trip_ = round_trip;
    const bool is_repeated = now - std::exchange(search_time_, now) < kMemory;
    if (std::exchange(is_searching_, true)) return;
    false_alarm_count_ = is_repeated && is_gradual_ && handshake_count_ == 0 ? false_alarm_count_ + 1 : 0;
    start_time_ = round_time_ = hedge_time_ = now;
    handshake_count_ = 0;
  }
  // Called while there is one. Returns true if that ends a search.
  bool end_search() { return std::exchange(is_searching_, false); }

  Instant get_round_time() const { return round_time_; }
  // Returns how many edges to probe now.
  int start_round(Instant now) {
    // Edges that keep stalling make one search follow another.
    const bool is_slow = is_prolonged(now) || false_alarm_count_ > 1;
    round_time_ = now + (is_slow ? kSlowRoundInterval : get_retransmit_delay(round_trip_, 1));
    return false_alarm_count_ > 1 ? 2 : is_gradual_ ? 3 : 4;
  }
  // A directory has named candidates that are known to be up.
  void hasten_round(Instant now) { round_time_ = std::min(round_time_, now); }
  // `has_untried_edge`: a candidate is known that has not failed.
  size_t get_max_dial_count(Instant now, bool has_untried_edge) const {
    return is_prolonged(now) && !has_untried_edge ? 3 : is_gradual_ ? 6 : 10;
  }
  // Failed edges take turns in being probed. Returns true if the next turn is due.
  bool start_rotation(Instant now, Random& random) {
    if (now < std::max(rotation_time_, start_time_ + kFastSearchTime)) return false;
    rotation_time_ = now + random.draw_duration(kRotationInterval * 3 / 4, kRotationInterval * 5 / 4);
    return true;
  }

  Instant get_handshake_time() const {
    return limits_handshakes_ ? std::max(hedge_time_, refill_time_ - (kHandshakeBurst - 1) * kHandshakeInterval)
                              : hedge_time_;
  }
  void record_handshake(Instant now) {
    // The outage is over. Should this edge fail too, the others must be probed as in a new search.
    if (is_prolonged(now)) start_time_ = now;
    // An impaired edge answers probes like any other, so a starved subscription needs more attempts.
    if (limits_handshakes_) refill_time_ = std::max(refill_time_, now) + kHandshakeInterval / (is_gradual_ ? 1 : 2);
    // Without spare time, the second handshake starts at once. It covers the loss of the first, or yields the standby.
    if (++handshake_count_ % 2 == 0 || is_gradual_) hedge_time_ = now + get_hedge_delay(round_trip_);
  }
  void postpone_handshake(Instant time) { hedge_time_ = std::max(hedge_time_, time); }

  Instant get_directory_time() const { return start_time_ + (limits_handshakes_ ? kDirectoryDelay : 0ms); }

 private:
  static constexpr Duration kFastSearchTime = 1s;
  static constexpr Duration kSlowRoundInterval = 300ms;
  // Searches count as consecutive if an edge has worked for less than this between them.
  static constexpr Duration kMemory = 1500ms;
  static constexpr Duration kRotationInterval = 1s;
  // The remembered edges usually suffice, and a directory costs a handshake.
  static constexpr Duration kDirectoryDelay = 400ms;
  // A token bucket that lasts across searches, for edges that fail again and again.
  static constexpr int kHandshakeBurst = 4;
  static constexpr Duration kHandshakeInterval = 2s;

  // The remembered edges have all been probed by now, and the search only has to notice the end of the outage.
  bool is_prolonged(Instant now) const { return is_gradual_ && now - start_time_ >= kFastSearchTime; }

  bool is_gradual_ = false;
  bool limits_handshakes_ = false;
  bool is_searching_ = false;
  Duration round_trip_{};
  Instant start_time_ = kLongAgo;
  Instant round_time_ = kLongAgo;
  Instant rotation_time_ = kLongAgo;
  Instant hedge_time_ = kLongAgo;
  Instant refill_time_ = kLongAgo;  // When the token bucket is full again.
  Instant search_time_ = kLongAgo;
  uint32_t false_alarm_count_ = 0;  // Consecutive searches before this one that needed no handshake.
  uint32_t handshake_count_ = 0;    // In this search.
};

}  // namespace feedrelay
