// Forwards UDP between callers and a loopback port, and can drop datagrams.
#pragma once

#include <netinet/in.h>

#include <atomic>
#include <set>
#include <thread>

#include "platform/event_loop.h"
#include "platform/udp_sender.h"

namespace feedrelay {

class LossyForwarder {
 public:
  explicit LossyForwarder(uint16_t port, uint16_t local_port = 0)
      : target_port(port),
        first_target_port_(port),
        socket_(UdpSocket::open(SocketAddress::from_ipv4(INADDR_LOOPBACK, local_port)).value()) {}
  LossyForwarder(const LossyForwarder&) = delete;
  ~LossyForwarder() { loop_.stop(); }

  uint16_t get_port() const { return socket_.get_address().port; }

  std::atomic<uint16_t> target_port;
  std::atomic<bool> is_cut = false;
  std::atomic<size_t> max_datagram_bytes = SIZE_MAX;
  std::atomic<int> dropped_last_byte = -1;       // Datagrams that end with this byte are dropped,
  std::atomic<size_t> min_dropped_bytes = 1001;  // unless they are smaller than this.
  std::atomic<size_t> drop_count = 0;
  std::atomic<size_t> damaged_offset =
      0;  // Unless it is 0, the next datagram of over 1,000 bytes gets a wrong bit there.

 private:
  void forward_datagrams() {
    socket_.receive([this](Instant, const Route& route, std::span<const Datagram> datagrams) {
      const Route target{.remote = SocketAddress::from_ipv4(INADDR_LOOPBACK, target_port)};
      const bool is_reply = route.remote == target.remote;
      if (!is_reply && route.remote.port == first_target_port_) return;
      if (!is_reply) callers_.insert(route);
      UdpSendCounters counters;
      for (const Datagram& datagram : datagrams) {
        if (is_cut || datagram.get_size() > max_datagram_bytes ||
            (datagram.get_size() >= min_dropped_bytes && datagram.tag[kTagBytes - 1] == dropped_last_byte)) {
          ++drop_count;
          continue;
        }
        Buffer bytes(datagram.body.data(), datagram.body.data() + datagram.get_size());
        if (const size_t offset = bytes.size() > 1000 ? damaged_offset.exchange(0) : 0; offset > 0)
          bytes[offset] ^= 0x20;
        const Datagram copy{bytes};
        for (const Route& destination : is_reply ? callers_ : std::set{target})
          send_datagrams(socket_, destination, {&copy, 1}, counters);
      }
    });
  }

  uint16_t first_target_port_;
  std::set<Route> callers_;  // Each gets every reply.
  UdpSocket socket_;
  EventLoop loop_;
  Watcher watcher_{loop_, socket_.get_descriptor(), [this](Instant) { forward_datagrams(); }};
  std::jthread thread_{[this] { loop_.run(); }};
};

}  // namespace feedrelay
