// Merges the two legs of one RTP stream (SMPTE ST 2022-7).
//
// Arrival times follow one leg, the reference. A packet from the other leg gets the time at which the reference would
// have delivered it, so neither a loss nor the failure of a leg shifts the stream. journal/rtp-merging.md has the
// reasons.
#pragma once

#include <array>
#include <deque>
#include <optional>

#include "media/common/outage_estimator.h"
#include "media/mpegts/keyframe_marker.h"
#include "media/switching/input_combiner.h"

namespace feedrelay {

// How long a packet waits for a predecessor that only the later leg can still deliver.
Duration get_merge_timeout(Duration delay);

class RtpMerger final : public InputCombiner {
 public:
  static constexpr size_t kLegCount = 2;

  // Each leg's packets are in order, and have `rtp`. In the output, `lost_count` counts those that both legs lost.
  void add_packet(Instant now, size_t input_index, InputPacket packet) override;
  Instant take_packets(Instant now, Duration delay, bool is_ending, InputPackets& output) override;
  std::optional<HeldPacket> reserve_held_packet(size_t index) override {
    return index < marker_.get_held_count() ? std::optional(marker_.get_held_packet(index)) : std::nullopt;
  }
  std::vector<UndecidedPacket> list_undecided_packets(Instant now) override;

  // The process has not run for up to `duration`, so the packets that fill a hole may still be unread.
  void note_stall(Instant now, Duration duration) {
    stall_start_time_ = now - duration;
    stall_end_time_ = now;
  }
  // Returns how many packets were dropped since the last call, because they belong to another stream than the output's.
  uint64_t take_stray_count() { return std::exchange(stray_count_, 0); }
  // How much later leg 1 is than leg 0, while both deliver.
  std::optional<Duration> get_skew() const;

 private:
  struct Entry {
    Instant read_time;
    size_t fingerprint = 0;
    InputPacket packet;
  };
  struct Leg {
    std::deque<Entry> entries;
    size_t unlisted_count = 0;       // Of the last added packets, which list_undecided_packets has not passed.
    std::optional<Duration> offset;  // Its arrival times minus those of the output.
    Instant arrival_time = kLongAgo;
    Instant read_time = kLongAgo;
    std::optional<RtpHeader> last_header;  // Of the last packet that has left `entries`, if it was of the output's run.

    Instant get_first_time() const { return entries.front().packet.arrival_time - offset.value_or(0s); }
    const RtpHeader& get_first_header() const { return *entries.front().packet.rtp; }
  };
  struct HistoryEntry {
    Instant arrival_time = kLongAgo;
    std::optional<size_t> fingerprint;  // Nothing for a sequence number that was skipped.
    size_t leg_index = 0;
  };

  Instant merge_packets(Instant now, Duration timeout, Duration max_lag);
  Instant start_stream(Instant now, Duration timeout);
  void discard_repeated_packets(size_t leg_index);
  bool is_late_copy(const Leg& leg) const;
  void measure_offset(size_t leg_index, const Entry& entry, const HistoryEntry& original);
  // How many packets lie between the output and the first packet of `leg`. Above 65,535 for another SSRC.
  uint32_t get_distance(const Leg& leg) const;
  // How many of those numbers either leg knows as parity.
  uint32_t count_parity(const Leg& leg) const;
  Instant get_hole_deadline(size_t leg_index, Duration timeout, Duration max_lag) const;
  void release_first_packet(Instant now, size_t leg_index);

  std::array<Leg, kLegCount> legs_;
  size_t reference_index_ = 0;
  std::optional<RtpHeader> next_;                              // What continues the output.
  std::vector<HistoryEntry> history_{size_t{UINT16_MAX} + 1};  // By sequence number.
  OutageEstimator outage_estimator_;
  Instant output_time_ = kLongAgo;
  Instant stall_start_time_ = kLongAgo;
  Instant stall_end_time_ = kLongAgo;
  uint64_t stray_count_ = 0;
  KeyframeMarker marker_;
};

}  // namespace feedrelay
