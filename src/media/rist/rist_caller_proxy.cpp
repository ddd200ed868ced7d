#include "media/rist/rist_caller_proxy.h"

#include <netinet/in.h>
#include <spdlog/spdlog.h>

#include "media/rist/rist_tunnel.h"
#include "platform/udp_sender.h"

namespace feedrelay {

Result<std::unique_ptr<RistCallerProxy>> RistCallerProxy::open(const SocketAddress& address, const RistOptions& options,
                                                               ReceiverStarter start_receiver) {
  Result<UdpSocket> socket =
      UdpSocket::open(address.is_ipv4() ? SocketAddress::from_ipv4(INADDR_ANY, 0) : SocketAddress{});
  if (!socket) return tl::unexpected(socket.error());
  std::unique_ptr<RistCallerProxy> proxy(
      new RistCallerProxy(std::move(*socket), address, options, std::move(start_receiver)));
  return proxy->start_run().map([&] {
    proxy->thread_ = std::jthread([&loop = proxy->loop_] { loop.run(); });
    return std::move(proxy);
  });
}

RistCallerProxy::RistCallerProxy(UdpSocket socket, const SocketAddress& address, const RistOptions& options,
                                 ReceiverStarter start_receiver)
    : socket_(std::move(socket)),
      sender_route_{.remote = address},
      start_receiver_(std::move(start_receiver)),
      reader_(options.peer.secret),
      watcher_(loop_, socket_.get_descriptor(),
               [this](Instant) { socket_.receive(std::bind_front(&RistCallerProxy::forward_to_receiver, this)); }) {}

// Keeps the previous receiver if it fails.
Result<> RistCallerProxy::start_run() {
  Result<UdpSocket> socket = UdpSocket::open(SocketAddress::from_ipv4(INADDR_LOOPBACK, 0));
  if (!socket) return tl::unexpected(socket.error());
  return start_receiver_(socket->get_address(), run_.tag).map([&](RistReceiver* receiver) {
    receiver_ = receiver;
    library_socket_.emplace(loop_, std::move(*socket), [this](Instant now, std::span<const Datagram> datagrams) {
      library_time_ = now;
      send_until_error(socket_, sender_route_, datagrams);
    });
  });
}

// Starts a receiver if `datagram` is of a new run. The result is that of RistReceiver::admit_packet.
std::optional<uint32_t> RistCallerProxy::admit_datagram(Instant now, const Datagram& datagram) {
  const Bytes packet = reader_.read_packet(datagram);
  if (packet.empty()) return std::nullopt;
  if (now - std::exchange(packet_time_, now).value_or(now) > kRistSessionTimeout) has_session_timeout_ = true;
  const RistRunId run = run_tracker_.add_packet(now, sender_route_, packet);
  bool is_restart = restart_detector_.add_datagram(datagram);
  is_restart |= std::exchange(run_, run).tag != run.tag;
  if (const Result<> started = is_restart ? start_run() : Result<>(); !started)
    spdlog::error("cannot follow the restart of the RIST sender: {}", started.error().message);
  if (is_restart) {
    for (const Buffer& bytes : reader_.build_session_start()) library_socket_->send_to_library({bytes});
  }
  return receiver_->admit_packet(now, packet);
}

void RistCallerProxy::forward_to_receiver(Instant now, const Route& route, std::span<const Datagram> datagrams) {
  if (route.remote != sender_route_.remote) return;
  for (const Datagram& datagram : datagrams) {
    const std::optional<uint32_t> mask = admit_datagram(now, datagram);
    if (mask == 0U) {
      library_socket_->send_to_library(datagram);
    } else if (mask) {
      const Buffer replacement = apply_timestamp_mask({datagram.body.data(), datagram.get_size()}, *mask);
      library_socket_->send_to_library({replacement});
    }
  }
}

}  // namespace feedrelay
