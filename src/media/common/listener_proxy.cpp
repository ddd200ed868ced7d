#include "media/common/listener_proxy.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "media/common/multicast.h"
#include "platform/udp_sender.h"

namespace feedrelay {
namespace {

constexpr size_t kMaxSessionCount = 64;
// A library sends a keep-alive each second. Ticks are counted, because a suspension of this process is no idle time.
constexpr Duration kTickInterval = 1s;
constexpr size_t kMaxIdleTickCount = 5;

}  // namespace

ListenerProxy::ListenerProxy(UdpSocket socket, const SocketAddress& library_address, Router router)
    : socket_(std::move(socket)),
      library_route_{.remote = library_address},
      router_(std::move(router)),
      watcher_(loop_, socket_.get_descriptor(),
               [this](Instant) { socket_.receive(std::bind_front(&ListenerProxy::forward_to_library, this)); }),
      idle_timer_(loop_, std::bind_front(&ListenerProxy::remove_idle_sessions, this), kLongAgo),
      excess_poller_(loop_,
                     [this](Instant) {
                       remove_excess_sessions();
                       return kNever;
                     }),
      thread_([this] { loop_.run(); }) {}

// The library's last datagrams tell the callers that it has closed.
ListenerProxy::~ListenerProxy() {
  loop_.stop();
  thread_.join();
  for (Session& session : sessions_) forward_to_caller(session);
}

std::optional<SocketAddress> ListenerProxy::find_caller(const SocketAddress& loopback_address) const {
  const std::lock_guard lock(mutex_);
  for (const Session& session : sessions_) {
    if (session.loopback_socket.get_address() == loopback_address) return session.route.remote;
  }
  return std::nullopt;
}

void ListenerProxy::forward_to_library(Instant now, const Route& route, std::span<const Datagram> datagrams) {
  const auto entry = std::ranges::find(sessions_, route, &Session::route);
  const Result<Session*> session = entry != sessions_.end() ? &*entry : add_session(route);
  if (!session) {
    if (warning_limiter_.try_acquire())
      spdlog::warn("cannot answer the caller {}: {}", route.remote.to_string(), session.error().message);
    return;
  }
  Session& caller = **session;
  caller.idle_tick_count = 0;
  UdpSendCounters counters;
  size_t begin = 0;
  for (size_t index = 0; caller.router && index < datagrams.size(); ++index) {
    const Routing routing = caller.router(now, route, datagrams[index]);
    const bool is_removed = routing.is_dropped || !routing.replacement.empty();
    if (!is_removed && !routing.library_address) continue;
    send_datagrams(caller.loopback_socket, caller.library_route, datagrams.subspan(begin, index - begin), counters);
    begin = is_removed ? index + 1 : index;
    if (routing.library_address) redirect_session(caller, *routing.library_address, routing.first_datagrams);
    if (const Datagram replacement{routing.replacement}; !routing.replacement.empty())
      send_until_error(caller.loopback_socket, caller.library_route, {&replacement, 1});
  }
  send_datagrams(caller.loopback_socket, caller.library_route, datagrams.subspan(begin), counters);
}

void ListenerProxy::redirect_session(Session& session, const SocketAddress& library_address,
                                     const std::vector<Buffer>& first_datagrams) {
  session.library_route.remote = library_address;
  if (Result<UdpSocket> socket = UdpSocket::open({library_route_.remote.ip, 0})) {
    const std::lock_guard lock(mutex_);
    set_loopback_socket(session, std::move(*socket));
  }
  for (const Buffer& bytes : first_datagrams) {
    const Datagram datagram{bytes};
    send_until_error(session.loopback_socket, session.library_route, {&datagram, 1});
  }
}

void ListenerProxy::forward_to_caller(Session& session) {
  session.loopback_socket.receive([&](Instant now, const Route& source, std::span<const Datagram> datagrams) {
    if (source.remote != session.library_route.remote) return;
    reply_count_ += datagrams.size();
    session.reply_count += datagrams.size();
    session.idle_tick_count = 0;
    if (session.peer_socket) return session.peer_socket->send(now, datagrams);
    send_until_error(socket_, session.route, datagrams);
  });
}

Result<ListenerProxy::Session*> ListenerProxy::add_session(const Route& route) {
  if (sessions_.size() >= 2 * kMaxSessionCount) return make_error("{} callers are sending", sessions_.size());
  Result<UdpSocket> loopback_socket = UdpSocket::open({library_route_.remote.ip, 0});
  if (!loopback_socket) return tl::unexpected(loopback_socket.error());
  // Every socket of a multicast group would get a copy of each datagram.
  const bool needs_peer_socket = !is_multicast(socket_.get_address());
  Result<UdpSocket> peer_socket = needs_peer_socket ? socket_.open_connected(route) : UdpSocket();
  if (!peer_socket) return tl::unexpected(peer_socket.error());
  const std::lock_guard lock(mutex_);
  Session& session = sessions_.emplace_back();
  session.route = route;
  session.library_route = library_route_;
  session.router = router_;
  set_loopback_socket(session, std::move(*loopback_socket));
  if (needs_peer_socket) {
    session.peer_socket.emplace(loop_, std::move(*peer_socket), route,
                                std::bind_front(&ListenerProxy::forward_to_library, this));
  }
  return &session;
}

void ListenerProxy::set_loopback_socket(Session& session, UdpSocket socket) {
  session.loopback_watcher.reset();
  session.loopback_socket = std::move(socket);
  session.loopback_watcher.emplace(loop_, session.loopback_socket.get_descriptor(),
                                   [this, &session](Instant) { forward_to_caller(session); });
}

// The oldest of the sessions with the fewest replies go first, so stray datagrams displace no connection.
void ListenerProxy::remove_excess_sessions() {
  while (sessions_.size() > kMaxSessionCount) {
    const std::lock_guard lock(mutex_);
    sessions_.erase(std::ranges::min_element(sessions_, {}, &Session::reply_count));
  }
}

Instant ListenerProxy::remove_idle_sessions(Instant now) {
  const std::lock_guard lock(mutex_);
  sessions_.remove_if([](Session& session) { return ++session.idle_tick_count > kMaxIdleTickCount; });
  return now + kTickInterval;
}

}  // namespace feedrelay
