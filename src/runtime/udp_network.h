// The Network of one worker or client, over real UDP sockets.
#pragma once

#include <list>
#include <memory>
#include <vector>

#include "runtime/event_loop.h"
#include "runtime/packet_splicer.h"
#include "runtime/udp_sender.h"
#include "runtime/udp_socket.h"
#include "wire/datagram.h"

namespace feedrelay {

struct UdpCounters {
  UdpSendCounters sent;
  uint64_t received_datagrams = 0;
  uint64_t receive_drops = 0;  // See UdpSocket::read_drop_count.
};

class UdpNetwork final : public Network {
 public:
  explicit UdpNetwork(std::vector<UdpSocket> sockets) : sockets_(std::move(sockets)) {}

  // Binds each of `addresses`.
  static Result<std::unique_ptr<UdpNetwork>> open(const std::vector<SocketAddress>& addresses);
  // For a node that only dials: one socket on a free port, for IPv4 and, if the host has it, IPv6.
  static Result<std::unique_ptr<UdpNetwork>> open_client();

  // Uses the socket bound to route.local; failing that one with its port, or the first that can reach route.remote.
  void send(const Route& route, std::span<const Datagram> datagrams) override;
  bool has_zero_copy() const override { return can_splice_packets(); }
  bool has_unread_input() const override { return has_unread_input_; }
  Instant get_input_time() const override { return input_time_; }

  const std::vector<UdpSocket>& get_sockets() const { return sockets_; }
  UdpCounters read_counters() const;

 private:
  friend class HostedNode;
  const UdpSocket& select_socket(const Route& route) const;

  std::vector<UdpSocket> sockets_;
  UdpCounters counters_;
  bool has_unread_input_ = false;  // Since the last poll.
  Instant input_time_ = kNever;
};

// Runs `node` on `loop`: passes it what `network` receives, and polls it at its deadlines and at the end of every
// iteration. So any watcher, timer or task of the loop may call the node without further notice.
class HostedNode {
 public:
  HostedNode(EventLoop& loop, UdpNetwork& network, Node& node);

 private:
  void update_input_time(Instant now);

  UdpNetwork& network_;
  Instant expected_time_ = kLongAgo;  // A host that keeps up calls the node again by then.
  UdpSocket::ReceiveCallback on_receive_;
  std::list<Watcher> watchers_;
  Poller poller_;
};

}  // namespace feedrelay
