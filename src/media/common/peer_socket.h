// One caller's own socket on a listener's port.
//
// Linux charges a datagram to its socket until it leaves the host. On a shared socket, the datagrams that wait for one
// caller's ARP entry or slow link would fill the send buffer of all callers.
#pragma once

#include <deque>

#include "platform/event_loop.h"
#include "platform/udp_socket.h"

namespace feedrelay {

class PeerSocket {
 public:
  // `socket` is from UdpSocket::open_connected, for `route`. `on_receive` also gets the datagrams of other routes that
  // arrived before it was connected.
  PeerSocket(EventLoop& loop, UdpSocket socket, const Route& route, UdpSocket::ReceiveCallback on_receive);

  // What the send buffer cannot take waits in a queue, for a bounded time.
  void send(Instant now, std::span<const Datagram> datagrams);

 private:
  struct QueuedDatagram {
    Instant expiry_time;
    Buffer bytes;
  };

  size_t send_until_full(std::span<const Datagram> datagrams) const;
  Instant send_queue(Instant now);

  UdpSocket socket_;
  Route route_;
  std::deque<QueuedDatagram> queue_;
  Watcher watcher_;
  Timer retry_timer_;
};

}  // namespace feedrelay
