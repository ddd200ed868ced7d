// The marks of a spool's epochs. Each is kept, also across restarts, until two archives have synced its end.
#pragma once

#include <memory>

#include "archive/protocol/epoch_marks.h"
#include "archive/save/epoch_bounds.h"
#include "archive/save/file_write_state.h"
#include "archive/storage/disk.h"
#include "archive/storage/log_index.h"
#include "core/feed/publication_state.h"
#include "core/wire/packet.h"

namespace feedrelay {

class SpoolMarks {
 public:
  static constexpr const char* kFileName = "marks.v1";

  // Starts to load the file. The owner of `disk` runs its completions, and not after destroying this.
  SpoolMarks(Disk& disk, std::shared_ptr<const PublicationState> publication);

  void add_packet(Instant now, const PacketHeader& header);
  // The log lacks a packet of add_packet, so a later publisher could not tell from it where the epochs begin and end.
  void record_bounds();
  // No packet of the current epoch follows.
  void end_epoch();
  // An earlier publisher has left packets of `epoch` up to `end`. `index` has the readable ones.
  void add_leftover_epoch(EpochId epoch, const StreamIndex& index, Sequence end);
  // The packets that `marks` describes are to be saved. `clock_offset` is their timestamps minus the monotonic clock.
  void add_tentative_epoch(EpochId epoch, const EpochMarks& marks, std::optional<Duration> clock_offset);
  // The spool has dropped the first packets of an epoch of add_tentative_epoch. A replay reports them as a gap.
  void record_lost_start(EpochId epoch);
  // Sets EpochMarks::latest_end_time of an earlier publisher's epoch.
  void set_latest_end_time(EpochId epoch, WallTime time) { find_or_add_leftover(epoch).marks.latest_end_time = time; }
  // Forgets `epoch`, if it has ended. Returns false if there was nothing to forget.
  bool release_epoch(EpochId epoch);
  void poll(Instant now);

  // `timestamp_correction` is that of the epoch's record.
  std::optional<EpochMarks> describe_epoch(EpochId epoch, Duration timestamp_correction) const;
  // As in OfferedEpoch.
  std::optional<WallTime> read_epoch_clock(Instant now, EpochId epoch, Duration timestamp_correction) const;
  // Calls `visit(epoch, marks)` for each epoch, the oldest first. The timestamps are not corrected.
  template <class Visitor>
  void visit_epochs(const Visitor& visit) const {
    for (const Entry& entry : entries_) visit(entry.epoch, entry.marks);
  }
  // The oldest first.
  std::vector<EpochId> list_ended_epochs() const;
  bool is_loaded() const { return is_loaded_; }
  // True once the file has been loaded, and every change since has been written.
  bool is_stored() const { return is_loaded_ && is_idle() && !write_state_.has_failed(); }
  bool has_write_failed() const { return write_state_.has_failed(); }
  // True if no ended epoch is left, in memory or in a file that can be written.
  bool is_drained() const;

 private:
  struct StoredClock {
    EpochId epoch{};
    uint64_t monotonic_clock_id = 0;
    Duration offset{};  // As Entry::clock_offset.

    template <class Visitor>
    void visit_fields(Visitor& visit) {
      visit(epoch, monotonic_clock_id, offset);
    }
  };
  struct StoredEpoch {
    EpochId epoch{};
    std::optional<EpochId> predecessor;
    std::optional<WallTime> latest_end_time;

    bool operator==(const StoredEpoch&) const = default;
    template <class Visitor>
    void visit_fields(Visitor& visit) {
      visit(epoch, predecessor, latest_end_time);
    }
  };
  struct Entry {
    EpochId epoch{};
    EpochMarks marks;  // Before the correction of timestamps.
    bool is_leftover = false;
    std::optional<Duration> clock_offset;  // Its timestamps minus the monotonic clock. Unknown after a reboot.
    std::optional<EpochBounds> bounds;
  };

  bool is_idle() const { return !write_state_.is_writing() && written_ == list_stored_epochs(); }
  void start_load();
  void adopt_bounds(const std::vector<EpochBounds>& epochs);
  std::vector<EpochBounds> list_bounds() const;
  void write_bounds(Instant now);
  Entry& find_or_add_leftover(EpochId epoch);
  void adopt_file(const std::vector<StoredEpoch>& stored, const std::vector<StoredClock>& clocks);
  std::vector<StoredEpoch> list_stored_epochs() const;
  std::vector<StoredClock> list_stored_clocks() const;
  void start_epoch(const PacketHeader& header);
  void measure_clock_leads(Entry& entry) const;

  Disk& disk_;
  const std::shared_ptr<const PublicationState> publication_;
  std::vector<Entry> entries_;                // The oldest first. Only the last one can be open.
  std::optional<EpochId> last_stored_epoch_;  // As loaded. It has ended before all input of this process.
  std::optional<EpochId> last_epoch_;         // Of this process, or else of the file.
  uint64_t input_run_ = 0;                    // Of `last_epoch_`.
  Duration stamping_offset_{};                // The last packet's timestamp minus the time at which it was added.
  bool is_loaded_ = false;
  Instant load_time_ = kNever;  // Of the next attempt.
  FileWriteState write_state_;
  std::vector<StoredEpoch> written_;  // By the last write, or as loaded.
  Duration stored_clock_lead_{};      // PublicationState::read_clock_lead at the last write.
  FileWriteState bounds_write_state_;
  std::vector<EpochBounds> written_bounds_;
  Instant update_time_ = kLongAgo;
};

}  // namespace feedrelay
