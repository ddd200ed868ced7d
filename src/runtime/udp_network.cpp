#include "runtime/udp_network.h"

#include <algorithm>

#include "runtime/input_timestamps.h"

namespace feedrelay {
namespace {

// As many media packets as a node sends in one poll. One that is short of CPU time then falls behind with sending,
// where packets can wait, and not with receiving, where they are dropped.
constexpr size_t kDatagramsPerIteration = 2048;

// A call that is later than this may follow a stall, during which datagrams have arrived.
constexpr Duration kMaxCallLateness = 20ms;

// Higher is better.
int rank_socket(const UdpSocket& socket, const Route& route) {
  const SocketAddress& address = socket.get_address();
  const bool is_dual_stack = socket.is_wildcard() && !address.is_ipv4();
  if (!is_dual_stack && address.is_ipv4() != route.remote.is_ipv4()) return 0;
  if (address.port != route.local.port) return 1;
  if (address.ip == route.local.ip) return 4;
  return socket.is_wildcard() ? 3 : 2;
}

}  // namespace

Result<std::unique_ptr<UdpNetwork>> UdpNetwork::open(const std::vector<SocketAddress>& addresses) {
  if (addresses.empty()) return make_error("no UDP address to bind");
  std::vector<UdpSocket> sockets;
  for (const SocketAddress& address : addresses) {
    Result<UdpSocket> socket = UdpSocket::open(address);
    if (!socket) return tl::unexpected(socket.error());
    sockets.push_back(std::move(*socket));
  }
  return std::make_unique<UdpNetwork>(std::move(sockets));
}

Result<std::unique_ptr<UdpNetwork>> UdpNetwork::open_client() {
  const UdpSocketOptions options{.reports_local_address = false};
  Result<UdpSocket> socket = UdpSocket::open({}, options);
  if (!socket) socket = UdpSocket::open(SocketAddress::from_ipv4(0, 0), options);
  if (!socket) return tl::unexpected(socket.error());
  std::vector<UdpSocket> sockets;
  sockets.push_back(std::move(*socket));
  return std::make_unique<UdpNetwork>(std::move(sockets));
}

void UdpNetwork::send(const Route& route, std::span<const Datagram> datagrams) {
  send_datagrams(select_socket(route), route, datagrams, counters_.sent);
}

const UdpSocket& UdpNetwork::select_socket(const Route& route) const {
  return *std::max_element(sockets_.begin(), sockets_.end(), [&](const UdpSocket& left, const UdpSocket& right) {
    return rank_socket(left, route) < rank_socket(right, route);
  });
}

UdpCounters UdpNetwork::read_counters() const {
  UdpCounters counters = counters_;
  for (const UdpSocket& socket : sockets_) counters.receive_drops += socket.read_drop_count();
  return counters;
}

HostedNode::HostedNode(EventLoop& loop, UdpNetwork& network, Node& node)
    : network_(network),
      on_receive_([&node](Instant now, const Route& route, std::span<const Datagram> datagrams) {
        node.receive(now, route, datagrams);
      }),
      poller_(loop, [this, &node, &network](Instant now) {
        update_input_time(now);
        const Instant deadline = node.poll(now);
        expected_time_ = std::max(now, deadline);
        network.has_unread_input_ = false;
        return deadline;
      }) {
  for (const UdpSocket& socket : network.sockets_) {
    enable_input_timestamps(socket.get_descriptor());
    watchers_.emplace_back(loop, socket.get_descriptor(), [this, &network, &socket](Instant now) {
      update_input_time(now);
      network.counters_.received_datagrams +=
          socket.receive(on_receive_, kDatagramsPerIteration, &network.has_unread_input_);
    });
  }
}

// Costs a system call per socket, but only while the host is behind.
void HostedNode::update_input_time(Instant now) {
  if (!network_.has_unread_input_ && network_.input_time_ == kNever && now - expected_time_ < kMaxCallLateness) return;
  network_.input_time_ = kNever;
  for (const UdpSocket& socket : network_.sockets_) {
    if (const std::optional<Duration> wait = peek_input_wait(socket.get_descriptor()))
      network_.input_time_ = std::min(network_.input_time_, now - *wait);
  }
}

}  // namespace feedrelay
