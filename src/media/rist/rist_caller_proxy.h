// Stands between a calling RIST input and its sender, so that each run of the sender gets a librist receiver of its
// own.
#pragma once

#include <optional>
#include <thread>

#include "media/rist/rist_library_socket.h"
#include "media/rist/rist_receiver.h"
#include "media/rist/rist_restart_detector.h"
#include "media/rist/rist_run_tracker.h"
#include "media/rist/rist_tunnel_reader.h"
#include "platform/event_loop.h"
#include "platform/udp_socket.h"

namespace feedrelay {

class RistCallerProxy {
 public:
  // Starts a receiver that calls `loopback_address`. It exists at least until the next one has started.
  using ReceiverStarter = std::function<Result<RistReceiver*>(const SocketAddress& loopback_address, uint32_t run_tag)>;

  // Calls `start_receiver` now, and on a thread of its own after each restart of the sender at `address`.
  static Result<std::unique_ptr<RistCallerProxy>> open(const SocketAddress& address, const RistOptions& options,
                                                       ReceiverStarter start_receiver);
  RistCallerProxy(const RistCallerProxy&) = delete;
  ~RistCallerProxy() { loop_.stop(); }

  // When a receiver last sent a datagram. Thread-safe.
  Instant get_library_time() const { return library_time_; }
  // Whether the sender was heard again, since the last call, after it may have ended the session. Thread-safe.
  bool take_session_timeout() { return has_session_timeout_.exchange(false); }

 private:
  RistCallerProxy(UdpSocket socket, const SocketAddress& address, const RistOptions& options,
                  ReceiverStarter start_receiver);

  Result<> start_run();
  std::optional<uint32_t> admit_datagram(Instant now, const Datagram& datagram);
  void forward_to_receiver(Instant now, const Route& route, std::span<const Datagram> datagrams);

  const UdpSocket socket_;
  const Route sender_route_;
  const ReceiverStarter start_receiver_;
  RistRestartDetector restart_detector_;
  RistTunnelReader reader_;
  RistRunTracker run_tracker_;
  RistRunId run_;
  RistReceiver* receiver_ = nullptr;
  std::atomic<Instant> library_time_ = read_monotonic_clock();
  std::optional<Instant> packet_time_;  // Of the sender's last valid packet.
  std::atomic<bool> has_session_timeout_ = false;
  EventLoop loop_;
  Watcher watcher_;
  std::optional<RistLibrarySocket> library_socket_;
  std::jthread thread_;
};

}  // namespace feedrelay
