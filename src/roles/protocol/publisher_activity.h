// A publisher's own account of when it was on air. It repeats that in every request, so a restarted ingest regains it.
#pragma once

#include <optional>
#include <vector>

#include "core/base/ids.h"
#include "core/base/units.h"

namespace feedrelay {

class Feed;

// Longer than any pause between the frames of a running encoder.
inline constexpr Duration kEncoderTimeout = 1s;

// Consecutive packets of one epoch, without a pause of more than kEncoderTimeout.
struct AirSegment {
  static constexpr Duration kMaxDuration = 15min;

  EpochId epoch{};
  SequenceRange range;
  WallTime first_timestamp;
  Duration duration{};  // From `first_timestamp` to the last packet's.
  Instant first_time;   // The moment of `first_timestamp`.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(epoch, range, first_timestamp, duration, first_time);
  }
};

struct PublisherActivity {
  // Older times are not distinguished.
  static constexpr Duration kMaxAge = 24h;
  static constexpr size_t kMaxSegmentCount = 3;

  uint64_t run_id = 0;  // The publisher_id of its term.
  std::optional<Instant> first_packet_time;
  std::optional<Instant> last_packet_time;
  std::optional<Instant> end_time;              // When the publisher declared the feed off air.
  std::vector<AirSegment> segments{};           // The newest ones of the run, oldest first.
  uint64_t process_id = 0;                      // Random.
  uint64_t spool_id = 0;                        // Zero until the spool has loaded, and without a spool.
  std::optional<Instant> heard_time{};          // Set by the ingest or archive: when this account arrived.
  std::optional<Instant> standby_input_time{};  // When it last had input as a standby.

  void note_packets(Instant first_time, Instant last_time) {
    first_packet_time = first_packet_time.value_or(first_time);
    last_packet_time = last_time;
  }
  // Adds the packets that the publisher's `feed` has gained since the last call. `epoch` is its current one.
  void update_segments(const Feed& feed, EpochId epoch);
  // From the sender's clock to the receiver's. The results are late by the transit.
  void convert_times(Instant send_time, Instant receive_time);

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(run_id, first_packet_time, last_packet_time, end_time, segments, process_id, spool_id, heard_time,
          standby_input_time);
  }
};

}  // namespace feedrelay
