// An owning copy of datagrams that share a route.
#pragma once

#include <span>
#include <vector>

#include "wire/datagram.h"

namespace feedrelay::lab {

// A datagram with a Datagram::packet is stored as that reference and its tag; any other as its bytes.
class DatagramBatch {
 public:
  void append_datagram(const Datagram& datagram) {
    if (datagram.packet != nullptr) {
      entries_.emplace_back(PacketRef(datagram.packet), load_integer<Block>(datagram.tag));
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
      if (entry.packet) {
        storage[index] = {entry.packet->get_body(), entry.tag_or_size.data(), entry.packet.get()};
      } else {
        const auto size = load_integer<size_t>(entry.tag_or_size.data());
        storage[index] = Datagram::from_bytes({next_bytes, size});
        next_bytes += size;
      }
    }
    return storage;
  }

  size_t get_datagram_count() const { return entries_.size(); }
  // Keeps the capacity.
  void clear() {
    entries_.clear();
    bytes_.clear();
  }

  Route route;

 private:
  struct Entry {
    Entry() = default;
    Entry(PacketRef entry_packet, const Block& tag) : packet(std::move(entry_packet)), tag_or_size(tag) {}

    PacketRef packet;
    Block tag_or_size{};
  };

  std::vector<Entry> entries_;
  Buffer bytes_;
};

}  // namespace feedrelay::lab
