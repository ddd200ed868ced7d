#include "media/rtp_reorder_buffer.h"

#include <bitstream/ietf/rtp.h>

#include <algorithm>

namespace feedrelay {
namespace {

// RFC 5761, section 4: on a port that is shared with RTCP, these payload types are RTCP.
constexpr uint8_t kFirstRtcpType = 64;
constexpr uint8_t kLastRtcpType = 95;
// A sender counts as restarted, with another source ID or sequence number, once the previous one is silent this long.
constexpr Duration kRestartTimeout = 500ms;

}  // namespace

std::optional<RtpPacket> RtpPacket::parse(Bytes datagram) {
  const uint8_t* data = datagram.data();
  if (datagram.size() < RTP_HEADER_SIZE || !rtp_check_hdr(data)) return std::nullopt;
  if (rtp_get_type(data) >= kFirstRtcpType && rtp_get_type(data) <= kLastRtcpType) return std::nullopt;
  size_t header_size = RTP_HEADER_SIZE + 4 * size_t{rtp_get_cc(data)};
  if (rtp_check_extension(data)) {
    if (header_size + RTP_EXTENSION_SIZE > datagram.size()) return std::nullopt;
    header_size += RTP_EXTENSION_SIZE + 4 * size_t{rtpx_get_length(data + header_size)};
  }
  const size_t padding_size = rtp_check_padding(data) ? datagram.back() : 0;
  if (header_size + padding_size > datagram.size()) return std::nullopt;
  return RtpPacket{load_integer<uint32_t>(data + 8), rtp_get_seqnum(data),
                   datagram.subspan(header_size, datagram.size() - header_size - padding_size)};
}

void RtpReorderBuffer::add_packet(Instant arrival_time, const RtpPacket& packet, InputPackets& output) {
  const auto distance = static_cast<int16_t>(packet.sequence - static_cast<uint16_t>(next_sequence_));
  int64_t sequence = next_sequence_ + distance;
  if (packet.source_id != source_id_ || distance < 0) {
    // A new source takes over at once. A lower sequence number may be a straggler, so it does only after a silence.
    if (packet.source_id == source_id_ && arrival_time - accept_time_ < kRestartTimeout) return;
    expire_holes(kNever, output);
    source_id_ = packet.source_id;
    sequence = next_sequence_ = packet.sequence;
  }
  accept_time_ = arrival_time;
  waiting_packets_.try_emplace(sequence,
                               InputPacket{arrival_time, Buffer(packet.payload.begin(), packet.payload.end())});
  expire_holes(kLongAgo, output);
}

void RtpReorderBuffer::expire_holes(Instant now, InputPackets& output) {
  while (!waiting_packets_.empty() && (waiting_packets_.begin()->first == next_sequence_ || get_deadline() <= now)) {
    release_first_packet(output);
  }
}

Instant RtpReorderBuffer::get_deadline() const {
  return waiting_packets_.empty() ? kNever : waiting_packets_.begin()->second.arrival_time + timeout_;
}

void RtpReorderBuffer::release_first_packet(InputPackets& output) {
  auto node = waiting_packets_.extract(waiting_packets_.begin());
  lost_count_ += static_cast<uint64_t>(node.key() - next_sequence_);
  next_sequence_ = node.key() + 1;
  release_time_ = node.mapped().arrival_time = std::max(release_time_, node.mapped().arrival_time);
  output.push_back(std::move(node.mapped()));
}

}  // namespace feedrelay
