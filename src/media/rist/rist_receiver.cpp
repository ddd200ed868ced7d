#include "media/rist/rist_receiver.h"

#include <utility>

#include "media/rist/rist_tunnel.h"
#include "platform/udp_socket.h"

namespace feedrelay {

Result<> RistReceiver::start_receiving(const SocketAddress& address) {
  return start_rist_receiver(options_, *this).and_then([&](RistContext context) {
    context_ = std::move(context);
    return add_rist_peer(context_.get(), options_, address);
  });
}

// librist cannot report the port that it has bound, so a socket reserves one until then.
Result<SocketAddress> RistReceiver::start_listening() {
  const Result<UdpSocket> reservation = UdpSocket::open(SocketAddress::from_ipv4(INADDR_LOOPBACK, 0));
  if (!reservation) return tl::unexpected(reservation.error());
  reservation->set_address_reuse(true);
  return start_receiving(reservation->get_address()).map([&] { return reservation->get_address(); });
}

std::optional<uint32_t> RistReceiver::admit_packet(Instant now, Bytes packet) {
  const std::optional<uint32_t> mask = filter_packet(now, packet);
  if (mask) callbacks_.on_admit(packet);
  return mask;
}

std::optional<uint32_t> RistReceiver::filter_packet(Instant now, Bytes packet) {
  // GStreamer also reports for its retransmissions. librist would take their SSRC for a new flow, and delete the old
  // one.
  if (is_rist_rtcp(packet)) return has_retransmission_ssrc(packet) ? std::nullopt : std::optional(0U);
  const uint16_t sequence = read_rist_sequence(packet);
  const uint32_t timestamp = timestamp_mapper_.map_timestamp(now, sequence, read_rist_timestamp(packet));
  const uint32_t mask = timestamp ^ read_rist_timestamp(packet);
  // After a long outage, the sequence number alone may appear to step back.
  if (const int32_t released = released_sequence_; released >= 0 && static_cast<int16_t>(sequence - released) <= 0) {
    const std::optional<uint32_t> released_timestamp = timestamps_[static_cast<size_t>(released)];
    if (released_timestamp && static_cast<int32_t>(timestamp - *released_timestamp) <= 0) return std::nullopt;
  }
  const bool is_copy = std::exchange(timestamps_[sequence], timestamp) == timestamp;
  if (!is_first_transmission(packet)) return mask;
  if (sequence_count_ == 0) first_sequence_ = sequence;
  const auto step = static_cast<int16_t>(sequence - (first_sequence_ + sequence_count_ - 1));
  if (step > 0) sequence_count_ += static_cast<uint64_t>(step);
  return step > 0 || !is_copy ? std::optional(mask) : std::nullopt;
}

void RistReceiver::on_block(const rist_data_block& block) {
  released_sequence_ = static_cast<uint16_t>(block.seq);
  callbacks_.on_block(*this, block);
}

uint32_t RistReceiver::count_initial_losses(uint16_t first_sequence) const {
  const uint64_t sequence_count = sequence_count_;
  const auto count = static_cast<uint16_t>(first_sequence - first_sequence_);
  return count < sequence_count ? count : 0;
}

}  // namespace feedrelay
