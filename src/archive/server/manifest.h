// The small file that holds what an archive must remember apart from packets.
#pragma once

#include "archive/protocol/archive_messages.h"
#include "archive/storage/disk.h"

namespace feedrelay {

struct Deletion {
  StreamKey stream;
  RangeSet ranges;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(stream, ranges);
  }
};

struct StreamAirTime {
  StreamKey stream;
  AirTime air_time;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(stream, air_time);
  }
};

struct StreamMarks {
  StreamKey stream;
  EpochMarks marks;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(stream, marks);
  }
};

struct StreamSpan {
  StreamKey stream;
  DeletedSpan span;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(stream, span);
  }
};

struct StreamHoldBounds {
  StreamKey stream;
  std::vector<HoldBounds> hold_bounds;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(stream, hold_bounds);
  }
};

struct Manifest {
  std::vector<Deletion> unsigned_deletions;  // From format version 1. They bind only this archive.
  std::vector<DeletionOrder> orders;
  std::vector<StreamAirTime> air_times;
  std::vector<StreamMarks> marks;
  std::vector<Deletion> claimed_deletions;    // A peer's unsigned deletions. They only explain holes.
  std::vector<StreamSpan> derived_deletions;  // From versions 4 to 6: packets that were erased by an order's scope.
  std::vector<StreamHoldBounds> hold_bounds;
  std::vector<FeedStandbyRun> standby_runs;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(unsigned_deletions, orders, air_times, marks, claimed_deletions, derived_deletions, hold_bounds,
          standby_runs);
  }
};

struct LoadedManifest {
  std::optional<Manifest> manifest;
  bool is_damaged = false;          // The file exists, and neither of its two copies is intact.
  bool has_applied_scopes = false;  // Its writer has erased all stored packets that the orders' scopes covered.
};

// These block, so they are used only in jobs of the write queue. Loading fails if the file cannot be read, or has
// an unknown format version, which also sets `has_unknown_format`.
Result<LoadedManifest> load_manifest(FileSystem& file_system, bool* has_unknown_format = nullptr);
Result<> save_manifest(FileSystem& file_system, const Manifest& manifest);

}  // namespace feedrelay
