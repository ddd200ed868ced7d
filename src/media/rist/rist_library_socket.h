// The loopback socket that a librist context calls in place of its peer.
#pragma once

#include <atomic>

#include "platform/clock.h"
#include "platform/event_loop.h"
#include "platform/udp_socket.h"

namespace feedrelay {

class RistLibrarySocket {
 public:
  using ReceiveCallback = std::function<void(Instant now, std::span<const Datagram> datagrams)>;

  // `socket` is bound to 127.0.0.1. From its first datagram on, librist's own socket accepts only those of `socket`.
  RistLibrarySocket(EventLoop& loop, UdpSocket socket, ReceiveCallback on_receive);

  // Before librist's first datagram, which tells its port, `datagram` waits in a bounded queue.
  void send_to_library(const Datagram& datagram);
  // Of librist's last datagram, or of the construction. Thread-safe.
  Instant get_library_time() const { return library_time_; }

 private:
  void receive_datagrams(Instant now, const Route& route, std::span<const Datagram> datagrams);

  const UdpSocket socket_;
  const ReceiveCallback on_receive_;
  std::optional<Route> library_route_;
  std::vector<Buffer> early_datagrams_;
  std::atomic<Instant> library_time_ = read_monotonic_clock();
  Watcher watcher_;
};

}  // namespace feedrelay
