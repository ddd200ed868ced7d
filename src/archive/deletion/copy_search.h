// Finds the packets of a deletion whose timestamps lie outside its times. Two publishers stamp one payload differently,
// so near either time a copy or a fill can have such a timestamp, and a replay would still return that content.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "archive/deletion/deletion_plan.h"
#include "archive/replay/assembly_scan.h"
#include "archive/replay/output_slice.h"

namespace feedrelay {

// Assembles the epochs around both times as a replay does, but over kMaxInputLag at any packet rate.
class CopySearch {
 public:
  // Consecutive packets of one epoch.
  struct Copies {
    EpochId epoch{};
    SequenceRange range;
    WallTime first_timestamp;
    WallTime last_timestamp;
  };

  // `plan` has only the feed of `selection`, and outlives the search. Unless it resumes a deletion, the result also has
  // the fills that a replay of `selection` returns.
  CopySearch(RecordingSurvey& survey, Duration timeout, const Selection& selection, const DeletionPlan& plan);

  // Returns when to call it again.
  Instant poll(Instant now);
  // Set once the search has ended.
  const std::optional<Result<std::vector<Copies>>>& get_result() const { return result_; }
  // For the survey's callbacks.
  ReplayFetcher& get_fetcher() { return fetcher_; }

 private:
  // One time of the selection.
  struct Border {
    WallTime time;
    TimeBoundary MergedEpoch::*boundary = nullptr;
    Duration estimated_span{};  // At an epoch's mean rate. It doubles until the packets cover the context's span.
  };
  struct ScannedPacket {
    WallTime timestamp;
    std::optional<std::pair<size_t, Sequence>> original;  // Of a duplicate, with its part index.
    bool is_erased = false;
    bool is_aired_fill = false;     // Lying between erased packets is no reason to erase it.
    bool is_withheld_tail = false;  // It is erased by its timestamp, although the plan leaves it open.
    // On the common axis. Set for an alternate that a replay would insert into a break at that time.
    std::optional<WallTime> fill_time;
  };

  void start_scan();
  RangeSet find_candidates(const MergedEpoch& epoch) const;
  void add_step(const ReplayAssembler::Step& step);
  bool has_covered_span() const;
  void add_output_packet(WallTime time, bool is_erased);
  void mark_copies();
  // Erases the packets that meet `predicate`, and those between two of them.
  void add_ranges(size_t part_index, const std::function<bool(const ScannedPacket&)>& predicate);
  void add_copies();

  ReplayFetcher fetcher_;
  const ChainSelection selection_;
  const DeletionPlan& plan_;
  std::map<EpochId, RangeSet> erased_;
  std::deque<Border> borders_;  // The next seven fields belong to the first.
  std::map<EpochId, SequenceRange> context_;
  ReplayParts parts_;
  std::optional<OutputSlice> slice_;
  std::optional<AssemblyScan> scan_;
  std::vector<absl::btree_map<Sequence, ScannedPacket>> packets_;  // By part index.
  std::optional<std::pair<WallTime, bool>> last_output_;           // Its time, and whether it is erased.
  RangeSet erased_times_;                                          // The breaks that the deletion makes, as in AirTime.
  std::vector<Copies> copies_;
  std::optional<Result<std::vector<Copies>>> result_;
};

}  // namespace feedrelay
