// Gives each decoder that calls a RIST listener a librist sender of its own.
//
// A listening librist sender sends every packet to all of its callers, so none could wait for a keyframe, and it
// replies from the wrong address on a wildcard. So this class owns the port. Each sender calls a loopback socket, whose
// datagrams are exchanged with one decoder.
#pragma once

#include <map>
#include <thread>

#include "media/common/peer_socket.h"
#include "media/common/silence_timer.h"
#include "media/common/warning_limiter.h"
#include "media/rist/rist_context.h"
#include "platform/event_loop.h"
#include "platform/udp_socket.h"

namespace feedrelay {

// Each connection has a new ID.
using RistSenders = std::map<int32_t, std::shared_ptr<RistSender>>;

class RistDecoderProxy {
 public:
  // Calls `on_update` periodically on a thread of its own, with the senders whose decoders are ready for data.
  RistDecoderProxy(const RistOptions& options, uint32_t flow_id, UdpSocket socket,
                   std::function<void(RistSenders)> on_update);
  RistDecoderProxy(const RistDecoderProxy&) = delete;
  ~RistDecoderProxy();

 private:
  struct Connection {
    int32_t id = 0;
    Instant start_time;
    UdpSocket loopback_socket;
    std::optional<PeerSocket> peer_socket;
    std::optional<Route> sender_route;
    std::shared_ptr<RistSender> sender;
    std::optional<Watcher> watcher;
    Instant accept_time = kNever;
    SilenceTimer silence_timer;
  };

  void forward_to_sender(Instant now, const Route& route, std::span<const Datagram> datagrams);
  static void forward_to_decoder(Connection& connection);
  Result<> add_connection(Instant now, const Route& route);
  Instant update_connections(Instant now);
  size_t count_accepted_connections() const;

  RistOptions options_;
  uint32_t flow_id_;
  UdpSocket socket_;
  std::function<void(RistSenders)> on_update_;
  WarningLimiter warning_limiter_;
  EventLoop loop_;
  std::map<Route, Connection> connections_;
  int32_t next_id_ = 0;
  Watcher watcher_;
  Timer update_timer_;
  std::jthread thread_;
};

}  // namespace feedrelay
