// A payload on its way from an input to the publisher.
#pragma once

#include <vector>

#include "base/address.h"
#include "base/bytes.h"
#include "base/units.h"

namespace feedrelay {

// Distinguishes the senders that reach one input.
struct SourceId {
  SocketAddress address;   // Unspecified for RIST, whose flow may arrive from several.
  uint32_t stream_id = 0;  // RTP's SSRC or RIST's flow ID.

  bool operator==(const SourceId&) const = default;
};

struct InputPacket {
  Instant arrival_time;
  Buffer payload;
  bool is_keyframe = false;
  SourceId source;
  uint32_t lost_count = 0;  // The sender's packets directly before this one that never arrived, if the protocol tells.
};

using InputPackets = std::vector<InputPacket>;

}  // namespace feedrelay
