// An owning copy of datagrams that share a route.
#pragma once

#include <span>
#include <vector>

#include "core/wire/datagram.h"

namespace feedrelay::lab {

// A datagram with a Datagram::packet is stored as that pointer, and its tag unless that is zero; any other as its
// bytes.
class DatagramBatch {
 public:
  void append_datagrams(std::span<const Datagram> datagrams);
  // Fills `storage`. The result is valid until this batch or `storage` changes.
  std::span<const Datagram> list_datagrams(std::vector<Datagram>& storage) const;

  // Starts to load the contents into the CPU cache.
  void prefetch_contents() const;
  size_t get_datagram_count() const { return datagram_count_; }
  // Keeps the capacity.
  void clear();

  Route route;

 private:
  // Consecutive datagrams that are stored in the same way.
  struct Run {
    uint32_t count = 0;
    uint16_t stored_size = 0;  // Of each, in `bytes_`.
    bool has_packets = false;
  };

  // Both append the run at the start of `datagrams`.
  Run append_packet_run(std::span<const Datagram> datagrams);
  Run append_byte_run(std::span<const Datagram> datagrams);

  size_t datagram_count_ = 0;
  std::vector<Run> runs_;
  std::vector<const Packet*> packets_;
  std::vector<PacketRef> references_;  // One serves consecutive packets in the same chunk.
  Buffer bytes_;
};

}  // namespace feedrelay::lab
