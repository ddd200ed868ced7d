#include "lab/emulator/datagram_batch.h"

#include <algorithm>

#include "core/base/prefetch.h"
#include "core/wire/packet_memory.h"

namespace feedrelay::lab {
namespace {

constexpr Block kZeroTag{};

bool has_zero_tag(const Datagram& datagram) {
  return (load_integer<uint64_t>(datagram.tag) | load_integer<uint64_t>(datagram.tag + sizeof(uint64_t))) == 0;
}

}  // namespace

void DatagramBatch::append_datagrams(std::span<const Datagram> datagrams) {
  datagram_count_ += datagrams.size();
  while (!datagrams.empty()) {
    runs_.push_back(datagrams.front().packet != nullptr ? append_packet_run(datagrams) : append_byte_run(datagrams));
    datagrams = datagrams.subspan(runs_.back().count);
  }
}

DatagramBatch::Run DatagramBatch::append_packet_run(std::span<const Datagram> datagrams) {
  const bool is_untagged = has_zero_tag(datagrams.front());
  const Packet* retained = references_.empty() ? nullptr : references_.back().get();
  uint32_t count = 0;
  for (const Datagram& datagram : datagrams) {
    if (datagram.packet == nullptr || has_zero_tag(datagram) != is_untagged) break;
    if (!is_in_same_chunk(retained, datagram.packet)) retained = references_.emplace_back(datagram.packet).get();
    packets_.push_back(datagram.packet);
    if (!is_untagged) bytes_.insert(bytes_.end(), datagram.tag, datagram.tag + kTagBytes);
    ++count;
  }
  return {count, static_cast<uint16_t>(is_untagged ? 0 : kTagBytes), true};
}

DatagramBatch::Run DatagramBatch::append_byte_run(std::span<const Datagram> datagrams) {
  const size_t size = datagrams.front().get_size();
  uint32_t count = 0;
  for (const Datagram& datagram : datagrams) {
    if (datagram.packet != nullptr || datagram.get_size() != size) break;
    bytes_.insert(bytes_.end(), datagram.body.begin(), datagram.body.end());
    if (datagram.tag != nullptr) bytes_.insert(bytes_.end(), datagram.tag, datagram.tag + kTagBytes);
    ++count;
  }
  return {count, static_cast<uint16_t>(size), false};
}

std::span<const Datagram> DatagramBatch::list_datagrams(std::vector<Datagram>& storage) const {
  if (storage.size() < datagram_count_) storage.resize(datagram_count_);
  Datagram* output = storage.data();
  const Packet* const* packet = packets_.data();
  const uint8_t* bytes = bytes_.data();
  for (const Run run : runs_) {
    for (const Datagram* const end = output + run.count; output != end; ++output, bytes += run.stored_size) {
      if (run.has_packets) {
        *output = {(*packet)->get_body(), run.stored_size == 0 ? kZeroTag.data() : bytes, *packet};
        ++packet;
      } else {
        *output = Datagram::from_bytes({bytes, run.stored_size});
      }
    }
  }
  return {storage.data(), datagram_count_};
}

void DatagramBatch::prefetch_contents() const {
  // The processor's own prefetcher takes over in a longer copy.
  constexpr size_t kMaxPrefetchBytes = 8192;
  prefetch_bytes(runs_.data(), runs_.size() * sizeof(Run));
  prefetch_bytes(packets_.data(), packets_.size() * sizeof(void*));
  prefetch_bytes(bytes_.data(), std::min(bytes_.size(), kMaxPrefetchBytes));
  prefetch_bytes(references_.data(), references_.size() * sizeof(PacketRef));
}

void DatagramBatch::clear() {
  datagram_count_ = 0;
  runs_.clear();
  packets_.clear();
  references_.clear();
  bytes_.clear();
}

}  // namespace feedrelay::lab
