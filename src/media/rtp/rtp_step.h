// The order that the RTP sequence numbers of an input prove, which replay uses to merge two recordings.
#pragma once

#include <optional>

#include "core/wire/packet.h"
#include "media/common/input_packet.h"

namespace feedrelay {

// Returns PacketHeader::rtp_step of `packet`. `previous` is the RTP header of the packet that the publisher got before.
inline uint8_t get_rtp_step(const std::optional<RtpHeader>& previous, const InputPacket& packet) {
  if (!previous || !packet.rtp || packet.follows_encoder_switch || packet.rtp->source_id != previous->source_id)
    return 0;
  const auto step = static_cast<uint16_t>(packet.rtp->sequence - previous->sequence);
  // The numbers may have wrapped in an outage.
  return step <= kMaxRtpStep && packet.lost_count < step ? static_cast<uint8_t>(step) : 0;
}

}  // namespace feedrelay
