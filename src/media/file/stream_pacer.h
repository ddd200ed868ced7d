// Gives each chunk of a file or pipe the time at which it is published: by PCR for MPEG-TS, otherwise at a fixed rate.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <set>

#include "media/common/input_packet.h"
#include "media/mpegts/ts_framer.h"

namespace feedrelay {

class StreamPacer {
 public:
  explicit StreamPacer(DataRate declared_rate) : declared_rate_(declared_rate), rate_(declared_rate) {}

  void set_declared_rate(DataRate rate) {
    declared_rate_ = rate;
    if (!has_measured_rate_) rate_ = rate;
  }

  // Both append the chunks whose times are known to `output`. The times never decrease and are not before `now`, so a
  // source that is no faster than real time is not held back. A chunk of MPEG-TS waits for the next PCR, or for flush.
  void add_chunk(Instant now, Buffer chunk, InputPackets& output);
  void flush(Instant now, InputPackets& output);

  // After a flush: the following chunks are of another writer. The rate, the PCR and the lateness belong to the stream,
  // so they are kept only if that writer continues its continuity counters or its PCR.
  void restart_schedule() { boundary_ = WriterBoundary(); }
  // Makes the following chunks due earlier by `duration`, for a live source whose clock is fast.
  void advance_schedule(Duration duration) {
    if (ideal_time_ != kLongAgo) ideal_time_ -= duration;
  }
  DataRate get_rate() const { return rate_; }
  // By how much the chunks that wait for a PCR can be due after those that are scheduled.
  Duration estimate_hold_time() const;

 private:
  // The PCRs of another PID since the last one of pcr_pid_.
  struct OtherClock {
    uint16_t pid = 0;
    uint64_t first_pcr = 0;
    size_t first_offset = 0;  // bytes_since_pcr_ at first_pcr.
  };

  // From a change of the writer until it is decided whether the stream continues.
  struct WriterBoundary {
    std::set<uint16_t> pids;  // Of the new writer.
    bool has_counter_step;    // The first packet of one of them does not continue its continuity counter.
  };

  void check_counter(const TsPacket& packet);
  bool continues_stream(Duration pcr_interval) const;
  void finish_boundary(bool is_same_stream);
  bool is_continuous(Duration pcr_interval) const;
  Duration estimate_queued_duration() const;
  std::optional<uint64_t> find_pcr(Bytes chunk);
  bool take_other_clock(uint16_t pid, uint64_t pcr);
  void schedule_chunks(Instant now, Duration duration, Duration min_duration, InputPackets& output);

  TsFramer framer_;
  DataRate declared_rate_;
  DataRate rate_;  // For chunks that are not between two PCRs: the rate between the last two, if there were any.
  bool has_measured_rate_ = false;
  std::deque<Buffer> chunks_;
  Instant queue_time_;  // Of the first chunk.
  size_t queued_bytes_ = 0;
  std::optional<uint16_t> pcr_pid_;
  std::optional<uint64_t> previous_pcr_;
  std::optional<OtherClock> other_clock_;
  size_t bytes_since_pcr_ = 0;
  // A unit is a PES packet, a table or a null packet. Unlike the bitrate, their rate does not jump at a keyframe.
  size_t queued_unit_count_ = 0;
  size_t units_since_pcr_ = 0;
  size_t interval_unit_count_ = 0;  // In pcr_interval_; 0 if rate_ is not from that interval.
  Duration pcr_interval_{};         // Between the last two PCRs.
  Duration previous_step_{};        // As pcr_interval_, but also of a splice.
  Duration duration_since_pcr_{};   // Already given to chunks.
  Instant ideal_time_ = kLongAgo;   // When the last chunk was due by the stream's own clock.
  Instant scheduled_time_ = kLongAgo;
  std::array<std::optional<uint8_t>, kNullPid> counters_;  // The last continuity counter of each PID.
  std::optional<WriterBoundary> boundary_;
};

}  // namespace feedrelay
