// A publisher's own account of when it was on air. It repeats that in every request, so a restarted ingest regains it.
#pragma once

#include <algorithm>
#include <optional>

#include "base/stream_position.h"
#include "base/units.h"

namespace feedrelay {

struct PublisherActivity {
  // Older times are not distinguished.
  static constexpr Duration kMaxAge = 24h;

  uint64_t run_id = 0;  // The publisher_id of its term.
  std::optional<Instant> first_packet_time;
  std::optional<Instant> last_packet_time;
  std::optional<Instant> end_time;               // When the publisher declared the feed off air.
  std::optional<StreamPosition> end_position{};  // Set with `end_time`, if its last epoch has packets.

  void note_packets(Instant first_time, Instant last_time) {
    first_packet_time = first_packet_time.value_or(first_time);
    last_packet_time = last_time;
  }
  // From the sender's clock to the receiver's. The results are late by the transit.
  void convert_times(Instant send_time, Instant receive_time) {
    for (std::optional<Instant>* time : {&first_packet_time, &last_packet_time, &end_time}) {
      if (*time) *time = receive_time - std::clamp<Duration>(send_time - **time, 0s, kMaxAge);
    }
  }

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(run_id, first_packet_time, last_packet_time, end_time, end_position);
  }
};

}  // namespace feedrelay
