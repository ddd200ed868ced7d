// Connects a relay's worker with subscribers on its own thread. Media packets are passed by reference.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "core/wire/datagram.h"

namespace feedrelay {

// The addresses are multicast ones, from which no real datagram can come. Each has a /64 of its own, like a remote
// host.
SocketAddress make_local_address(uint32_t id);
std::optional<uint32_t> find_local_id(const SocketAddress& address);

// Datagrams between the worker and the subscribers, in one direction.
class LocalQueue {
 public:
  using Receiver = std::function<void(uint32_t subscriber_id, std::span<const Datagram> datagrams)>;

  void add_datagrams(uint32_t subscriber_id, std::span<const Datagram> datagrams);
  // `receiver` must not add to this queue.
  void deliver_datagrams(const Receiver& receiver);
  bool is_empty() const { return runs_.empty(); }

 private:
  struct Entry {
    PacketRef packet;  // If it is set, bytes_ has only the tag.
    uint32_t body_size = 0;
    bool has_tag = false;
  };
  struct Run {
    uint32_t subscriber_id = 0;
    size_t size = 0;
  };

  std::vector<Run> runs_;
  std::vector<Entry> entries_;
  Buffer bytes_;
  std::vector<Datagram> datagrams_;
};

// The worker's Network. It diverts what is sent to a local address.
class DivertingNetwork final : public Network {
 public:
  DivertingNetwork(Network& network, LocalQueue& queue) : network_(network), queue_(queue) {}

  void send(const Route& route, std::span<const Datagram> datagrams) override;
  bool is_send_blocked(const Route& route) const override { return network_.is_send_blocked(route); }
  bool has_zero_copy() const override { return network_.has_zero_copy(); }
  bool has_unread_input() const override { return network_.has_unread_input(); }
  Instant get_input_time() const override { return network_.get_input_time(); }
  Duration get_receive_wait() const override { return network_.get_receive_wait(); }
  Duration get_batching_wait() const override { return network_.get_batching_wait(); }
  Instant get_drop_time() const override { return network_.get_drop_time(); }

 private:
  Network& network_;
  LocalQueue& queue_;
};

// A subscriber's Network. Everything goes to the worker.
class LocalNetwork final : public Network {
 public:
  LocalNetwork(uint32_t subscriber_id, LocalQueue& queue) : subscriber_id_(subscriber_id), queue_(queue) {}

  void send(const Route& /*route*/, std::span<const Datagram> datagrams) override {
    queue_.add_datagrams(subscriber_id_, datagrams);
  }

 private:
  uint32_t subscriber_id_;
  LocalQueue& queue_;
};

}  // namespace feedrelay
