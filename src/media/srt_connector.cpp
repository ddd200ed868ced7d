#include "media/srt_connector.h"

#include <openssl/crypto.h>
#include <spdlog/spdlog.h>
#include <srt/access_control.h>

#include <algorithm>
#include <thread>

#include "runtime/clock.h"
#include "runtime/native_address.h"

namespace feedrelay {
namespace {

constexpr int kWaitTimeoutMs = 100;
// Saves a wake-up per message, and keeps the thread from spinning on readiness that libsrt has not cleared yet.
constexpr Duration kMinWaitTime = 1ms;
constexpr Duration kCallInterval = 250ms;
constexpr int kListenBacklog = 8;

void log_library_message(void* /*context*/, int /*level*/, const char* /*file*/, int /*line*/, const char* /*area*/,
                         const char* message) {
  spdlog::debug("libsrt{}", message);
}

// A stream ID may be a secret.
bool is_same_secret(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

std::string describe_rejection(int reason) {
  return reason < SRT_REJC_PREDEFINED ? srt_rejectreason_str(reason) : fmt::format("rejected with code {}", reason);
}

}  // namespace

Result<std::unique_ptr<SrtConnector>> SrtConnector::open(Url& url, size_t max_peer_count) {
  Result<SrtOptions> options = SrtOptions::read(url);
  if (!options) return tl::unexpected(options.error());
  std::unique_ptr<SrtConnector> connector(new SrtConnector(std::move(*options), url.to_string(), max_peer_count));
  return connector->open_socket().map([&] { return std::move(connector); });
}

SrtConnector::SrtConnector(SrtOptions options, std::string name, size_t max_peer_count)
    : options_(std::move(options)), name_(std::move(name)), max_peer_count_(max_peer_count) {
  srt_setlogflags(SRT_LOGF_DISABLE_TIME | SRT_LOGF_DISABLE_THREADNAME | SRT_LOGF_DISABLE_SEVERITY |
                  SRT_LOGF_DISABLE_EOL);
  srt_setloghandler(nullptr, log_library_message);
  srt_startup();
  epoll_id_ = srt_epoll_create();
  srt_epoll_set(epoll_id_, SRT_EPOLL_ENABLE_EMPTY);
}

SrtConnector::~SrtConnector() {
  srt_close(socket_);
  for (const SRTSOCKET peer : peers_) srt_close(peer);
  srt_epoll_release(epoll_id_);
  srt_cleanup();
}

void SrtConnector::wait_for_events() {
  std::this_thread::sleep_for(kMinWaitTime);
  std::vector<SRT_EPOLL_EVENT> events(max_peer_count_ + 1);
  srt_epoll_uwait(epoll_id_, events.data(), static_cast<int>(events.size()), kWaitTimeoutMs);
  is_socket_ready_ =
      std::any_of(events.begin(), events.end(), [this](const auto& event) { return event.fd == socket_; });
}

void SrtConnector::update_connections(Instant now) {
  for (const SRTSOCKET peer : get_peers()) {
    if (srt_getsockstate(peer) != SRTS_CONNECTED) remove_peer(peer);
  }
  if (options_.mode == SrtMode::kListener) {
    if (is_socket_ready_) accept_caller();
  } else if (get_peers().empty()) {
    update_call(now);
  }
}

std::vector<SRTSOCKET> SrtConnector::get_peers() const {
  const std::lock_guard lock(mutex_);
  return peers_;
}

Result<> SrtConnector::open_socket() {
  socket_ = srt_create_socket();
  for (const SrtSocketOption& option : options_.socket_options) {
    if (srt_setsockflag(socket_, option.id, option.value.data(), static_cast<int>(option.value.size())) != 0) {
      return make_error("libsrt refuses the value of URL option \"{}\"", option.name);
    }
  }
  if (options_.local_address) {
    const NativeAddress local = NativeAddress::from_address(*options_.local_address);
    if (srt_bind(socket_, &local.generic, static_cast<int>(local.get_size())) != 0) {
      return make_error("cannot bind SRT address {}: {}", options_.local_address->to_string(), srt_getlasterror_str());
    }
  }
  const int events = SRT_EPOLL_IN | SRT_EPOLL_OUT | SRT_EPOLL_ERR;
  srt_epoll_add_usock(epoll_id_, socket_, &events);
  const NativeAddress remote = NativeAddress::from_address(options_.remote_address);
  const bool has_failed =
      options_.mode == SrtMode::kListener
          ? srt_listen_callback(socket_, check_caller, this) != 0 || srt_listen(socket_, kListenBacklog) != 0
          : srt_connect(socket_, &remote.generic, static_cast<int>(remote.get_size())) == SRT_ERROR;
  if (has_failed) return make_error("{}", srt_getlasterror_str());
  return {};
}

void SrtConnector::accept_caller() {
  NativeAddress address;
  int size = sizeof address;
  const SRTSOCKET peer = srt_accept(socket_, &address.generic, &size);
  if (peer == SRT_INVALID_SOCK) return;
  if (const std::vector<SRTSOCKET> peers = get_peers(); peers.size() >= max_peer_count_) remove_peer(peers.front());
  add_peer(peer, address.to_address());
}

void SrtConnector::update_call(Instant now) {
  if (socket_ == SRT_INVALID_SOCK) {
    if (now < call_time_ + kCallInterval) return;
    call_time_ = now;
    if (const Result<> opened = open_socket(); !opened) report_call_failure(opened.error().message);
    return;
  }
  const SRT_SOCKSTATUS state = srt_getsockstate(socket_);
  if (state == SRTS_CONNECTED) {
    last_call_failure_.clear();
    add_peer(std::exchange(socket_, SRT_INVALID_SOCK), options_.remote_address);
  } else if (state != SRTS_CONNECTING) {
    report_call_failure(describe_rejection(srt_getrejectreason(socket_)));
  }
}

void SrtConnector::add_peer(SRTSOCKET socket, const SocketAddress& address) {
  const int events = SRT_EPOLL_IN | SRT_EPOLL_ERR;
  srt_epoll_update_usock(epoll_id_, socket, &events);
  spdlog::info("{}: connected to {}", name_, address.to_string());
  const std::lock_guard lock(mutex_);
  peers_.push_back(socket);
}

void SrtConnector::remove_peer(SRTSOCKET socket) {
  spdlog::warn("{}: a connection has ended", name_);
  srt_epoll_remove_usock(epoll_id_, socket);
  srt_close(socket);
  rejection_end_time_ = kLongAgo;
  const std::lock_guard lock(mutex_);
  std::erase(peers_, socket);
}

void SrtConnector::report_call_failure(const std::string& cause) {
  if (cause != std::exchange(last_call_failure_, cause))
    spdlog::warn("{}: cannot connect: {}; still trying", name_, cause);
  srt_epoll_remove_usock(epoll_id_, socket_);
  srt_close(std::exchange(socket_, SRT_INVALID_SOCK));
}

// Runs on a thread of libsrt, during the handshake.
int SrtConnector::check_caller(void* connector, SRTSOCKET socket, int /*version*/, const sockaddr* address,
                               const char* stream_id) {
  SrtConnector& self = *static_cast<SrtConnector*>(connector);
  const Instant now = read_monotonic_clock();
  const bool has_wrong_id = !self.options_.stream_id.empty() && !is_same_secret(self.options_.stream_id, stream_id);
  if (!has_wrong_id && now >= self.rejection_end_time_.load()) return 0;
  srt_setrejectreason(socket, has_wrong_id ? SRT_REJX_FORBIDDEN : SRT_REJX_CONFLICT);
  if (now >= self.next_rejection_log_time_.load()) {
    self.next_rejection_log_time_ = now + 5s;
    spdlog::warn("{}: rejected {}: {}", self.name_,
                 reinterpret_cast<const NativeAddress*>(address)->to_address().to_string(),
                 has_wrong_id ? "its stream ID differs" : "another caller is sending");
  }
  return SRT_ERROR;
}

}  // namespace feedrelay
