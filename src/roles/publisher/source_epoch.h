// The publisher's current epoch: its sequence numbers, timestamps, heartbeat and keys.
#pragma once

#include <functional>

#include "core/base/host_clock.h"
#include "core/feed/feed.h"

namespace feedrelay {

// What a publisher may ask its input. Each is optional.
struct InputQueries {
  // How long the input can hold a packet that it has received.
  std::function<Duration()> get_delay;
  // While packets wait to be read: a time before which none of them has arrived. Otherwise kNever.
  std::function<Instant()> get_unread_time;
};

class SourceEpoch {
 public:
  // Timestamps are the monotonic clock plus `clock_offset`.
  SourceEpoch(EpochId id, Sequence first_sequence, Duration clock_offset, const std::optional<EpochCut>& cut = {},
              const std::optional<EpochCut>& inherited_cut = {})
      : info_{.id = id,
              .first_sequence = first_sequence,
              .published_end = first_sequence,
              .clock_offset = clock_offset,
              .cut = cut,
              .inherited_cut = inherited_cut} {}

  EpochId get_id() const { return info_.id; }
  const std::optional<EpochCut>& get_cut() const { return info_.cut; }
  Sequence get_published_end() const { return info_.published_end; }
  Duration get_clock_offset() const { return info_.clock_offset; }
  WallTime get_timestamp(Instant time) const { return WallTime{time.time_since_epoch() + info_.clock_offset}; }
  // kLongAgo without packets.
  Instant get_first_arrival_time() const { return first_arrival_time_; }
  bool has_key(WallTime timestamp) const { return get_key_generation(timestamp) < key_end_; }
  void set_join_flags(JoinFlags flags) { info_.join_flags = flags; }

  // Takes the next sequence number. `arrival_time` never decreases.
  PacketHeader make_header(Instant arrival_time, bool is_keyframe, uint8_t rtp_step = 0) {
    if (first_arrival_time_ == kLongAgo) first_arrival_time_ = arrival_time;
    last_arrival_time_ = arrival_time;
    return {info_.id, info_.published_end++, get_timestamp(arrival_time), is_keyframe, rtp_step};
  }

  // Advances the heartbeat in `feed`, and generates keys one period ahead so that they reach subscribers before they
  // are needed. With `is_finished`, the heartbeat stops once it has passed the last packet.
  void update_feed(Instant now, Feed& feed, const HostClock& host_clock, bool is_finished,
                   const InputQueries& input = {}) {
    const WallTime wall_time = get_timestamp(now);
    const WallTime heartbeat = get_timestamp(update_heartbeat_time(now, input));
    if (!is_finished || info_.heartbeat <= get_timestamp(last_arrival_time_)) info_.heartbeat = heartbeat;
    key_end_ = std::max(key_end_, get_key_generation(wall_time - feed.get_parameters().delay));
    for (; key_end_ <= get_key_generation(wall_time) + 1; ++key_end_)
      info_.keys.push_back({key_end_, MediaKey::generate()});
    info_.clock_error = host_clock.max_error + std::chrono::abs(host_clock.offset - info_.clock_offset);
    feed.merge_epoch(now, info_, false);
    info_.keys.clear();
  }

 private:
  // An idle publisher updates its feed several times in this interval.
  static constexpr Duration kMinStallDuration = 500ms;
  // Enough to read the receive buffer, and for the next frame, whose first datagram tells of an overflow.
  static constexpr Duration kInputDrainTime = 100ms;
  // Longer than the time between frames, and shorter than any silence that a subscriber acts on. It saves a system
  // call.
  static constexpr Duration kMaxUncheckedSilence = 50ms;

  // A heartbeat claims that no further input has arrived before it. A process that lacks CPU time may have
  // left some unread, and after a stall the kernel may have dropped some.
  // An input whose buffer has run empty in the stall may hold those packets for its whole delay, and librist holds
  // those behind a loss for twice as long.
  Instant update_heartbeat_time(Instant now, const InputQueries& input) {
    if (now - kMinStallDuration > update_time_) {
      const Duration input_delay = input.get_delay ? input.get_delay() : Duration{};
      drain_time_ = now + kInputDrainTime + (now - input_delay > update_time_ ? 2 * input_delay : Duration{});
    }
    update_time_ = now;
    Instant read_time = now < drain_time_ ? kLongAgo : now;
    if (input.get_unread_time && read_time - kMaxUncheckedSilence > last_arrival_time_)
      read_time = std::min(read_time, input.get_unread_time());
    heartbeat_time_ = read_time < now ? std::max({heartbeat_time_, last_arrival_time_, read_time}) : now;
    return heartbeat_time_;
  }

  EpochInfo info_;
  uint64_t key_end_ = 0;
  Instant first_arrival_time_ = kLongAgo;
  Instant last_arrival_time_ = kLongAgo;
  Instant update_time_ = kNever;
  Instant drain_time_ = kLongAgo;  // By then, the input of the last stall has been read.
  Instant heartbeat_time_ = kLongAgo;
};

}  // namespace feedrelay
