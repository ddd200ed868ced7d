// Corrects the clock readings of deletion orders for later steps of the archives' clocks. An order that was signed
// while they were ahead would otherwise erase the packets that are published after their correction.
#pragma once

#include <functional>
#include <map>

#include "archive/deletion_order.h"

namespace feedrelay {

struct ArchiveClock {
  uint64_t node_id = 0;             // As in ClockReading.
  uint64_t monotonic_clock_id = 0;  // Not zero. Equal in processes whose monotonic clocks are comparable.
  std::function<WallTime(Instant now)> get_wall_time;
  std::function<Duration()> read_clock_lead;  // As in PublicationState.
};

struct ClockCorrection {
  ClockReading reading;  // As signed.
  WallTime time;         // Of that reading, by the present setting of the same archive's clock.
  uint64_t serial = 0;   // That archive raises it with each change.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(reading, time, serial);
  }
};

struct StoredClockCorrections {
  uint64_t monotonic_clock_id = 0;
  int64_t offset_ns = 0;  // The wall clock minus that monotonic clock.
  std::vector<ClockCorrection> corrections;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(monotonic_clock_id, offset_ns, corrections);
  }
};

class ClockCorrections {
 public:
  void restore_state(const StoredClockCorrections& stored);
  StoredClockCorrections get_state() const;

  void add_readings(const DeletionScope& scope);
  // Both return true if get_state has changed.
  bool merge_corrections(const std::vector<ClockCorrection>& corrections);
  bool follow_clock(Instant now, const ArchiveClock& clock);

  // Never later than `reading.time`, because corrections are not signed.
  WallTime correct_reading(const ClockReading& reading) const;

 private:
  std::map<std::pair<uint64_t, WallTime>, ClockCorrection> corrections_;  // By reading. Serial 0: unchanged.
  uint64_t monotonic_clock_id_ = 0;
  Duration offset_{};
  Duration clock_lead_{};
  bool has_new_readings_ = false;  // Since follow_clock.
};

}  // namespace feedrelay
