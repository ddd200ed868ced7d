// Finds the parts of a standby's copy of the stream that the feed lacks, so that the standby saves them. A takeover
// supplies only those whose slots are still to come.
#pragma once

#include <deque>
#include <optional>

#include "roles/protocol/input_history.h"
#include "roles/protocol/publish_messages.h"

namespace feedrelay {

class DropoutDetector {
 public:
  // The ingests have found the input of `arrival_time` among their anchors. The times do not decrease.
  void add_probe_match(Instant arrival_time);
  // Continues the comparison up to the last position that both inputs had before `end_time`. Returns true if the feed
  // lacks a part of that input which has arrived after `saved_time`.
  bool compare_input(const InputHistory& history, const std::deque<Checkpoint>& checkpoints, Instant end_time,
                     Instant saved_time);
  // True if more input follows that position and `saved_time` than a copy has between two matches.
  bool has_unmatched_input(const InputHistory& history, Instant saved_time) const;
  // The arrival time of that position.
  Instant get_compared_time() const { return last_match_ ? last_match_->arrival_time : kLongAgo; }

 private:
  struct Match {
    uint64_t end_index = 0;  // As InputHistory::get_index, of the next entry.
    Instant arrival_time;
    std::optional<Checkpoint> checkpoint;  // Empty for a probe.
  };

  static bool has_dropout(const InputHistory& history, const Match& previous, const Match& next, Instant saved_time);

  std::optional<Match> last_match_;
  std::deque<Instant> probe_times_;  // Until a checkpoint matches.
};

}  // namespace feedrelay
