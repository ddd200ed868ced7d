// A publisher's unsaved packets, on disk.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "archive/protocol/archive_messages.h"
#include "archive/save/epoch_record_file.h"
#include "archive/save/spool_links.h"
#include "archive/save/spool_marks.h"
#include "archive/save/tentative_epochs.h"
#include "archive/save/undecided_input.h"
#include "archive/storage/monitored_disk.h"
#include "archive/storage/segment_log.h"

namespace feedrelay {

// Packets are written at once, so that they survive SIGKILL, but synced only while archives lack them: ordinarily
// their segment is removed before the kernel writes it out.
class Spool {
 public:
  // `publication` describes the epochs that add_packet gets, and may be null. `not_before` is the grant's.
  Spool(std::string feed, std::unique_ptr<Disk> disk, uint64_t max_bytes, uint64_t seed,
        std::shared_ptr<const PublicationState> publication = nullptr, WallTime not_before = {});
  void set_not_before(WallTime time) { tentative_.set_not_before(not_before_ = time); }

  void add_packet(Instant now, const PacketHeader& header, Bytes payload);
  // As in Saver.
  void write_ahead(const PacketHeader& header, Bytes payload, bool is_keyframe_final);
  void add_tentative_packet(const PacketHeader& header, Bytes payload) { tentative_.add_packet(header, payload); }
  void add_undecided_packet(Instant arrival_time, Bytes payload, bool is_keyframe);
  // No packet follows.
  void finish() {
    marks_.end_epoch();
    is_finished_ = true;
  }
  // Two archives have synced the end of `epoch`.
  void release_end(EpochId epoch);
  RangeSet select_unsaved(EpochId epoch, const RangeSet& ranges) const;
  // Stops keeping `ranges`, and returns those of them that were unsaved.
  RangeSet release_packets(EpochId epoch, const RangeSet& ranges);
  // Two archives have the current epoch's packets below `end`, at least in memory.
  void set_received_end(Sequence end) { received_end_ = end; }
  // No archive uses the spool's disk, so a sync delays none.
  void set_disk_separate(bool is_separate) { is_disk_separate_ = is_separate; }
  // The live path has brought the packets below `end` of `epoch` to an archive.
  void note_live_end(Instant now, EpochId epoch, Sequence end);
  std::optional<EpochId> get_current_epoch() const { return current_epoch_; }
  // Call the first before reading from the log, and the second after. `wall_time` gives leftover packets their age.
  void run_completions(Instant now, WallTime wall_time = {});
  Instant poll(Instant now);

  // The current epoch, and as many of the earlier ones as an offer may hold.
  std::vector<OfferedEpoch> describe_epochs(Instant now) const;
  // True if `offered`, a result of describe_epochs, lets an archive record each epoch that the spool may still save.
  bool are_all_epochs_described(const std::vector<OfferedEpoch>& offered) const;
  // An offer from before this time lacks a part of the lineage of `epoch`.
  Instant get_lineage_change_time(EpochId epoch) const { return links_.get_change_time(epoch); }
  const std::optional<SpoolHistory>& get_history() const { return links_.get_initial_history(); }
  // To be added to the timestamps that the log returns.
  Duration get_timestamp_correction(EpochId epoch) const { return get_record(epoch).timestamp_correction; }
  // The age of the oldest unsaved packet, whether or not it is on disk.
  Duration get_save_lag(Instant now) const;
  // The unsaved packets of the current epoch that were added at about `time` or later.
  RangeSet select_unsaved_since(Instant time) const;
  // The age of the first of `packets`, which are unsaved and of the current epoch. Zero if there is none.
  Duration find_age(Instant now, const RangeSet& packets) const;
  // The mean since the current epoch began.
  DataRate get_input_rate(Instant now) const;
  uint64_t count_unsaved_packets() const;
  uint64_t get_unspooled_count() const { return refused_count_ + log_.get_counters().dropped_packets; }
  // The unsaved packets that no write has stored yet.
  uint64_t count_unwritten_packets() const;
  // The unsaved packets whose blocks are damaged.
  uint64_t count_damaged_packets() const;
  // The input that precedes the grant by the host's clock, and not by the nodes' clocks.
  uint64_t get_discarded_granted_count() const { return discarded_granted_count_; }
  // Empty unless that count has risen lately.
  std::string describe_discarded_input(Instant now) const;
  bool is_drained() const;
  // Why packets are not being spooled. Empty if they are.
  std::string describe_failure(Instant now) const;
  // Empty unless an I/O error hides spooled packets.
  std::string describe_read_error() const;
  // Empty unless the disk hangs.
  std::string describe_stall(Instant now) const;
  Disk& get_disk() { return disk_; }
  SegmentLog& get_log() { return log_; }
  const SegmentLog& get_log() const { return log_; }

 private:
  // Consecutive packets that were added at about the same time.
  struct Arrival {
    Instant time;
    EpochId epoch{};
    SequenceRange range;
  };

  bool is_own(EpochId epoch) const { return publication_ != nullptr && publication_->epochs.contains(epoch); }
  EpochRecord get_record(EpochId epoch) const;
  OfferedEpoch describe_epoch(Instant now, EpochId epoch, Sequence overdue_end) const;
  bool may_have_unoffered_input(Instant now) const;
  std::vector<EpochId> list_earlier_epochs() const;
  void rotate_offered_epochs(Instant now);
  RangeSet select_overdue_pending(Instant now, EpochId epoch) const;
  bool needs_sync(Instant now) const;
  std::optional<Duration> find_only_copy_sync_interval(Instant now) const;
  Instant sync_only_copy(Instant now);
  Duration measure_clock_lag(Duration host_offset) const;
  void count_discarded_input(Instant now, WallTime wall_time);
  bool is_clock_stored(EpochId epoch) const;
  // True if a write that the epoch records depend on has failed.
  bool are_records_blocked() const;
  bool is_cut_stored(EpochId epoch) const;
  std::vector<EpochId> list_recorded_epochs() const;
  bool is_tentative(EpochId epoch) const;
  void write_records(Instant now, bool needs_air_time);
  const StreamIndex& get_stream(EpochId epoch) const { return log_.get_index().get_stream({feed_, epoch}); }
  // Holds the packets that were written ahead without a final keyframe flag. The log cannot replace a packet.
  StreamKey get_provisional_stream(EpochId epoch) const { return {provisional_feed_, epoch}; }
  // The sequence numbers of `epoch` that may have been written ahead, and that add_packet has not reached.
  RangeSet get_ahead_range(EpochId epoch) const;
  // Those, and the unsaved ones.
  RangeSet get_kept_packets(EpochId epoch) const;
  void remove_released_packets(const StreamKey& stream);
  void append_ahead_batch();
  void discard_ahead_packets();
  void restore_provisional_packets(EpochId epoch, const RangeSet& packets);
  WallTime find_last_spooled_time(EpochId epoch) const;
  void write_undecided_packets();
  void adopt_recovered_epochs(Instant now, WallTime wall_time);
  void add_earlier_packets(Instant now, const StreamKey& stream, const RangeSet& packets, WallTime wall_time);
  void adopt_tentative_epochs(Instant now, WallTime wall_time);
  void update_provisional_clock(Duration host_offset);
  void finalize_leftover_epochs(Duration host_offset, WallTime host_time);
  void append_batch(Instant now);
  void abandon_lost_packets(Instant now);

  const std::string feed_;
  const std::string provisional_feed_ = feed_ + "/provisional";
  const uint64_t max_bytes_;
  WallTime not_before_;
  const std::shared_ptr<const PublicationState> publication_;
  MonitoredDisk disk_;
  EpochRecordFile record_file_;
  SpoolMarks marks_;
  SpoolLinks links_;
  SegmentLog log_;
  TentativeEpochs tentative_;
  UndecidedInput undecided_{feed_, log_, tentative_};
  bool has_adopted_ = false;
  bool is_finished_ = false;
  bool is_disk_separate_ = false;
  Instant start_time_ = kNever;                        // Of the first run_completions.
  std::optional<ProvisionalClock> provisional_clock_;  // Of the epochs of `publication_`.
  EpochRecords finalized_records_;                     // Replace the provisional ones that the file held at first.

  std::map<EpochId, RangeSet> unsaved_;
  std::deque<Arrival> arrivals_;       // From the oldest that has an unsaved packet.
  std::set<EpochId> added_epochs_;     // Those of add_packet and write_ahead.
  std::set<EpochId> restored_epochs_;  // Those of restore_provisional_packets.
  std::optional<EpochId> current_epoch_;
  Sequence epoch_start_ = 0;
  Sequence next_sequence_ = 0;
  Sequence received_end_ = 0;
  Sequence live_end_ = 0;
  Instant live_progress_time_ = kLongAgo;  // When `live_end_` last rose.
  Instant epoch_start_time_;
  WallTime last_timestamp_;
  uint64_t epoch_bytes_ = 0;
  PacketRun batch_;
  size_t previous_batch_bytes_ = 0;
  Duration source_clock_offset_{};  // A timestamp minus the local time of the same instant.

  std::optional<EpochId> ahead_epoch_;
  Sequence ahead_epoch_start_ = 0;
  WallTime ahead_timestamp_;  // Of the last packet that was written ahead.
  PacketRun ahead_batch_;

  size_t offer_start_index_ = 0;  // In list_earlier_epochs.
  Instant rotation_time_ = kLongAgo;
  bool has_released_earlier_epoch_ = false;  // Any packets or the end of one, since `rotation_time_`.

  uint64_t refused_count_ = 0;
  uint64_t recorded_unspooled_count_ = 0;  // At the last SpoolMarks::record_bounds.
  Instant refusal_time_ = kLongAgo;
  uint64_t abandoned_count_ = 0;
  std::map<EpochId, RangeSet> unspooled_ranges_;  // Unsaved and not in the spool, at the last check.
  Instant check_time_ = kLongAgo;
  Instant sync_time_ = kLongAgo;
  Instant only_copy_sync_time_ = kLongAgo;

  uint64_t seen_early_count_ = 0;  // Of PublicationState::discarded_early_count.
  uint64_t discarded_granted_count_ = 0;
  Instant granted_discard_time_ = kLongAgo;
};

}  // namespace feedrelay
