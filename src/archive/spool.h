// A publisher's unsaved packets, on disk.
#pragma once

#include <map>
#include <memory>

#include "archive/archive_messages.h"
#include "storage/segment_log.h"

namespace feedrelay {

// Packets are written at once, so that they survive SIGKILL, but synced only while saving lags: ordinarily their
// segment is removed before the kernel writes it out.
class Spool {
 public:
  Spool(std::string feed, std::unique_ptr<Disk> disk, uint64_t max_bytes, uint64_t seed);

  void add_packet(Instant now, const PacketHeader& header, Bytes payload);
  RangeSet select_unsaved(EpochId epoch, const RangeSet& ranges) const;
  // Stops keeping `ranges`, and returns those of them that were unsaved.
  RangeSet release_packets(EpochId epoch, const RangeSet& ranges);
  // Call the first before reading from the log, and the second after.
  void run_completions(Instant now);
  Instant poll(Instant now);

  // The current epoch, and as many of the earlier ones as an offer may hold.
  std::vector<OfferedEpoch> describe_epochs(Instant now) const;
  Duration get_save_lag(Instant now) const;
  // The mean since the current epoch began.
  DataRate get_input_rate(Instant now) const;
  uint64_t count_unsaved_packets() const;
  uint64_t get_unspooled_count() const { return refused_count_ + log_.get_counters().dropped_packets; }
  bool is_drained() const;
  // Why packets are not being spooled. Empty if they are.
  std::string describe_failure(Instant now) const;
  SegmentLog& get_log() { return log_; }
  const SegmentLog& get_log() const { return log_; }

 private:
  const StreamIndex& get_stream(EpochId epoch) const { return log_.get_index().get_stream({feed_, epoch}); }
  void adopt_recovered_epochs();
  void append_batch(Instant now);
  void abandon_lost_packets(Instant now);

  const std::string feed_;
  const uint64_t max_bytes_;
  const std::unique_ptr<Disk> disk_;
  SegmentLog log_;
  bool has_adopted_ = false;

  std::map<EpochId, RangeSet> unsaved_;
  std::optional<EpochId> current_epoch_;
  Sequence epoch_start_ = 0;
  Sequence next_sequence_ = 0;
  Instant epoch_start_time_;
  uint64_t epoch_bytes_ = 0;
  PacketRun batch_;
  size_t previous_batch_bytes_ = 0;
  Duration source_clock_offset_{};  // A timestamp minus the local time of the same instant.

  uint64_t refused_count_ = 0;
  Instant refusal_time_ = kLongAgo;
  uint64_t abandoned_count_ = 0;
  std::map<EpochId, RangeSet> unspooled_ranges_;  // Unsaved and not in the spool, at the last check.
  Instant check_time_ = kLongAgo;
  Instant sync_time_ = kLongAgo;
};

}  // namespace feedrelay
