// An owning copy of datagrams that share a route.
#pragma once

#include <span>
#include <vector>

#include "core/base/prefetch.h"
#include "core/wire/datagram.h"
#include "core/wire/packet_memory.h"

namespace feedrelay::lab {

// A datagram with a Datagram::packet is stored as that reference and its tag; any other as its bytes.
class DatagramBatch {
 public:
  void append_datagram(const Datagram& datagram) {
    if (datagram.packet != nullptr) {
      if (references_.empty() || !is_in_same_chunk(references_.back().get(), datagram.packet)) {
        references_.emplace_back(datagram.packet);
      }
      entries_.push_back({datagram.packet, load_integer<Block>(datagram.tag)});
      return;
    }
    bytes_.insert(bytes_.end(), datagram.body.begin(), datagram.body.end());
    if (datagram.tag != nullptr) bytes_.insert(bytes_.end(), datagram.tag, datagram.tag + kTagBytes);
    store_integer(entries_.emplace_back().tag_or_size.data(), datagram.get_size());
  }

  // Fills `storage`. The result is valid until this batch or `storage` changes.
  std::span<const Datagram> list_datagrams(std::vector<Datagram>& storage) const {
    storage.resize(entries_.size());
    const uint8_t* next_bytes = bytes_.data();
    for (size_t index = 0; index < entries_.size(); ++index) {
      const Entry& entry = entries_[index];
      if (entry.packet != nullptr) {
        storage[index] = {entry.packet->get_body(), entry.tag_or_size.data(), entry.packet};
      } else {
        const auto size = load_integer<size_t>(entry.tag_or_size.data());
        storage[index] = Datagram::from_bytes({next_bytes, size});
        next_bytes += size;
      }
    }
    return storage;
  }

  void prefetch_entries(size_t count) const {
    prefetch_bytes(entries_.data(), std::min(count, entries_.capacity()) * sizeof(Entry));
  }
  size_t get_datagram_count() const { return entries_.size(); }
  // Keeps the capacity.
  void clear() {
    entries_.clear();
    references_.clear();
    bytes_.clear();
  }

  Route route;

 private:
  struct Entry {
    const Packet* packet = nullptr;
    Block tag_or_size{};
  };

  std::vector<Entry> entries_;
  std::vector<PacketRef> references_;  // One serves each run of packets in the same chunk.
  Buffer bytes_;
};

}  // namespace feedrelay::lab
