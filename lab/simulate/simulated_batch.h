// Datagrams that arrive together.
#pragma once

#include <vector>

#include "core/wire/datagram.h"

namespace feedrelay::lab {

// Owns its datagrams. Media bodies are held by reference, and everything else is copied.
class SimulatedBatch {
 public:
  Route route;           // As the receiver sees it.
  Instant arrival_time;  // On the receiver's clock. Set while the batch waits in a socket.

  void append_datagram(const Datagram& datagram);
  void clear();
  size_t get_datagram_count() const { return entries_.size(); }
  size_t get_size_bytes() const { return size_bytes_; }
  // The views are valid until the batch changes.
  void list_datagrams(std::vector<Datagram>& datagrams) const;

 private:
  struct Entry {
    PacketRef packet;
    uint32_t body_size = 0;
    uint32_t copy_offset = 0;  // Into `copies_`, without `packet`.
    Block tag{};               // With `packet`.
  };

  std::vector<Entry> entries_;
  Buffer copies_;
  size_t size_bytes_ = 0;
};

}  // namespace feedrelay::lab
