// What a publisher has said about one epoch. Replay orders epochs by it, and proves from it that a range is complete.
#pragma once

#include <optional>
#include <vector>

#include "core/base/epoch_link.h"
#include "core/base/ids.h"
#include "core/base/range_set.h"
#include "core/base/units.h"

namespace feedrelay {

// Bounds of an epoch's clock minus the wall clock of one ingest or archive.
struct ClockLead {
  uint64_t node_id = 0;
  Duration minimum{};
  Duration maximum{};

  bool operator==(const ClockLead&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(node_id, minimum, maximum);
  }
};

// Only grows, so that copies can be merged in any order.
struct EpochMarks {
  static constexpr size_t kMaxClockLeadCount = 8;
  // Beyond it, the oldest ranges of `encoder_switch_sequences` are coalesced.
  static constexpr size_t kMaxSwitchRangeCount = 64;

  bool is_offered = false;  // Otherwise only the live path has described the epoch.
  bool has_ended = false;   // No packet follows those below `published_end`, or those that an archive has.
  std::optional<Sequence> first_sequence;
  Sequence published_end = 0;
  Sequence first_unsaved = 0;               // The spool has no packet below it.
  std::optional<WallTime> first_timestamp;  // Of packet `first_sequence`.
  WallTime last_timestamp;                  // Of the packet before `published_end`.
  WallTime published_time;                  // The epoch's clock while `published_end` was current.
  std::optional<EpochId> predecessor;       // It ended on the same host before this epoch's first packet arrived.
  std::vector<ClockLead> clock_leads;       // By node ID.
  // Set if the timestamps may be too early, because no node could confirm them. The epoch ended before it.
  std::optional<WallTime> latest_end_time;
  // The lineage, as in EpochRecord. Releases before manifest version 7 have recorded none.
  std::optional<EpochLink> link;
  EpochRole role = EpochRole::kUnknown;
  RangeSet encoder_switch_sequences;
  bool is_same_stream = false;

  // True if the archives have all that they will ever get of the epoch.
  bool is_settled() const { return has_ended && first_unsaved >= published_end; }
  // True if a deletion of the times from `from` to `to` must keep the epoch, because it may really be later than `to`.
  bool may_be_later_than(std::optional<WallTime> from, WallTime to) const;
  // True if a merge of `other` would not change the lineage.
  bool has_lineage_of(const EpochMarks& other) const;
  void merge(const EpochMarks& other);
  void add_clock_lead(const ClockLead& lead);
  // The least difference, this epoch's clock minus that of `other`, that all common nodes agree on.
  Duration compare_clock(const EpochMarks& other) const;

  bool operator==(const EpochMarks&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit_version3_fields(visit);
    visit_lineage_fields(visit);
  }
  template <class Visitor>
  void visit_lineage_fields(Visitor& visit) {
    visit(link, role, encoder_switch_sequences, is_same_stream);
  }
  // Those that version 3 of the manifest has.
  template <class Visitor>
  void visit_version3_fields(Visitor& visit) {
    visit(is_offered, has_ended, first_sequence, published_end, first_unsaved, first_timestamp, last_timestamp,
          published_time, predecessor, clock_leads, latest_end_time);
  }
};

}  // namespace feedrelay
