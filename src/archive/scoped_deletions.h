// Applies deletion orders to the packets of their selections that no archive knew of when they were signed.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "archive/archive_messages.h"
#include "archive/deletion_rule.h"
#include "storage/segment_log.h"

namespace feedrelay {

class ScopedDeletions {
 public:
  // All packets of `span` are to be deleted.
  using MatchCallback = std::function<void(const StreamKey& stream, const DeletedSpan& span)>;

  // The disk of `log` must not complete a job after this object's destruction.
  ScopedDeletions(SegmentLog& log, MatchCallback on_match) : log_(log), on_match_(std::move(on_match)) {}

  // Ignores an order without a scope.
  void add_order(const DeletionOrder& order);
  // A packet of `stream` is deleted if one of these covers it. Each has a `to`.
  std::vector<DeletionRule> find_rules(const StreamKey& stream, const StreamKnowledge& knowledge,
                                       const ClockCorrections& corrections) const;
  // Reports the held packets that a rule covers, at once or after a read. Call it when they or the rules have changed.
  void check_stream(const StreamKey& stream, const StreamKnowledge& knowledge, const ClockCorrections& corrections);

 private:
  struct ScopedOrder : DeletionRule {
    DeletionScope scope;
    std::set<EpochId> known_epochs;  // Those of the order's ranges.
  };
  struct CheckState {
    std::vector<DeletionRule> rules;
    RangeSet checked;
  };

  void apply_rule(const StreamKey& stream, const DeletionRule& rule, const RangeSet& unchecked);
  void read_boundary(const StreamKey& stream, const DeletionRule& rule, SequenceRange range);

  SegmentLog& log_;
  const MatchCallback on_match_;
  std::map<std::string, std::vector<ScopedOrder>> orders_;  // By feed.
  std::map<StreamKey, CheckState> states_;                  // Of the streams that have rules and held packets.
};

}  // namespace feedrelay
