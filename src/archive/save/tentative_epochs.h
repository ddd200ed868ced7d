// The epochs of a spool that no archive may get yet, because it is undecided which of their packets are to be saved.
// They hold input that has no sequence number in an epoch of the publisher: see TentativeInput.
#pragma once

#include <functional>
#include <map>

#include "archive/protocol/epoch_marks.h"
#include "archive/storage/segment_log.h"
#include "core/feed/publication_state.h"

namespace feedrelay {

class TentativeEpochs {
 public:
  // Empty if the epoch has no record. Its packets are then discarded.
  using RecordFinder = std::function<std::optional<EpochRecord>(EpochId epoch, bool is_leftover)>;
  struct Decision {
    EpochId epoch{};
    RangeSet packets;            // To be saved. The others are removed from the log.
    EpochMarks marks;            // Of `packets`. Without a first sequence number if the log no longer has the start.
    uint64_t granted_count = 0;  // About so many of the others are within the clock's lag of the grant's start.
  };

  // `log` outlives this. Packets whose corrected timestamps are before `not_before` are not saved.
  TentativeEpochs(std::string feed, SegmentLog& log, WallTime not_before)
      : feed_(std::move(feed)), log_(log), not_before_(not_before) {}
  void set_not_before(WallTime time) { not_before_ = time; }

  // True for the packets of add_packet, also after the decision and after a restart.
  static bool is_tentative(const StreamIndex& index) { return index.get_epoch_start() == kUndecidedStart; }

  void add_packet(const PacketHeader& header, Bytes payload);
  void add_leftover_epoch(EpochId epoch) { epochs_[epoch].is_leftover = true; }
  bool contains(EpochId epoch) const { return epochs_.contains(epoch); }
  bool is_empty() const { return epochs_.empty(); }
  std::vector<EpochId> list_epochs() const;
  // When the oldest epoch of add_packet was first written, or kNever.
  Instant get_start_time() const;
  // With `needs_space`, it also removes the oldest segment of each epoch.
  void write_packets(Instant now, bool needs_space);
  // Removes the epochs that are decided. One with a provisional clock is not, and neither is `waiting_epoch`.
  std::vector<Decision> take_decisions(Instant now, const RecordFinder& find_record,
                                       std::optional<EpochId> waiting_epoch, Duration clock_lag);
  // When take_decisions has to be called again, other than after a completion of the disk.
  Instant get_deadline(Instant now) const;

 private:
  static constexpr Sequence kUndecidedStart = kEndOfSequences;

  struct FirstPacket {
    Sequence sequence = 0;
    WallTime timestamp;
  };
  struct Entry {
    PacketRun batch;
    bool is_leftover = false;  // Of an earlier publisher.
    Instant start_time = kNever;
    Instant discard_time = kNever;
    bool is_reading = false;
    std::optional<FirstPacket> first_granted;
  };

  const StreamIndex& get_stream(EpochId epoch) const { return log_.get_index().get_stream({feed_, epoch}); }
  std::optional<Decision> decide_epoch(EpochId epoch, Entry& entry, Duration timestamp_correction);
  uint64_t count_granted_packets(const Decision& decision, WallTime start_time) const;
  void read_first_packet(EpochId epoch, SequenceRange range, WallTime start_time);

  const std::string feed_;
  SegmentLog& log_;
  WallTime not_before_;
  std::map<EpochId, Entry> epochs_;
};

}  // namespace feedrelay
