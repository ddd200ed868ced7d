#include "media/srt/srt_connector.h"

#include <spdlog/spdlog.h>
#include <srt/access_control.h>

#include <algorithm>
#include <thread>

#include "core/base/random.h"
#include "media/common/fan_out_output.h"
#include "media/srt/srt_stream_id.h"
#include "platform/clock.h"
#include "platform/native_address.h"

namespace feedrelay {
namespace {

constexpr int kWaitTimeoutMs = 20;
// Saves a wake-up per message, and keeps the thread from spinning on readiness that libsrt has not cleared yet.
constexpr Duration kMinWaitTime = 1ms;
constexpr Duration kCallInterval = 250ms;
// A NAT may keep a faulty mapping for as long as it is used. The lifetime is random, so that outputs differ.
constexpr Duration kMinPortLifetime = 30s;
constexpr Duration kMaxPortLifetime = 90s;
constexpr int kListenBacklog = 8;
constexpr size_t kMaxEventCount = 128;

void log_library_message(void* /*context*/, int /*level*/, const char* /*file*/, int /*line*/, const char* /*area*/,
                         const char* message) {
  spdlog::debug("libsrt{}", message);
}

std::string describe_rejection(int reason) {
  return reason < SRT_REJC_PREDEFINED ? srt_rejectreason_str(reason) : fmt::format("rejected with code {}", reason);
}

}  // namespace

Result<std::unique_ptr<SrtConnector>> SrtConnector::open(Url& url, SrtRole role) {
  Result<SrtOptions> options = SrtOptions::read(url, role);
  if (!options) return tl::unexpected(options.error());
  std::unique_ptr<SrtConnector> connector(new SrtConnector(std::move(*options), url, role));
  return connector->start().map([&] { return std::move(connector); });
}

SrtConnector::SrtConnector(SrtOptions options, const Url& url, SrtRole role)
    : options_(std::move(options)), name_(url.to_string()), role_(role), remote_(url.host, url.port) {
  srt_setlogflags(SRT_LOGF_DISABLE_TIME | SRT_LOGF_DISABLE_THREADNAME | SRT_LOGF_DISABLE_SEVERITY |
                  SRT_LOGF_DISABLE_EOL);
  srt_setloghandler(nullptr, log_library_message);
  srt_startup();
  epoll_id_ = srt_epoll_create();
  srt_epoll_set(epoll_id_, SRT_EPOLL_ENABLE_EMPTY);
  const bool serves_decoders = role == SrtRole::kOutput && options_.mode == SrtMode::kListener;
  peers_.emplace(name_, role, serves_decoders ? kMaxDecoderCount : 1, epoll_id_);
}

SrtConnector::~SrtConnector() {
  for (SRTSOCKET& listener : listeners_) close_socket(listener);
  close_socket(calling_socket_);
  close_socket(port_socket_);
  peers_.reset();
  srt_epoll_release(epoll_id_);
  srt_cleanup();
}

void SrtConnector::wait_for_events() {
  std::this_thread::sleep_for(kMinWaitTime);
  std::array<SRT_EPOLL_EVENT, kMaxEventCount> events{};
  const int count =
      srt_epoll_uwait(epoll_id_, events.data(), events.size(), peers_->has_pending_loss() ? 1 : kWaitTimeoutMs);
  ready_listeners_.clear();
  for (const SRT_EPOLL_EVENT& event : std::span(events).first(std::clamp<int>(count, 0, events.size()))) {
    if (std::find(listeners_.begin(), listeners_.end(), event.fd) != listeners_.end())
      ready_listeners_.push_back(event.fd);
  }
}

void SrtConnector::update_connections(Instant now) {
  peers_->update_peers(now);
  if (options_.mode != SrtMode::kListener) return update_call(now);
  if (wildcard_) wildcard_->bind_dialled_addresses();
  accept_callers(now);
  report_failed_handshakes();
}

Result<> SrtConnector::start() {
  // Wrong options must fail now, whichever addresses the host and the peer have.
  SRTSOCKET probe = SRT_INVALID_SOCK;
  const Result<> created = create_socket(probe);
  close_socket(probe);
  if (!created) return tl::unexpected(created.error());
  if (options_.mode != SrtMode::kListener) {
    const Instant now = read_monotonic_clock();
    if (const std::optional<SocketAddress> remote = remote_.get_address()) return start_call(now, *remote);
    return options_.local_address ? reserve_port(now, *options_.local_address) : Result<>();
  }
  const SocketAddress address = options_.local_address.value_or(SocketAddress{});
  if (role_ == SrtRole::kOutput) return listen_behind_proxy(address);
  if (!is_wildcard(address)) return listen_at(address, false);
  const auto bind_address = [this](const SocketAddress& local) {
    return options_.is_ipv6_only && local.is_ipv4() ? Result<>() : listen_at(local, true);
  };
  return WildcardListener::open(address, bind_address).map([this](WildcardListener listener) {
    wildcard_ = std::move(listener);
  });
}

// Sets `socket` even if it fails.
Result<> SrtConnector::create_socket(SRTSOCKET& socket) const {
  socket = srt_create_socket();
  for (const SrtSocketOption& option : options_.socket_options) {
    if (srt_setsockflag(socket, option.id, option.value.data(), static_cast<int>(option.value.size())) != 0) {
      return make_error("libsrt refuses the value of URL option \"{}\"", option.name);
    }
  }
  const int events = (options_.mode == SrtMode::kListener ? SRT_EPOLL_ACCEPT : SRT_EPOLL_CONNECT) | SRT_EPOLL_ERR;
  srt_epoll_add_usock(epoll_id_, socket, &events);
  return {};
}

Result<> SrtConnector::listen_at(const SocketAddress& address, bool shares_port) {
  SRTSOCKET socket = SRT_INVALID_SOCK;
  Result<> result = create_socket(socket).and_then([&] {
    // libsrt shares the UDP socket if another URL of this process has the port.
    const Result<> bound = bind_with_send_timeout(socket, address, shares_port);
    return !bound && !shares_port && bind_srt_socket(socket, address) ? Result<>() : bound;
  });
  if (result) result = start_listening(socket);
  if (result) {
    listeners_.push_back(socket);
  } else {
    close_socket(socket);
  }
  return result;
}

// libsrt sends to all callers of a listener from one UDP socket.
Result<> SrtConnector::listen_behind_proxy(const SocketAddress& address) {
  SRTSOCKET& listener = listeners_.emplace_back(SRT_INVALID_SOCK);
  const Result<SocketAddress> library_address =
      create_socket(listener)
          .and_then(
              [&] { return bind_with_send_timeout(listener, SocketAddress::from_ipv4(INADDR_LOOPBACK, 0), false); })
          .and_then([&] { return get_srt_local_address(listener); });
  if (!library_address) return tl::unexpected(library_address.error());
  Result<UdpSocket> socket = UdpSocket::open(address, {.buffer_bytes = get_srt_socket_value(listener, SRTO_UDP_SNDBUF),
                                                       .is_ipv6_only = options_.is_ipv6_only});
  if (!socket) return tl::unexpected(socket.error());
  socket->set_time_to_live(get_srt_socket_value(listener, SRTO_IPTTL));
  socket->set_type_of_service(get_srt_socket_value(listener, SRTO_IPTOS));
  proxy_.emplace(std::move(*socket), *library_address);
  return start_listening(listener);
}

Result<> SrtConnector::start_listening(SRTSOCKET socket) {
  if (srt_listen_callback(socket, check_caller, this) == 0 && srt_listen(socket, kListenBacklog) == 0) return {};
  return make_error("{}", srt_getlasterror_str());
}

// `address` is the one that libsrt sees. Returns nothing if the caller has bypassed the proxy.
std::optional<SocketAddress> SrtConnector::find_caller(const SocketAddress& address) const {
  return proxy_ ? proxy_->find_caller(address) : address;
}

void SrtConnector::accept_callers(Instant now) {
  for (const SRTSOCKET listener : ready_listeners_) {
    NativeAddress address;
    int size = sizeof address;
    const SRTSOCKET peer = srt_accept(listener, &address.generic, &size);
    if (peer == SRT_INVALID_SOCK) continue;
    peers_->add_peer(now, peer, find_caller(address.to_address()).value_or(address.to_address()));
    const std::lock_guard lock(handshake_mutex_);
    handshakes_.erase(peer);
  }
}

// libsrt checks the passphrase after check_caller, and tells only the caller of a failure. It closes the socket then.
void SrtConnector::report_failed_handshakes() {
  const std::lock_guard lock(handshake_mutex_);
  std::erase_if(handshakes_, [this](const auto& handshake) {
    if (srt_getsockstate(handshake.first) < SRTS_CLOSED) return false;
    report_rejection(handshake.second,
                     "its passphrase differs or is set at one end only, or another option is incompatible "
                     "(--log-level debug shows which)");
    return true;
  });
}

void SrtConnector::report_rejection(const SocketAddress& address, std::string_view cause) {
  if (rejection_limiter_.try_acquire()) spdlog::warn("{}: rejected {}: {}", name_, address.to_string(), cause);
}

// Runs on a thread of libsrt, during the handshake.
int SrtConnector::check_caller(void* connector, SRTSOCKET socket, int /*version*/, const sockaddr* native_address,
                               const char* stream_id) {
  SrtConnector& self = *static_cast<SrtConnector*>(connector);
  const std::optional<SocketAddress> caller =
      self.find_caller(reinterpret_cast<const NativeAddress*>(native_address)->to_address());
  if (!caller) return SRT_ERROR;
  const SocketAddress address = *caller;
  const auto reject = [&](int code, std::string_view cause) {
    srt_setrejectreason(socket, code);
    self.report_rejection(address, cause);
    return SRT_ERROR;
  };
  if (!matches_stream_id(self.options_.stream_id, stream_id))
    return reject(SRT_REJX_FORBIDDEN, "its stream ID differs");
  const std::lock_guard lock(self.handshake_mutex_);
  std::vector<SRTSOCKET> pending_sockets;
  for (const auto& handshake : self.handshakes_) {
    if (srt_getsockstate(handshake.first) == SRTS_CONNECTED) pending_sockets.push_back(handshake.first);
  }
  if (!self.peers_->has_room(pending_sockets)) {
    if (self.role_ == SrtRole::kInput) return reject(SRT_REJX_CONFLICT, "another caller is sending");
    return reject(SRT_REJX_OVERLOAD, fmt::format("{} decoders are connected, which is the limit", kMaxDecoderCount));
  }
  self.handshakes_.emplace(socket, address);
  return 0;
}

Result<> SrtConnector::reserve_port(Instant now, const SocketAddress& remote) {
  const SocketAddress wildcard = remote.is_ipv4() ? SocketAddress::from_ipv4(INADDR_ANY, 0) : SocketAddress{};
  const SocketAddress local{options_.local_address.value_or(wildcard).ip, options_.local_port};
  const bool has_expired = local.port == 0 && now >= port_expiry_time_;
  if (port_socket_ != SRT_INVALID_SOCK && port_address_.ip == local.ip && !has_expired) return {};
  close_socket(port_socket_);
  port_expiry_time_ = now + Random(Random::draw_system_seed()).draw_duration(kMinPortLifetime, kMaxPortLifetime);
  return create_socket(port_socket_)
      .and_then([&] {
        // libsrt shares the UDP socket if another URL of this process has the port.
        const Result<> bound = bind_with_send_timeout(port_socket_, local, false);
        return !bound && bind_srt_socket(port_socket_, local) ? Result<>() : bound;
      })
      .and_then([&] { return get_srt_local_address(port_socket_); })
      .map([this](const SocketAddress& address) { port_address_ = address; })
      .or_else([this](const Error&) { close_socket(port_socket_); });
}

Result<> SrtConnector::start_call(Instant now, const SocketAddress& remote) {
  Result<> result =
      reserve_port(now, remote).and_then([this] { return create_socket(calling_socket_); }).and_then([this] {
        return bind_srt_socket(calling_socket_, port_address_);
      });
  const NativeAddress native = NativeAddress::from_address(remote);
  if (result && srt_connect(calling_socket_, &native.generic, static_cast<int>(native.get_size())) == SRT_ERROR)
    return make_error("{}", srt_getlasterror_str());
  return result;
}

// libsrt takes 5 s to give up a connection, so a stalled one is kept while the next call is made.
void SrtConnector::update_call(Instant now) {
  const bool needs_call =
      peers_->count_open_peers() == 0 || (options_.mode == SrtMode::kCaller && peers_->is_stalled());
  if (!needs_call || remote_.refresh(now)) return close_socket(calling_socket_);
  const std::optional<SocketAddress> remote = remote_.get_address();
  if (!remote) return;
  if (calling_socket_ == SRT_INVALID_SOCK) {
    if (now < call_time_ + kCallInterval) return;
    call_time_ = now;
    if (const Result<> started = start_call(now, *remote); !started) report_call_failure(started.error().message);
    return;
  }
  const SRT_SOCKSTATUS state = srt_getsockstate(calling_socket_);
  if (state == SRTS_CONNECTED) {
    last_call_failure_.clear();
    peers_->add_peer(now, std::exchange(calling_socket_, SRT_INVALID_SOCK), *remote);
    port_expiry_time_ = now;  // The next call must not wait behind this connection's datagrams.
  } else if (state != SRTS_CONNECTING) {
    report_call_failure(describe_rejection(srt_getrejectreason(calling_socket_)));
  }
}

void SrtConnector::report_call_failure(const std::string& cause) {
  if (peers_->count_open_peers() == 0 && cause != std::exchange(last_call_failure_, cause))
    spdlog::warn("{}: cannot connect: {}; still trying", name_, cause);
  close_socket(calling_socket_);
}

void SrtConnector::close_socket(SRTSOCKET& socket) const {
  if (socket == SRT_INVALID_SOCK) return;
  srt_epoll_remove_usock(epoll_id_, socket);
  srt_close(std::exchange(socket, SRT_INVALID_SOCK));
}

}  // namespace feedrelay
