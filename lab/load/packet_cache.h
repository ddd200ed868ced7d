// Recognizes media datagrams whose body this thread has already parsed and hashed for another subscription.
#pragma once

#include <vector>

#include "core/wire/datagram.h"
#include "lab/scenario/plan.h"

namespace feedrelay::lab {

class PacketCache {
 public:
  explicit PacketCache(const Plan& plan) : plan_(plan), rings_(plan.feeds.size()) {}

  // Returns `datagrams` with each bundle replaced by its contents, and with Datagram::packet set on those that are
  // well-formed media. A packet is reused only if every byte of its body is equal. The result is valid until the next
  // call.
  std::span<const Datagram> attach_packets(size_t feed_index, std::span<const Datagram> datagrams);

 private:
  std::vector<PacketRef>& get_ring(size_t feed_index);

  const Plan& plan_;
  std::vector<std::vector<PacketRef>> rings_;  // By feed, then by sequence number modulo the size.
  std::vector<Datagram> datagrams_;
  PacketList new_packets_;
  std::vector<PacketRef> evicted_packets_;  // The result may still refer to them.
};

}  // namespace feedrelay::lab
