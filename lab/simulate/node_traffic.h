// The control traffic and the fan-out of one node. Every datagram that carries no media counts as control traffic.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <span>

#include "core/wire/datagram.h"

namespace feedrelay::lab {

// Of one interval, or the largest value of each among several.
struct NodeTraffic {
  uint64_t control_datagrams = 0;  // Sent and received, like control_bytes.
  uint64_t control_bytes = 0;
  uint64_t control_peers = 0;
  uint64_t media_bytes = 0;  // Sent.
  uint64_t media_peers = 0;

  void merge_maxima(const NodeTraffic& other);
};

// Measures from time zero on, so that the start of all nodes at once does not count.
class NodeTrafficMeter {
 public:
  static constexpr Duration kInterval = 1s;

  void record_sent(Duration now, const SocketAddress& peer, std::span<const Datagram> datagrams);
  void record_received(Duration now, const SocketAddress& peer, std::span<const Datagram> datagrams);

  // Each value is that of its busiest interval.
  NodeTraffic get_peak() const;
  // Over all intervals.
  uint64_t get_control_datagram_count() const { return control_datagram_count_; }

 private:
  void record_datagrams(Duration now, const SocketAddress& peer, std::span<const Datagram> datagrams, bool is_sent);

  Duration interval_end_ = kInterval;
  NodeTraffic current_;
  NodeTraffic peak_;
  absl::flat_hash_set<uint32_t> control_peers_;
  absl::flat_hash_set<uint32_t> media_peers_;
  uint64_t control_datagram_count_ = 0;
};

}  // namespace feedrelay::lab
