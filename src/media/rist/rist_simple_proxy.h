// Owns the two ports of an input with RIST's simple profile (VSF TR-06-1), and passes each flow to a librist receiver
// in the tunnel of the main profile (VSF TR-06-2), from a loopback socket of its own.
//
// librist's own simple profile puts the packets of all senders into one flow, discards that flow when a sender
// restarts, and discards the first packet of each sender.
#pragma once

#include <map>
#include <optional>
#include <thread>

#include "media/common/warning_limiter.h"
#include "media/rist/rist_receiver_pool.h"
#include "platform/event_loop.h"
#include "platform/udp_socket.h"

namespace feedrelay {

class RistSimpleProxy {
 public:
  RistSimpleProxy(UdpSocket rtp_socket, UdpSocket rtcp_socket, RistReceiverPool& receivers);
  RistSimpleProxy(const RistSimpleProxy&) = delete;
  ~RistSimpleProxy() { loop_.stop(); }

  // The datagrams of librist to all senders. Thread-safe.
  uint64_t get_reply_count() const { return reply_count_; }

 private:
  struct Session {
    SocketAddress library_address;
    Instant datagram_time = kLongAgo;
  };
  struct Flow {
    UdpSocket loopback_socket;
    std::optional<Watcher> watcher;
    std::map<Route, Instant> rtcp_times;  // A bonding sender has several routes.
    Instant datagram_time = kLongAgo;
    uint64_t datagram_count = 0;
    std::map<uint64_t, Session> sessions;  // By receiver number. A slower route still brings a previous run.
  };

  void forward_to_library(bool is_rtcp_port, Instant now, const Route& route, std::span<const Datagram> datagrams);
  void forward_to_sender(const Flow& flow);
  Result<Flow*> open_flow(Instant now, Bytes packet);
  void send_to_receiver(Instant now, Flow& flow, const RistReceiverPool::Destination& destination, Bytes packet);
  void send_in_tunnel(const Flow& flow, const SocketAddress& address, Bytes packet, uint32_t timestamp_mask = 0);

  const UdpSocket rtp_socket_;
  const UdpSocket rtcp_socket_;
  RistReceiverPool& receivers_;
  WarningLimiter warning_limiter_;
  Buffer tunnel_packet_;
  std::atomic<uint64_t> reply_count_ = 0;
  EventLoop loop_;
  std::map<uint32_t, Flow> flows_;  // By flow ID.
  Watcher rtp_watcher_;
  Watcher rtcp_watcher_;
  std::jthread thread_;
};

}  // namespace feedrelay
