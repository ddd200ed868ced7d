#include "lab/load/packet_cache.h"

#include "base/prefetch.h"
#include "transport/media_bundles.h"

namespace feedrelay::lab {
namespace {

bool has_body(const PacketRef& packet, Bytes body) {
  return packet && packet->get_body().size() == body.size() &&
         std::memcmp(packet->get_body().data(), body.data(), body.size()) == 0;
}

}  // namespace

std::span<const Datagram> PacketCache::attach_packets(size_t feed_index, std::span<const Datagram> datagrams) {
  std::vector<PacketRef>& ring = get_ring(feed_index);
  evicted_packets_.clear();
  datagrams_.assign(datagrams.begin(), datagrams.end());
  for (Datagram& datagram : datagrams_) {
    const Bytes body = datagram.body;
    if (body.size() < kMediaHeaderBytes || body[0] != static_cast<uint8_t>(DatagramType::kMedia)) continue;
    const Sequence sequence = Packet::read_sequence(body);
    if (const PacketRef& later = ring[(sequence + 2) % ring.size()])
      prefetch_bytes(later.get(), sizeof(Packet) + body.size());
    PacketRef& entry = ring[sequence % ring.size()];
    if (!has_body(entry, body))
      evicted_packets_.push_back(std::exchange(entry, PacketRef(new_packets_.add_parsed(body))));
    datagram.packet = entry.get();
  }
  new_packets_.finish_packets();
  new_packets_.clear();
  return datagrams_;
}

std::span<const Datagram> PacketCache::attach_bundled_packets(size_t feed_index, std::span<const Datagram> datagrams) {
  const std::span<const Datagram> contents = unbundle_datagrams(datagrams, unbundled_datagrams_);
  return contents.data() == datagrams.data() ? datagrams : attach_packets(feed_index, contents);
}

// A ring holds one delay of the feed, which is as far back as a joiner or a repair can reach.
std::vector<PacketRef>& PacketCache::get_ring(size_t feed_index) {
  std::vector<PacketRef>& ring = rings_[feed_index];
  if (ring.empty()) {
    const double packet_count =
        plan_.feeds[feed_index].bitrate.get_bytes(plan_.scenario.delay) / plan_.scenario.feeds.payload_bytes.get_mean();
    ring.resize(static_cast<size_t>(packet_count) + 1);
  }
  return ring;
}

}  // namespace feedrelay::lab
