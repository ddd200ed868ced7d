#include "lab/load/packet_cache.h"

#include <algorithm>
#include <bit>

#include "transport/connection/media_bundles.h"

namespace feedrelay::lab {

std::span<const Datagram> PacketCache::attach_packets(size_t feed_index, std::span<const Datagram> datagrams) {
  std::vector<PacketRef>& ring = get_ring(feed_index);
  evicted_packets_.clear();
  if (unbundle_datagrams(datagrams, datagrams_).data() == datagrams.data())
    datagrams_.assign(datagrams.begin(), datagrams.end());
  for (Datagram& datagram : datagrams_) {
    const Bytes body = datagram.body;
    if (body.size() < kMediaHeaderBytes || body[0] != static_cast<uint8_t>(DatagramType::kMedia)) continue;
    PacketRef& cached = ring[Packet::read_sequence(body) & (ring.size() - 1)];
    if (!cached || !std::ranges::equal(cached->get_body(), body))
      evicted_packets_.push_back(std::exchange(cached, PacketRef(new_packets_.add_parsed(body))));
    datagram.packet = cached.get();
  }
  new_packets_.clear();
  return datagrams_;
}

// A ring holds one delay of the feed, which is as far back as a joiner or a repair can reach.
std::vector<PacketRef>& PacketCache::get_ring(size_t feed_index) {
  std::vector<PacketRef>& ring = rings_[feed_index];
  if (ring.empty()) {
    const double packet_count =
        plan_.feeds[feed_index].bitrate.get_bytes(plan_.scenario.delay) / plan_.scenario.feeds.payload_bytes.get_mean();
    ring.resize(std::bit_ceil(static_cast<size_t>(packet_count) + 1));
  }
  return ring;
}

}  // namespace feedrelay::lab
