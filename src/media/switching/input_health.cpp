#include "media/switching/input_health.h"

#include <algorithm>

#include "media/common/source_selector.h"

namespace feedrelay {
namespace {

// Two frames at 24 frames/s, and their jitter.
constexpr Duration kMinInputTimeout = 100ms;
// For libsrt or librist to read what the kernel has queued during a stall, and to pass a packet that it has dropped.
constexpr Duration kMaxCatchUpTime = 200ms;

}  // namespace

std::string_view get_state_name(InputState state) {
  switch (state) {
    case InputState::kWaiting:
      return "waiting";
    case InputState::kHealthy:
      return "healthy";
    case InputState::kSilent:
      return "silent";
    case InputState::kStuffing:
      return "stuffing";
    case InputState::kStalled:
      return "stalled";
    case InputState::kDamaged:
      break;
  }
  return "damaged";
}

Duration get_input_timeout(Duration delay) { return std::clamp(delay / 5, kMinInputTimeout, kTakeoverTimeout); }

void InputHealth::add_packet(const InputPacket& packet) {
  arrival_time_ = packet.arrival_time;
  input_stall_end_time_ = kLongAgo;
  if (!read_content(packet)) return;
  if (!is_healthy()) recovery_time_ = arrival_time_;
  state_ = InputState::kHealthy;
  content_time_ = arrival_time_;
  overdue_time_ = kNever;
}

void InputHealth::note_stall(Instant now, Duration duration) {
  if (stall_end_time_ > content_time_) return;
  stall_end_time_ = now;
  catch_up_time_ = now + std::min(duration, kMaxCatchUpTime);
}

Instant InputHealth::poll(Instant now, Duration timeout) {
  if (state_ == InputState::kWaiting) return kNever;
  if (is_healthy()) {
    if (now < content_time_ + timeout) return content_time_ + timeout;
    if (now < catch_up_time_) return catch_up_time_;
    overdue_time_ = std::min(overdue_time_, now);
    if (now < overdue_time_ + kInputReadTimeout) return overdue_time_ + kInputReadTimeout;
  }
  if (now < input_stall_end_time_) {
    state_ = InputState::kStalled;
    return input_stall_end_time_;
  }
  // The last content is often followed by a little stuffing, which is not the cause.
  const Instant recent_time = now - timeout / 2;
  state_ = damage_time_ >= recent_time    ? InputState::kDamaged
           : arrival_time_ >= recent_time ? InputState::kStuffing
                                          : InputState::kSilent;
  return kNever;
}

// Returns whether `packet` has content.
bool InputHealth::read_content(const InputPacket& packet) {
  const std::span<const FramedPacket> ts_packets = framer_.add_datagram(packet.payload);
  bool has_content = false;
  for (const FramedPacket& framed : ts_packets) {
    programs_.add_packet(packet.arrival_time, framed.packet);
    has_content |= !framed.packet.payload.empty() && programs_.is_content_pid(framed.packet.pid);
  }
  intact_count_ += ts_packets.size();
  if (!framer_.is_synchronized() || framer_.has_damaged_packet()) {
    intact_count_ = 0;
    is_intact_from_start_ = false;
  }
  // Other data may look like MPEG-TS by chance, but not for this long.
  is_transport_stream_ |= intact_count_ >= kMinIntactPackets;
  if (is_intact_from_start_) return has_content;
  if (!is_transport_stream_) return !packet.payload.empty();
  if (intact_count_ == 0) damage_time_ = packet.arrival_time;
  return has_content && intact_count_ >= kMinIntactPackets;
}

}  // namespace feedrelay
