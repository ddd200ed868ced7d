// A payload on its way from an input to the publisher.
#pragma once

#include <optional>
#include <vector>

#include "core/base/address.h"
#include "core/base/bytes.h"
#include "core/base/units.h"

namespace feedrelay {

// Distinguishes the senders that reach one input.
struct SourceId {
  SocketAddress address;   // Unspecified for RIST, whose flow may arrive from several.
  uint32_t stream_id = 0;  // RTP's SSRC or RIST's flow ID.

  bool operator==(const SourceId&) const = default;
};

// After a stall of this process, packets may still be queued. An input gets this long to pass them on, before the clock
// alone decides that they are missing.
inline constexpr Duration kInputReadTimeout = 10ms;

// Longer than any pause between the frames of a running encoder.
inline constexpr Duration kTakeoverTimeout = 500ms;

struct RtpHeader {
  uint32_t source_id = 0;
  uint16_t sequence = 0;
  uint32_t timestamp = 0;
};

struct InputPacket {
  Instant arrival_time;
  Buffer payload;
  bool is_keyframe = false;
  SourceId source;
  uint32_t lost_count = 0;  // The sender's packets directly before this one that never arrived, if the protocol tells.
  std::optional<RtpHeader> rtp;  // From an rtp:// input.
  // The RTP sequence numbers since the previous packet that FEC or another payload type has used. They are not lost.
  std::vector<uint16_t> parity_sequences;
  bool follows_overflow = false;  // The kernel dropped datagrams before this one, because the socket's queue was full.
  // KeyframeMarker sets these two.
  bool starts_picture = false;
  size_t picture_tail_size = 0;  // The length of the payload up to its last part of a picture that began before it.
  bool follows_encoder_switch = false;  // InputSwitcher sets it.
};

using InputPackets = std::vector<InputPacket>;

// A packet that an input has not passed on yet.
struct HeldPacket {
  const InputPacket* packet = nullptr;
  bool is_keyframe_final = false;
};

}  // namespace feedrelay
