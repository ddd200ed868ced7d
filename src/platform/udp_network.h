// The Network of one worker or client, over real UDP sockets.
#pragma once

#include <algorithm>
#include <deque>
#include <memory>
#include <vector>

#include "core/wire/datagram.h"
#include "platform/event_loop.h"
#include "platform/packet_splicer.h"
#include "platform/send_queue.h"
#include "platform/udp_socket.h"

namespace feedrelay {

struct UdpCounters {
  UdpSendCounters sent;
  uint64_t received_datagrams = 0;
  uint64_t receive_drops = 0;  // See UdpSocket::read_drop_count.
};

class UdpNetwork final : public Network {
 public:
  explicit UdpNetwork(std::vector<UdpSocket> sockets);
  UdpNetwork(const UdpNetwork&) = delete;

  // Binds each of `addresses`.
  static Result<std::unique_ptr<UdpNetwork>> open(const std::vector<SocketAddress>& addresses);
  // For a node that only dials: one socket on a free port, for IPv4 and, if the host has it, IPv6.
  static Result<std::unique_ptr<UdpNetwork>> open_client();

  // Uses the socket bound to route.local; failing that one with its port, or the first that can reach route.remote.
  void send(const Route& route, std::span<const Datagram> datagrams) override;
  bool is_send_blocked(const Route& route) const override;
  bool has_zero_copy() const override { return can_splice_packets(); }
  bool has_unread_input() const override { return has_unread_input_; }
  Instant get_input_time() const override { return input_time_; }
  Duration get_receive_wait() const override { return receive_state_ != nullptr ? receive_state_->wait : 0s; }
  Duration get_batching_wait() const override { return std::min(get_receive_wait(), batching_interval_); }
  Instant get_drop_time() const override;

  // That of the loop which reads the sockets.
  void set_batching_interval(Duration interval) { batching_interval_ = interval; }

  const std::vector<UdpSocket>& get_sockets() const { return sockets_; }
  UdpCounters read_counters() const;

 private:
  friend class HostedNode;
  size_t select_socket_index(const Route& route) const;

  std::vector<UdpSocket> sockets_;
  UdpCounters counters_;
  // Both have one entry per socket.
  std::deque<SendQueue> send_queues_;
  std::vector<ReceiveState> receive_states_;
  const ReceiveState* receive_state_ = nullptr;  // Of the socket that is being read.
  bool has_unread_input_ = false;                // Since the last poll.
  Instant input_time_ = kNever;
  Duration batching_interval_{};
};

// Runs `node` on `loop`: passes it what `network` receives, and polls it at its deadlines and at the end of every
// iteration. So any watcher, timer or task of the loop may call the node without further notice. It also
// retries the sends that the kernel had no room for.
class HostedNode {
 public:
  HostedNode(EventLoop& loop, UdpNetwork& network, Node& node);

 private:
  void read_socket(Instant now, size_t index);
  Instant poll_node(Instant now);
  void update_input_time(Instant now);

  UdpNetwork& network_;
  Node& node_;
  Instant expected_time_ = kLongAgo;  // A host that keeps up calls the node again by then.
  UdpSocket::ReceiveCallback on_receive_;
  std::deque<Watcher> watchers_;
  Poller poller_;
};

}  // namespace feedrelay
