// An in-memory network in virtual time, for tests of a few nodes.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "core/wire/datagram.h"

namespace feedrelay {

// 10.0.0.HOST:PORT
inline SocketAddress make_test_address(uint8_t host, uint16_t port = 9000) {
  return SocketAddress::from_ipv4(0x0a000000U + host, port);
}

struct SentDatagram {
  SocketAddress source;
  SocketAddress destination;
  Buffer bytes;
  Duration delay{};

  DatagramType get_type() const { return DatagramType{bytes.at(0)}; }
};

class TestNetwork {
 public:
  class Host final : public Network {
   public:
    Host(TestNetwork& network, std::vector<SocketAddress> addresses)
        : addresses(std::move(addresses)), network_(network) {}

    void send(const Route& route, std::span<const Datagram> datagrams) override {
      for (const Datagram& datagram : datagrams) {
        SentDatagram sent{.source = route.local == SocketAddress{} ? addresses.front() : route.local,
                          .destination = route.remote,
                          .bytes = Buffer(datagram.body.begin(), datagram.body.end()),
                          .delay = network_.one_way_delay};
        if (datagram.tag != nullptr) sent.bytes.insert(sent.bytes.end(), datagram.tag, datagram.tag + kTagBytes);
        network_.history.push_back(sent);
        if (!network_.filter || network_.filter(sent)) network_.inject_datagram(sent);
      }
    }

    bool has_zero_copy() const override { return true; }
    Instant get_input_time() const override { return input_wait > 0s ? network_.now_ - input_wait : kNever; }

    std::vector<SocketAddress> addresses;  // The first is the default source address.
    Node* node = nullptr;                  // While it is null, the host is down.
    Duration input_wait{};                 // What the host reports. It delays nothing.

   private:
    TestNetwork& network_;
  };

  Host& add_host(std::vector<SocketAddress> addresses) { return hosts_.emplace_back(*this, std::move(addresses)); }
  Instant get_time() const { return now_; }
  // Delivers `datagram` after its delay, bypassing the filter and the history.
  void inject_datagram(const SentDatagram& datagram) { in_flight_.emplace(now_ + datagram.delay, datagram); }

  // Returns false if `condition` does not hold within `timeout`.
  bool run_until(const std::function<bool()>& condition, Duration timeout = 10s) {
    const Instant end_time = now_ + timeout;
    while (true) {
      deliver_datagrams();
      Instant deadline = kNever;
      for (Host& host : hosts_) {
        if (host.node != nullptr) deadline = std::min(deadline, host.node->poll(now_));
      }
      if (condition()) return true;
      if (!in_flight_.empty()) deadline = std::min(deadline, in_flight_.begin()->first);
      now_ = std::clamp(deadline, now_, end_time);
      if (deadline > end_time) return false;
    }
  }
  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }

  Duration one_way_delay = 20ms;
  // Sees each sent datagram, and may change it. Returns false to drop it.
  std::function<bool(SentDatagram&)> filter;
  std::vector<SentDatagram> history;  // As sent, before the filter.

 private:
  // Consecutive datagrams with the same route arrive in one call, as with UDP GRO.
  void deliver_datagrams() {
    while (!in_flight_.empty() && in_flight_.begin()->first <= now_) {
      const Route route{in_flight_.begin()->second.destination, in_flight_.begin()->second.source};
      std::deque<Buffer> buffers;
      std::vector<Datagram> datagrams;
      for (auto next = in_flight_.begin(); next != in_flight_.end(); next = in_flight_.erase(next)) {
        if (next->first > now_ || route != Route{next->second.destination, next->second.source}) break;
        datagrams.push_back(Datagram::from_bytes(buffers.emplace_back(std::move(next->second.bytes))));
      }
      for (Host& host : hosts_) {
        const bool has_address = std::count(host.addresses.begin(), host.addresses.end(), route.local) > 0;
        if (has_address && host.node != nullptr) host.node->receive(now_, route, datagrams);
      }
    }
  }

  Instant now_;
  std::deque<Host> hosts_;
  std::multimap<Instant, SentDatagram> in_flight_;
};

}  // namespace feedrelay
