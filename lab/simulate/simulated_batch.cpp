#include "lab/simulate/simulated_batch.h"

namespace feedrelay::lab {

void SimulatedBatch::append_datagram(const Datagram& datagram) {
  size_bytes_ += datagram.get_size();
  if (datagram.packet != nullptr) {
    entries_.push_back({.packet = PacketRef(datagram.packet),
                        .body_size = static_cast<uint32_t>(datagram.body.size()),
                        .tag = load_integer<Block>(datagram.tag)});
    return;
  }
  entries_.push_back(
      {.body_size = static_cast<uint32_t>(datagram.get_size()), .copy_offset = static_cast<uint32_t>(copies_.size())});
  copies_.insert(copies_.end(), datagram.body.begin(), datagram.body.end());
  if (datagram.tag != nullptr) copies_.insert(copies_.end(), datagram.tag, datagram.tag + kTagBytes);
}

void SimulatedBatch::clear() {
  entries_.clear();
  copies_.clear();
  size_bytes_ = 0;
}

void SimulatedBatch::list_datagrams(std::vector<Datagram>& datagrams) const {
  datagrams.resize(entries_.size());
  for (size_t index = 0; index < entries_.size(); ++index) {
    const Entry& entry = entries_[index];
    datagrams[index] = entry.packet ? Datagram{entry.packet->get_body(), entry.tag.data(), entry.packet.get()}
                                    : Datagram::from_bytes({copies_.data() + entry.copy_offset, entry.body_size});
  }
}

}  // namespace feedrelay::lab
