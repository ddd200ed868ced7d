#include "media/common/peer_socket.h"

#include "platform/udp_sender.h"

namespace feedrelay {
namespace {

// An unpaced keyframe of 2 MB takes this long at 32 Mbit/s.
constexpr Duration kQueueTimeout = 500ms;
constexpr Duration kRetryInterval = 1ms;

}  // namespace

PeerSocket::PeerSocket(EventLoop& loop, UdpSocket socket, const Route& route, UdpSocket::ReceiveCallback on_receive)
    : socket_(std::move(socket)),
      route_(route),
      watcher_(loop, socket_.get_descriptor(),
               [this, callback = std::move(on_receive)](Instant) { socket_.receive(callback); }),
      retry_timer_(loop, [this](Instant now) { return send_queue(now); }) {}

void PeerSocket::send(Instant now, std::span<const Datagram> datagrams) {
  if (queue_.empty()) {
    datagrams = datagrams.subspan(send_until_full(datagrams));
    if (!datagrams.empty()) retry_timer_.set_deadline(now + kRetryInterval);
  }
  for (const Datagram& datagram : datagrams) {
    const uint8_t* bytes = datagram.body.data();  // UdpSocket::receive puts the tag after the body.
    queue_.push_back({now + kQueueTimeout, Buffer(bytes, bytes + datagram.get_size())});
  }
}

// Returns how many of the first `datagrams` are sent, or dropped for an error other than a full buffer.
size_t PeerSocket::send_until_full(std::span<const Datagram> datagrams) const {
  size_t count = 0;
  while (count < datagrams.size()) {
    const UdpSendResult result = send_until_error(socket_, route_, datagrams.subspan(count));
    count += result.sent_count;
    if (result.error == 0 || result.error == EAGAIN) break;
    ++count;
  }
  return count;
}

Instant PeerSocket::send_queue(Instant now) {
  for (; !queue_.empty(); queue_.pop_front()) {
    const Datagram datagram{queue_.front().bytes};
    if (now < queue_.front().expiry_time && send_until_full({&datagram, 1}) == 0) return now + kRetryInterval;
  }
  return kNever;
}

}  // namespace feedrelay
