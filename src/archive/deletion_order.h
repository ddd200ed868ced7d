// A deletion with the authority's signature. Archives pass it on whole, so that none has to trust another.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/range_set.h"
#include "security/authority.h"

namespace feedrelay {

struct EpochRange {
  EpochId epoch{};
  SequenceRange range;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(epoch, range);
  }
};

// The packets of `range` whose timestamps are from `from` up to, and excluding, `to`.
struct DeletedSpan {
  SequenceRange range;
  std::optional<WallTime> from;
  std::optional<WallTime> to;

  bool operator==(const DeletedSpan&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(range, from, to);
  }
};

struct ClockReading {
  uint64_t node_id = 0;  // As in ClockLead.
  WallTime time;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(node_id, time);
  }
};

// Extends an order to all packets of its selection that were published before it, even if only a spool had them.
struct DeletionScope {
  std::optional<EpochId> epoch;
  SequenceRange sequences = kAllSequences;
  std::vector<ClockReading> clock_readings;  // Of the archives, just before the order was signed.

  // The lower median of `clock_readings`, which is not empty.
  WallTime find_median_time() const;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(epoch, sequences, clock_readings);
  }
};

struct DeletionOrder {
  std::string feed;
  // Bounds of the deleted packets' timestamps, with which a later time search can exclude them. `to` is exclusive.
  std::optional<WallTime> from;
  std::optional<WallTime> to;
  std::vector<EpochRange> ranges;
  Signature signature{};
  std::optional<DeletionScope> scope;  // Not set by version 0.2.0 and earlier.
  // Ascending results of compute_short_digest. If there are any, `scope` covers only packets with these payloads.
  std::vector<uint64_t> payload_digests{};

  void sign(const Authority& authority);
  // True if the trust anchor of `credentials` has signed the other fields.
  bool verify_signature(const Credentials& credentials) const;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(feed, from, to, ranges, signature, scope, payload_digests);
  }
};

}  // namespace feedrelay
