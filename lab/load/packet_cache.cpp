#include "lab/load/packet_cache.h"

#include <isa-l/crc64.h>

#include "transport/connection/media_bundles.h"

namespace feedrelay::lab {

std::span<const Datagram> PacketCache::attach_packets(size_t feed_index, std::span<const Datagram> datagrams) {
  std::vector<Entry>& ring = get_ring(feed_index);
  evicted_packets_.clear();
  datagrams_.assign(datagrams.begin(), datagrams.end());
  for (Datagram& datagram : datagrams_) {
    const Bytes body = datagram.body;
    if (body.size() < kMediaHeaderBytes || body[0] != static_cast<uint8_t>(DatagramType::kMedia)) continue;
    const size_t index = Packet::read_sequence(body) % ring.size();
    __builtin_prefetch(&ring[std::min(index + 8, ring.size() - 1)]);
    Entry& entry = ring[index];
    const uint64_t checksum = crc64_ecma_refl(0, body.data(), body.size());
    if (!entry.packet || entry.checksum != checksum)
      evicted_packets_.push_back(std::exchange(entry, {PacketRef(new_packets_.add_parsed(body)), checksum}).packet);
    datagram.packet = entry.packet.get();
  }
  new_packets_.clear();
  return datagrams_;
}

std::span<const Datagram> PacketCache::attach_bundled_packets(size_t feed_index, std::span<const Datagram> datagrams) {
  const std::span<const Datagram> contents = unbundle_datagrams(datagrams, unbundled_datagrams_);
  return contents.data() == datagrams.data() ? datagrams : attach_packets(feed_index, contents);
}

// A ring holds one delay of the feed, which is as far back as a joiner or a repair can reach.
std::vector<PacketCache::Entry>& PacketCache::get_ring(size_t feed_index) {
  std::vector<Entry>& ring = rings_[feed_index];
  if (ring.empty()) {
    const double packet_count =
        plan_.feeds[feed_index].bitrate.get_bytes(plan_.scenario.delay) / plan_.scenario.feeds.payload_bytes.get_mean();
    ring.resize(static_cast<size_t>(packet_count) + 1);
  }
  return ring;
}

}  // namespace feedrelay::lab
