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
#include "media/rist/rist_library_socket.h"
#include "media/rist/rist_tunnel_reader.h"
#include "platform/event_loop.h"
#include "platform/udp_socket.h"

namespace feedrelay {

// Each connection has a new ID.
using RistSenders = std::map<int32_t, std::shared_ptr<RistSender>>;

class RistDecoderProxy {
 public:
  // The decoders of `senders` are ready for data. Every sender has sent a datagram at `library_time` or later.
  using UpdateCallback = std::function<void(RistSenders senders, Instant library_time)>;

  // Calls `on_update` periodically on a thread of its own.
  RistDecoderProxy(const RistOptions& options, uint32_t flow_id, UdpSocket socket, UpdateCallback on_update);
  RistDecoderProxy(const RistDecoderProxy&) = delete;
  ~RistDecoderProxy();

 private:
  struct Connection {
    int32_t id = 0;
    Instant start_time;
    std::optional<RistTunnelReader> reader;
    std::optional<PeerSocket> peer_socket;
    std::optional<RistLibrarySocket> library_socket;
    std::shared_ptr<RistSender> sender;
    Instant accept_time = kNever;
    SilenceTimer silence_timer;
  };

  void forward_to_sender(Instant now, const Route& route, std::span<const Datagram> datagrams);
  Result<> add_connection(Instant now, const Route& route);
  Instant update_connections(Instant now);
  size_t count_accepted_connections() const;

  RistOptions options_;
  uint32_t flow_id_;
  UdpSocket socket_;
  UpdateCallback on_update_;
  RistTunnelReader reader_;  // For callers without a connection.
  WarningLimiter warning_limiter_;
  EventLoop loop_;
  std::map<Route, Connection> connections_;
  int32_t next_id_ = 0;
  Watcher watcher_;
  Timer update_timer_;
  std::jthread thread_;
};

}  // namespace feedrelay
