#include "media/rist/rist_decoder_proxy.h"

#include <netinet/in.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "media/common/fan_out_output.h"

namespace feedrelay {
namespace {

constexpr Duration kUpdateInterval = 20ms;
// A caller that has sent no valid RTCP in this time is removed. Until then it gets no reply.
constexpr Duration kHandshakeTimeout = 1s;
constexpr size_t kMaxHandshakeCount = 16;
// A receiver ignores data until it has the sender's RTCP, which is sent every 100 ms.
constexpr Duration kRtcpWaitTime = 200ms;

}  // namespace

RistDecoderProxy::RistDecoderProxy(const RistOptions& options, uint32_t flow_id, UdpSocket socket,
                                   UpdateCallback on_update)
    : options_(options),
      flow_id_(flow_id),
      socket_(std::move(socket)),
      on_update_(std::move(on_update)),
      reader_(options.peer.secret),
      watcher_(loop_, socket_.get_descriptor(),
               [this](Instant) { socket_.receive(std::bind_front(&RistDecoderProxy::forward_to_sender, this)); }),
      update_timer_(
          loop_, [this](Instant now) { return update_connections(now); }, kLongAgo),
      thread_([this] { loop_.run(); }) {}

RistDecoderProxy::~RistDecoderProxy() { loop_.stop(); }

void RistDecoderProxy::forward_to_sender(Instant now, const Route& route, std::span<const Datagram> datagrams) {
  if (const auto entry = connections_.find(route); entry != connections_.end()) {
    Connection& connection = entry->second;
    for (const Datagram& datagram : datagrams) {
      if (connection.reader->is_valid_rtcp(datagram)) connection.library_socket->send_to_library(datagram);
    }
    return;
  }
  if (std::ranges::none_of(datagrams, std::bind_front(&RistTunnelReader::is_valid_rtcp, &reader_))) return;
  if (const Result<> added = add_connection(now, route); !added && warning_limiter_.try_acquire())
    spdlog::warn("RIST output: rejected {}: {}", route.remote.to_string(), added.error().message);
}

Result<> RistDecoderProxy::add_connection(Instant now, const Route& route) {
  const size_t accepted_count = count_accepted_connections();
  if (accepted_count >= kMaxDecoderCount)
    return make_error("{} decoders are connected, which is the limit", accepted_count);
  if (connections_.size() - accepted_count >= kMaxHandshakeCount)
    return make_error("{} handshakes are in progress, which is the limit", kMaxHandshakeCount);
  Result<UdpSocket> socket = UdpSocket::open(SocketAddress::from_ipv4(INADDR_LOOPBACK, 0));
  if (!socket) return tl::unexpected(socket.error());
  Result<UdpSocket> peer_socket = socket_.open_connected(route);
  if (!peer_socket) return tl::unexpected(peer_socket.error());
  RistOptions options = options_;
  options.is_listener = false;
  options.address = socket->get_address();
  Result<std::unique_ptr<RistSender>> sender = RistSender::start(options, flow_id_);
  if (!sender) return tl::unexpected(sender.error());
  Connection& connection = connections_[route];
  connection.id = next_id_++;
  connection.start_time = now;
  connection.reader.emplace(options_.peer.secret);
  connection.peer_socket.emplace(loop_, std::move(*peer_socket), route,
                                 std::bind_front(&RistDecoderProxy::forward_to_sender, this));
  connection.sender = std::move(*sender);
  connection.library_socket.emplace(loop_, std::move(*socket),
                                    [&connection](Instant time, std::span<const Datagram> datagrams) {
                                      if (connection.accept_time != kNever)
                                        connection.peer_socket->send(time, datagrams);
                                    });
  return {};
}

Instant RistDecoderProxy::update_connections(Instant now) {
  const auto has_expired = [&](const Connection& connection) {
    if (connection.accept_time == kNever) return now > connection.start_time + kHandshakeTimeout;
    return connection.silence_timer.has_expired(options_.get_response_timeout());
  };
  RistSenders senders;
  Instant library_time = now;
  for (auto& [route, connection] : connections_) {
    library_time = std::min(library_time, connection.library_socket->get_library_time());
    connection.silence_timer.update_silence(now, connection.sender->get_response_time());
    if (connection.accept_time == kNever && !connection.silence_timer.has_expired(options_.get_response_timeout()) &&
        count_accepted_connections() < kMaxDecoderCount) {
      connection.accept_time = now;
      spdlog::info("RIST output: connected to {}", route.remote.to_string());
    }
    if (!has_expired(connection) && connection.accept_time <= now - kRtcpWaitTime)
      senders.emplace(connection.id, connection.sender);
  }
  on_update_(std::move(senders), library_time);
  // After on_update_, so that the senders' threads are joined here and not where packets are released.
  std::erase_if(connections_, [&](const auto& entry) {
    const auto& [route, connection] = entry;
    if (!has_expired(connection)) return false;
    if (connection.accept_time != kNever)
      spdlog::warn("RIST output: the connection to {} has ended", route.remote.to_string());
    return true;
  });
  return now + kUpdateInterval;
}

size_t RistDecoderProxy::count_accepted_connections() const {
  return static_cast<size_t>(std::count_if(connections_.begin(), connections_.end(),
                                           [](const auto& entry) { return entry.second.accept_time != kNever; }));
}

}  // namespace feedrelay
