// Owns the port of a listener whose library listens on loopback. Each caller gets a loopback socket towards the library
// and a PeerSocket of its own, so the library's shared socket never waits for a caller's link.
#pragma once

#include <list>
#include <mutex>
#include <optional>
#include <thread>

#include "media/common/peer_socket.h"
#include "media/common/warning_limiter.h"

namespace feedrelay {

class ListenerProxy {
 public:
  struct Routing {
    bool is_dropped = false;
    // If set, the datagram and the later ones go there from a new address, behind `first_datagrams`.
    std::optional<SocketAddress> library_address;
    std::vector<Buffer> first_datagrams;
    Buffer replacement;  // Unless it is empty, the library gets it in place of the datagram.
  };
  // Each caller has a copy, which gets each of its datagrams.
  using Router = std::function<Routing(Instant now, const Route& route, const Datagram& datagram)>;

  // The callers' sockets take their options from `socket`.
  ListenerProxy(UdpSocket socket, const SocketAddress& library_address, Router router = {});
  ListenerProxy(const ListenerProxy&) = delete;
  ~ListenerProxy();

  // Returns the caller that the library knows as `loopback_address`. Thread-safe.
  std::optional<SocketAddress> find_caller(const SocketAddress& loopback_address) const;
  // The datagrams of the library to all callers. Thread-safe.
  uint64_t get_reply_count() const { return reply_count_; }

 private:
  struct Session {
    Route route;
    Route library_route;
    Router router;
    UdpSocket loopback_socket;
    std::optional<Watcher> loopback_watcher;
    std::optional<PeerSocket> peer_socket;
    uint64_t reply_count = 0;  // Datagrams of the library.
    size_t idle_tick_count = 0;
  };

  void forward_to_library(Instant now, const Route& route, std::span<const Datagram> datagrams);
  void forward_to_caller(Session& session);
  Result<Session*> add_session(const Route& route);
  void redirect_session(Session& session, const SocketAddress& library_address,
                        const std::vector<Buffer>& first_datagrams);
  void set_loopback_socket(Session& session, UdpSocket socket);
  void remove_excess_sessions();
  Instant remove_idle_sessions(Instant now);

  const UdpSocket socket_;
  const Route library_route_;
  const Router router_;
  WarningLimiter warning_limiter_;
  std::atomic<uint64_t> reply_count_ = 0;
  EventLoop loop_;
  mutable std::mutex mutex_;     // For the changes of sessions_, and for find_caller.
  std::list<Session> sessions_;  // Oldest first.
  Watcher watcher_;
  Timer idle_timer_;
  Poller excess_poller_;
  std::jthread thread_;
};

}  // namespace feedrelay
