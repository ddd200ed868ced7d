// Checks the lengths and counts in RTP and RTCP packets that librist 0.2.7 trusts.
#pragma once

#include <optional>

#include "core/base/bytes.h"

namespace feedrelay {

// `packet` is any byte string. It is valid if it is an RTP packet with a payload, or a compound RTCP packet.
bool is_valid_rist_packet(Bytes packet);
// `packet` is valid RTCP. Returns its flow ID if it has a source description with the SSRC of its first report.
std::optional<uint32_t> find_described_flow_id(Bytes packet);

}  // namespace feedrelay
