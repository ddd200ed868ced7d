#include "media/rist/rist_output_proxy.h"

#include "media/common/multicast.h"
#include "media/rist/rist_packet_validation.h"
#include "media/rist/rist_tunnel.h"

namespace feedrelay {
namespace {

// Returns one socket, or two on an even port and the next one.
Result<std::vector<UdpSocket>> open_loopback_sockets(bool is_pair) {
  constexpr int kMaxAttemptCount = 100;
  for (int attempt = 1;; ++attempt) {
    Result<UdpSocket> socket = UdpSocket::open(SocketAddress::from_ipv4(INADDR_LOOPBACK, 0));
    if (!socket) return tl::unexpected(socket.error());
    const uint16_t port = socket->get_address().port;
    std::vector<UdpSocket> sockets;
    sockets.push_back(std::move(*socket));
    if (!is_pair) return sockets;
    socket = UdpSocket::open(SocketAddress::from_ipv4(INADDR_LOOPBACK, port ^ 1));
    if (socket) {
      sockets.insert(port % 2 == 0 ? sockets.end() : sockets.begin(), std::move(*socket));
      return sockets;
    }
    if (attempt == kMaxAttemptCount) return tl::unexpected(socket.error());
  }
}

}  // namespace

Result<std::unique_ptr<RistOutputProxy>> RistOutputProxy::open(const SocketAddress& address, const RistOptions& options,
                                                               uint32_t flow_id) {
  std::unique_ptr<RistOutputProxy> proxy(new RistOutputProxy(options));
  Result<std::vector<UdpSocket>> sockets = open_loopback_sockets(proxy->is_simple_);
  if (!sockets) return tl::unexpected(sockets.error());
  RistOptions sender_options = options;
  sender_options.address = sockets->front().get_address();
  // The simple profile has no session, but librist stops sending to a receiver whose RTCP has ceased for this long.
  if (proxy->is_simple_) sender_options.peer.session_timeout = INT32_MAX;
  for (size_t index = 0; index < sockets->size(); ++index) {
    const Result<> added = proxy->add_port({address.ip, static_cast<uint16_t>(address.port + index)},
                                           std::move((*sockets)[index]), index + 1 == sockets->size());
    if (!added) return tl::unexpected(added.error());
  }
  return RistSender::start(sender_options, flow_id).map([&](std::shared_ptr<RistSender> sender) {
    proxy->sender_ = std::move(sender);
    proxy->thread_ = std::jthread([&loop = proxy->loop_] { loop.run(); });
    return std::move(proxy);
  });
}

Instant RistOutputProxy::get_library_time() const {
  return std::max(ports_.front().library_socket->get_library_time(), ports_.back().library_socket->get_library_time());
}

// librist crashes on a NACK at the simple profile's RTP port.
Result<> RistOutputProxy::add_port(const SocketAddress& address, UdpSocket loopback_socket, bool carries_rtcp) {
  Result<UdpSocket> socket =
      UdpSocket::open(address.is_ipv4() ? SocketAddress::from_ipv4(INADDR_ANY, 0) : SocketAddress{});
  if (!socket) return tl::unexpected(socket.error());
  Port& port = ports_.emplace_back();
  port.peer_socket.emplace(
      loop_, std::move(*socket), Route{.remote = address},
      [this, &port, address, carries_rtcp](Instant, const Route& route, std::span<const Datagram> datagrams) {
        if (!carries_rtcp || (route.remote != address && !is_multicast(address))) return;
        for (const Datagram& datagram : datagrams) {
          if (is_valid_rtcp(datagram)) port.library_socket->send_to_library(datagram);
        }
      });
  port.library_socket.emplace(loop_, std::move(loopback_socket),
                              std::bind_front(&PeerSocket::send, &*port.peer_socket));
  return {};
}

bool RistOutputProxy::is_valid_rtcp(const Datagram& datagram) {
  if (!is_simple_) return reader_.is_valid_rtcp(datagram);
  const Bytes packet(datagram.body.data(), datagram.get_size());
  return is_valid_rist_packet(packet) && is_rist_rtcp(packet);
}

}  // namespace feedrelay
