// Spools the input that waits for a change of encoder or for the later leg of a merge. It has no position in the
// publisher's epoch yet, and may never get one. If the publisher is killed, the next one saves it as a tentative epoch.
//
// A packet is decided once the epoch has a later timestamp. The log shows that by itself, so no wait costs a sync.
#pragma once

#include <set>

#include "archive/save/tentative_epochs.h"

namespace feedrelay {

class UndecidedInput {
 public:
  // `log` and `tentative` outlive this.
  UndecidedInput(std::string feed, SegmentLog& log, TentativeEpochs& tentative)
      : feed_(std::move(feed)), log_(log), tentative_(tentative) {}

  // `header` has the publisher's epoch. Its sequence number is ignored.
  void add_packet(const PacketHeader& header, Bytes payload);
  // Writes the added packets, and removes those that precede `decided_time`, or are not of `epoch`.
  void write_packets(std::optional<EpochId> epoch, WallTime decided_time);

  bool is_undecided_stream(const StreamKey& stream) const { return stream.feed == undecided_feed_; }
  // An earlier publisher has left `stream`. Its epoch has spooled packets up to `decided_time`.
  void restore_stream(const StreamKey& stream, WallTime decided_time);
  // True for the tentative epochs of restore_stream, which need no record.
  bool is_restored(EpochId epoch) const { return restored_epochs_.contains(epoch); }
  bool is_restoring() const { return !leftovers_.empty(); }

 private:
  void restore_packets(EpochId epoch, const std::vector<PacketRun>& runs, WallTime decided_time);
  // Returns true if `epoch` has no undecided packet left.
  bool remove_packets(EpochId epoch, WallTime decided_time);

  const std::string feed_;
  const std::string undecided_feed_ = feed_ + "/undecided";
  SegmentLog& log_;
  TentativeEpochs& tentative_;

  EpochId batch_epoch_{};
  PacketRun batch_;
  Sequence next_sequence_ = 0;
  WallTime last_timestamp_;  // Of `batch_epoch_`.
  std::set<EpochId> written_epochs_;
  // The streams of restore_stream, each with its tentative epoch once it is read.
  std::map<EpochId, std::optional<EpochId>> leftovers_;
  std::set<EpochId> restored_epochs_;
};

}  // namespace feedrelay
