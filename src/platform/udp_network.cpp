#include "platform/udp_network.h"

#include <algorithm>

#include "platform/input_timestamps.h"
#include "platform/listen_addresses.h"
#include "platform/real_time_priority.h"
#include "platform/socket_errors.h"

namespace feedrelay {
namespace {

// As many media packets as a node sends in one poll. One that is short of CPU time then falls behind with sending,
// where packets can wait, and not with receiving, where they are dropped.
constexpr size_t kDatagramsPerIteration = 2048;

// A call that is later than this may follow a stall, during which datagrams have arrived.
constexpr Duration kMaxCallLateness = 20ms;

// While a queueing discipline is full, and while a send buffer is.
constexpr Duration kSendRetryInterval = 1ms;
constexpr Duration kExpiryInterval = SendQueue::kMaxHoldTime / 10;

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

UdpNetwork::UdpNetwork(std::vector<UdpSocket> sockets)
    : sockets_(std::move(sockets)), receive_states_(sockets_.size()) {
  for (const UdpSocket& socket : sockets_) send_queues_.emplace_back(socket, counters_.sent);
}

Result<std::unique_ptr<UdpNetwork>> UdpNetwork::open(const std::vector<SocketAddress>& addresses) {
  if (addresses.empty()) return make_error("no UDP address to bind");
  std::vector<UdpSocket> sockets;
  for (const Binding& binding : list_bindings(addresses)) {
    Result<UdpSocket> socket = UdpSocket::open(binding.address, {.allows_absent_address = binding.is_absent});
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
  send_queues_[select_socket_index(route)].send(route, datagrams);
}

bool UdpNetwork::is_send_blocked(const Route& route) const {
  return !std::ranges::all_of(send_queues_, &SendQueue::is_empty) &&
         send_queues_[select_socket_index(route)].is_blocked(route);
}

Instant UdpNetwork::get_drop_time() const {
  return std::ranges::max_element(receive_states_, {}, &ReceiveState::drop_time)->drop_time;
}

size_t UdpNetwork::select_socket_index(const Route& route) const {
  const auto socket =
      std::ranges::max_element(sockets_, {}, [&](const UdpSocket& candidate) { return rank_socket(candidate, route); });
  return static_cast<size_t>(socket - sockets_.begin());
}

UdpCounters UdpNetwork::read_counters() const {
  UdpCounters counters = counters_;
  for (const UdpSocket& socket : sockets_) counters.receive_drops += socket.read_drop_count();
  return counters;
}

HostedNode::HostedNode(EventLoop& loop, UdpNetwork& network, Node& node)
    : network_(network),
      node_(node),
      on_receive_([&node](Instant now, const Route& route, std::span<const Datagram> datagrams) {
        node.receive(now, route, datagrams);
      }),
      poller_(loop, [this](Instant now) { return poll_node(now); }) {
  for (size_t index = 0; index < network.sockets_.size(); ++index) {
    network.sockets_[index].enable_arrival_reports();
    network.receive_states_[index].empty_time = read_clock_pair();
    watchers_.emplace_back(loop, network.sockets_[index].get_descriptor(),
                           [this, index](Instant now) { read_socket(now, index); });
  }
}

void HostedNode::read_socket(Instant now, size_t index) {
  const UdpSocket& socket = network_.sockets_[index];
  ReceiveState& state = network_.receive_states_[index];
  update_input_time(now);
  network_.receive_state_ = &state;
  size_t count = socket.receive(on_receive_, kDatagramsPerIteration, &state);
  // A pending ICMP error makes the socket ready, and the read fail.
  if (count == 0 && drain_error_queue(socket.get_descriptor()))
    count = socket.receive(on_receive_, kDatagramsPerIteration, &state);
  network_.receive_state_ = nullptr;
  network_.counters_.received_datagrams += count;
  network_.has_unread_input_ |= std::exchange(state.has_stopped_early, false);
}

Instant HostedNode::poll_node(Instant now) {
  renew_real_time_priority(now);
  for (SendQueue& queue : network_.send_queues_) queue.flush(now);
  update_input_time(now);
  Instant deadline = node_.poll(now);
  for (size_t index = 0; index < watchers_.size(); ++index) {
    const SendQueue& queue = network_.send_queues_[index];
    watchers_[index].set_events(queue.is_send_buffer_full() ? EPOLLIN | EPOLLOUT : EPOLLIN);
    if (!queue.is_empty())
      deadline = std::min(deadline, now + (queue.is_send_buffer_full() ? kExpiryInterval : kSendRetryInterval));
  }
  expected_time_ = std::max(now, deadline);
  network_.has_unread_input_ = false;
  return deadline;
}

// Costs a system call per socket, but only while the host is behind.
void HostedNode::update_input_time(Instant now) {
  if (!network_.has_unread_input_ && network_.input_time_ == kNever && now - expected_time_ < kMaxCallLateness) return;
  network_.input_time_ = kNever;
  for (size_t index = 0; index < network_.sockets_.size(); ++index) {
    // The wait includes any step of the wall clock since the arrival.
    const Instant empty_time = network_.receive_states_[index].empty_time.monotonic_time;
    if (const std::optional<Duration> wait = peek_input_wait(network_.sockets_[index].get_descriptor()))
      network_.input_time_ = std::min(network_.input_time_, std::max(now - *wait, empty_time));
  }
}

}  // namespace feedrelay
