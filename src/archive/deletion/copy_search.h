// Finds the copies of a deletion's packets in other epochs. Two publishers stamp one payload differently, so near
// either time of the selection a copy can lie outside it, and a replay would return it in place of the deleted packet.
#pragma once

#include <deque>

#include "archive/replay/replay_assembler.h"
#include "archive/replay/replay_fetcher.h"

namespace feedrelay {

// Assembles the epochs around both times as a replay does.
class CopySearch {
 public:
  // Consecutive packets of one epoch that a replay leaves out, because it returns a selected packet for each.
  struct Copies {
    EpochId epoch{};
    SequenceRange range;
    WallTime first_timestamp;
    WallTime last_timestamp;
  };

  // `epochs` has only the feed of `selection`. `selected` is what the deletion names without the copies.
  CopySearch(RecordingSurvey& survey, Duration timeout, const Selection& selection, const MergedEpochs& epochs,
             const std::vector<EpochRange>& selected);

  // Returns when to call it again.
  Instant poll(Instant now);
  // Set once the search has ended. The copies are not among the selected packets.
  const std::optional<Result<std::vector<Copies>>>& get_result() const { return result_; }
  // For the survey's callbacks.
  ReplayFetcher& get_fetcher() { return fetcher_; }

 private:
  bool is_selected(size_t part_index, Sequence sequence) const;
  void add_copy(const ReplayAssembler::Step& step);
  Instant read_part(Instant now, size_t part_index);

  ReplayFetcher fetcher_;
  std::map<EpochId, RangeSet> selected_;
  std::deque<ReplayParts> plans_;  // One per time. `assembler_` reads the first.
  std::optional<ReplayAssembler> assembler_;
  std::vector<Copies> copies_;
  std::map<EpochId, size_t> last_copy_indexes_;  // Into `copies_`.
  std::optional<Result<std::vector<Copies>>> result_;
};

}  // namespace feedrelay
