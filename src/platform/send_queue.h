// Sends on one socket, and holds the datagrams that the kernel has no room for.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "platform/udp_sender.h"

namespace feedrelay {

// Each route keeps its order, and one that is blocked does not hold up the others. Datagrams that wait for longer than
// kMaxHoldTime, or exceed kMaxHeldBytes, are dropped and counted as failed.
class SendQueue {
 public:
  static constexpr Duration kMaxHoldTime = 100ms;
  static constexpr size_t kMaxHeldBytes = kDefaultSocketBufferBytes;

  // Calls enable_send_errors. Both arguments outlive the queue.
  SendQueue(const UdpSocket& socket, UdpSendCounters& counters);

  void send(const Route& route, std::span<const Datagram> datagrams);
  // Sends as much of what it holds as the kernel takes.
  void flush(Instant now);

  bool is_empty() const { return backlogs_.empty(); }
  bool is_blocked(const Route& route) const { return !is_empty() && backlogs_.contains(route.remote); }
  // True if it waits for EPOLLOUT. Nothing signals that a full queueing discipline has room again.
  bool is_send_buffer_full() const { return !is_empty() && last_error_ == EAGAIN; }

 private:
  struct HeldDatagram {
    Instant expiry_time;
    SocketAddress local;
    Buffer bytes;
  };
  using Backlog = std::deque<HeldDatagram>;

  // Returns false if the kernel has refused a datagram.
  bool send_first_datagrams(const SocketAddress& remote, Backlog& backlog);
  void remove_first_datagram(Backlog& backlog);

  const UdpSocket& socket_;
  UdpSendCounters& counters_;
  absl::flat_hash_map<SocketAddress, Backlog> backlogs_;
  std::deque<SocketAddress> remotes_;  // The keys of `backlogs_`, in round-robin order.
  size_t held_bytes_ = 0;
  int last_error_ = 0;
};

}  // namespace feedrelay
