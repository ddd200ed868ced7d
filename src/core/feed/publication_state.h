// What a Publisher and its Saver share, on one thread: the clock for timestamps, and a record of each epoch.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/base/air_time.h"
#include "core/base/epoch_link.h"
#include "core/feed/reference_clock.h"
#include "core/feed/standby_run.h"

namespace feedrelay {

// A publisher stamps its input with the arrival time, and may hold it this long before it publishes it.
inline constexpr Duration kMaxInputHoldTime = 1s;

// A host's wall clock that no node has confirmed.
struct ProvisionalClock {
  uint64_t monotonic_clock_id = 0;
  int64_t offset_ns = 0;  // The wall clock minus that monotonic clock. It may exceed the codec's range for a Duration.

  bool operator==(const ProvisionalClock&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(monotonic_clock_id, offset_ns);
  }
};

struct EpochRecord {
  AirTime air_time;
  // Archives get the spooled timestamps plus this. Not zero if the epoch was stamped by a wrong, unverified clock.
  Duration timestamp_correction{};
  // Set by the spool while the corrected timestamps follow that clock, so that a later publisher can finalize them.
  std::optional<ProvisionalClock> provisional_clock;
  // The publisher sets each of these no later than it passes on the first packet that they describe, except that an
  // epoch which is accepted after its first packet gets its link and its role then.
  std::optional<EpochLink> link;
  EpochRole role = EpochRole::kUnknown;
  RangeSet encoder_switch_sequences;  // Each may be the first packet from another encoder. Only grows.
  bool is_same_stream = false;        // A standby has found the active publisher's checkpoints in this input.

  bool operator==(const EpochRecord&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(air_time, timestamp_correction, provisional_clock);
  }
};

using EpochRecords = std::map<EpochId, EpochRecord>;

// The epoch that the publisher's next packet belongs to.
struct StampedEpoch {
  EpochId id{};
  Duration clock_offset{};  // Its timestamps minus the monotonic clock.
  uint64_t input_run = 0;   // Epochs with the same number have consecutive parts of the input.
};

// The input of a publisher that no ingest accepts. Archives pass it to the gateways, for the delivery records.
struct UnairedInput {
  uint64_t run_id = 0;
  std::optional<Instant> first_packet_time;
  std::optional<Instant> last_packet_time;
  std::optional<Instant> end_time;  // When the publisher declared the feed off air.
  bool is_standby = false;
  // As in PublisherActivity.
  uint64_t process_id = 0;
  uint64_t spool_id = 0;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(run_id, first_packet_time, last_packet_time, end_time, is_standby, process_id, spool_id);
  }
};

// What a spool has stored of the publishers that used it before this one.
struct SpoolHistory {
  uint64_t spool_id = 0;                        // Random and not zero. It lasts as long as the spool's directory.
  std::optional<StreamPosition> last_position;  // The end of the spooled packets of their last linked epoch.
  WallTime last_timestamp;                      // Of the packet before that position.
  // That epoch's publisher has not saved its end. Later packets may have aired, and be saved, without being spooled.
  bool is_lower_bound = false;
};

// Both add samples to `clock`. The Saver writes `spool_history`, and only the Publisher writes the rest.
struct PublicationState {
  uint64_t monotonic_clock_id = 0;  // Equal in processes whose monotonic clocks are comparable. Zero if unknown.
  ReferenceClock clock;
  EpochRecords epochs;
  std::optional<SpoolHistory> spool_history;  // Empty until the spool has loaded its files, and without a spool.
  std::optional<StampedEpoch> stamped_epoch;
  std::optional<UnairedInput> unaired_input;
  std::optional<StandbyRun> standby_run;       // This publisher's last one.
  std::vector<StandbyRun> other_standby_runs;  // As the ingests have named them.
  // The tentative epoch whose input still waits for its sequence numbers. Only a later publisher saves that.
  std::optional<EpochId> waiting_epoch;
  // Until this is set no packet leaves the host, and afterwards no timestamp_correction changes.
  bool are_timestamps_final = false;
  uint64_t discarded_early_count = 0;  // The packets whose final timestamps precede the grant.
  Duration host_clock_error{};         // The host's wall clock minus the network's. Zero unless the host is outvoted.
  // This process's monotonic clock minus the kernel's. Stored offsets refer to the kernel's, which processes share.
  Duration (*read_clock_lead)() = [] { return Duration{}; };
};

}  // namespace feedrelay
