// Stands between the librist sender of a calling output and its receiver, so that librist gets only valid RTCP.
#pragma once

#include <thread>

#include "media/common/peer_socket.h"
#include "media/rist/rist_context.h"
#include "media/rist/rist_library_socket.h"
#include "media/rist/rist_tunnel_reader.h"

namespace feedrelay {

class RistOutputProxy {
 public:
  // Starts a sender towards `address`, which may be a multicast group.
  static Result<std::unique_ptr<RistOutputProxy>> open(const SocketAddress& address, const RistOptions& options,
                                                       uint32_t flow_id);
  RistOutputProxy(const RistOutputProxy&) = delete;
  ~RistOutputProxy() { loop_.stop(); }

  const std::shared_ptr<RistSender>& get_sender() const { return sender_; }
  // When the sender last sent a datagram. Thread-safe.
  Instant get_library_time() const;

 private:
  // The main profile has one. The simple profile has one for RTP, and the next one for RTCP.
  struct Port {
    std::optional<PeerSocket> peer_socket;
    std::optional<RistLibrarySocket> library_socket;
  };

  explicit RistOutputProxy(const RistOptions& options)
      : is_simple_(options.profile == RIST_PROFILE_SIMPLE), reader_(options.peer.secret) {}

  Result<> add_port(const SocketAddress& address, UdpSocket loopback_socket, bool carries_rtcp);
  bool is_valid_rtcp(const Datagram& datagram);

  const bool is_simple_;
  RistTunnelReader reader_;
  EventLoop loop_;
  std::list<Port> ports_;
  std::shared_ptr<RistSender> sender_;
  std::jthread thread_;
};

}  // namespace feedrelay
