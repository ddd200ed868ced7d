// Judges whether an encoder's stream is usable, from its packets alone.
//
// A packet has content if it carries part of a video or audio stream, in an undamaged stretch of MPEG-TS. Null
// packets, tables, data streams and bare PCRs are stuffing. In an input that has never been MPEG-TS, every packet has
// content.
#pragma once

#include <algorithm>
#include <string_view>

#include "media/common/input_packet.h"
#include "media/mpegts/program_tracker.h"
#include "media/mpegts/ts_framer.h"

namespace feedrelay {

enum class InputState : uint8_t {
  kWaiting,  // No content has arrived yet.
  kHealthy,
  kSilent,
  kStuffing,
  kDamaged,
  kStalled,  // Packets arrive, and the input does not release them.
};

// "waiting", "healthy", "silent", "stuffing", "damaged" or "stalled".
std::string_view get_state_name(InputState state);

// How long an input may lack content. A backup's packets are backdated by this much, which the `delay` must cover.
Duration get_input_timeout(Duration delay);

class InputHealth {
 public:
  void add_packet(const InputPacket& packet);
  // This process has resumed after a stall of `duration`, so the input's library needs time to release what has
  // arrived. Only the first of the calls without new content between them counts.
  void note_stall(Instant now, Duration duration);
  // As InputListener::on_stall.
  void note_input_stall(Instant end_time) { input_stall_end_time_ = std::max(input_stall_end_time_, end_time); }
  // Returns the deadline of the next call.
  Instant poll(Instant now, Duration timeout);

  InputState get_state() const { return state_; }
  bool is_healthy() const { return state_ == InputState::kHealthy; }
  // The arrival time of the last packet with content, or kLongAgo.
  Instant get_content_time() const { return content_time_; }
  // The arrival time of the packet that made the input healthy.
  Instant get_recovery_time() const { return recovery_time_; }

 private:
  // Random bytes pass the checks of one TS packet with a probability below 1/2.
  static constexpr size_t kMinIntactPackets = 32;

  bool read_content(const InputPacket& packet);

  TsFramer framer_;
  ProgramTracker programs_;
  bool is_transport_stream_ = false;
  bool is_intact_from_start_ = true;  // All input so far is well-formed MPEG-TS.
  size_t intact_count_ = 0;           // TS packets since the last damaged one.
  InputState state_ = InputState::kWaiting;
  Instant arrival_time_ = kLongAgo;
  Instant damage_time_ = kLongAgo;
  Instant content_time_ = kLongAgo;
  Instant recovery_time_ = kLongAgo;
  Instant stall_end_time_ = kLongAgo;
  Instant input_stall_end_time_ = kLongAgo;
  Instant catch_up_time_ = kLongAgo;  // Until then, the input is not judged.
  Instant overdue_time_ = kNever;     // When poll first found that the timeout had passed.
};

}  // namespace feedrelay
