// One run of a feed's publisher as a node knows it: its packets, keys, heartbeat and clock.
#pragma once

#include <string_view>
#include <vector>

#include "core/feed/packet_ring.h"
#include "core/feed/source_clock.h"
#include "core/wire/link_messages.h"

namespace feedrelay {

// A revoked client knows the current key and the next one, so it is locked out after two periods at most.
inline constexpr Duration kKeyPeriod = 2s;

// A missing packet may share its timestamp with the packet before it, and must stay covered while clock offsets vary.
inline constexpr Duration kClockNoise = 6ms;
// A repair that was sent in time may arrive this long after its slot, and is then still within the tolerance of a
// release.
inline constexpr Duration kLateRepairTimeout = 8ms;

constexpr uint64_t get_key_generation(WallTime timestamp) {
  return static_cast<uint64_t>(timestamp.time_since_epoch() / kKeyPeriod);
}

// The low 16 bits of an epoch ID derive from the other bits and the feed's name, so that a publisher cannot choose an
// ID of another feed.
EpochId make_epoch_id(std::string_view feed, uint64_t random_bits);

class Epoch {
 public:
  Epoch(const EpochInfo& info, const FeedParameters& parameters);

  // The keys in it are those of packets that have not expired, in ascending order.
  const EpochInfo& get_info() const { return info_; }
  EpochId get_id() const { return info_.id; }
  const PacketRing& get_ring() const { return ring_; }

  Instant get_slot(WallTime timestamp) const { return Instant{timestamp.time_since_epoch()} + slot_offset_; }
  Instant get_slot(const Packet& packet) const { return get_slot(packet.get_header().timestamp); }
  // The inverse of get_slot.
  WallTime get_timestamp(Instant slot) const { return WallTime{(slot - slot_offset_).time_since_epoch()}; }
  // The slot of the newest moment at which the publisher is known to have run.
  Instant get_last_slot() const { return get_slot(info_.heartbeat); }
  // The slot of the earliest moment at which it is known to have run.
  Instant get_start_slot() const { return get_slot(start_); }
  // Includes the held packets that are newer than the heartbeat.
  EpochSummary get_summary() const;
  // Time to the slot when the last heartbeat arrived: what the hops up to here have left of the delay.
  Duration get_arrival_margin() const { return arrival_margin_; }
  // The declared bitrate, or the measured one if that is higher, with all headers.
  DataRate get_wire_rate() const { return wire_rate_; }
  // Of the held packets, with all headers.
  double get_mean_wire_size() const;
  const MediaKey* find_key(WallTime timestamp) const;
  uint64_t get_key_end() const { return info_.keys.empty() ? 0 : info_.keys.back().generation + 1; }

  // The oldest packet that is needed for every slot from `slot` on: the last one before it, which proves that none in
  // between is missing. If there is none, the first packet. Null if the ring is empty.
  const Packet* find_start(Instant slot) const;
  // Whoever has the replaced epoch up to `slot` loses its packets after the cut, and needs this one from the result on.
  Instant extend_to_cut(Instant slot) const;
  // A lower bound for the slot of the first missing packet from `slot` on, or kNever if none is missing.
  Instant find_first_missing_slot(Instant slot) const;
  // The interval around `slot` in which the held packets show that there is no keyframe, if a subscriber whose first
  // slot is `slot` may skip it.
  std::optional<KeyframeInterval> find_skippable_interval(Instant slot) const;

  // A subscriber starts at a keyframe. If its first slot is within `interval`, no packet before its end is missing.
  void skip_interval(const KeyframeInterval& interval, Instant first_slot);
  // Takes the newer heartbeat and the unknown keys of `info`.
  void merge_info(Instant now, const EpochInfo& info);
  void update_clock(Instant now, const EpochInfo& info, const HostClock& host_clock);
  void set_parameters(const FeedParameters& parameters);
  void start_slewing() { clock_.start_slewing(); }
  // False for a duplicate, an expired packet, or one over the memory limit.
  bool insert(Instant now, const Packet& packet);
  // As insert, but faster, for the prefix of `packets` that continues the ring without a hole. Returns that prefix.
  std::span<const Packet* const> append_run(Instant now, std::span<const Packet* const> packets);
  void expire(Instant now);
  // True if a heartbeat whose slot has passed followed the last packet, so that none is due, held or not.
  bool is_source_silent(Instant now) const { return get_slot(publication_heartbeat_) < now; }
  // A standby has taken over. The epoch ends at `cut`, whatever its publisher has sent or still sends.
  void truncate(const EpochCut& cut);
  // The same for a cut that arrives long after its takeover. The epoch keeps its held packets
  // up to the first missing one whose slot has not passed.
  void truncate_late(Instant now, const EpochCut& cut);
  // Unlike expire, keeps no packet with a timestamp before `time`.
  void discard_before(WallTime time) {
    if (const Packet* last = ring_.find_last_before(time))
      ring_.remove_before(ring_.find_held(last->get_header().sequence + 1));
  }

  // Packets before `sendable_end` have been offered to downstream peers. Those that arrive later are logged in
  // `late_arrivals`. Both belong to the feed's FeedOutput.
  Sequence sendable_end = 0;
  std::vector<Sequence> late_arrivals;

 private:
  static constexpr Sequence kNoCut = ~Sequence{0};

  void discard_after_clock_setback(Instant now);
  void measure_rate(WallTime timestamp, uint64_t packet_count, uint64_t payload_bytes);
  // Wire bytes per payload byte in the current rate window.
  void measure_burst_rate();
  double get_header_factor() const;
  bool is_skippable(const KeyframeInterval& interval, Instant first_slot) const;
  bool is_insertable(Instant now, const Packet& packet) const;

  EpochInfo info_;
  FeedParameters parameters_;
  PacketRing ring_;
  SourceClock clock_;
  Sequence cut_end_ = kNoCut;
  WallTime start_{kNever.time_since_epoch()};
  WallTime skip_end_;
  WallTime publication_heartbeat_;  // The first with the current published_end.
  Duration slot_offset_{};
  Duration arrival_margin_{};
  uint64_t max_payload_bytes_ = 0;

  DataRate wire_rate_;
  DataRate burst_rate_;  // The lowest wire rate that carries the published packets within one delay.
  WallTime rate_window_start_;
  uint64_t rate_window_packets_ = 0;
  uint64_t rate_window_payload_bytes_ = 0;

  Duration highest_clock_offset_ = kLongAgo.time_since_epoch();  // Decays at the rate of any possible drift.
  Instant setback_check_time_ = kLongAgo;
};

}  // namespace feedrelay
