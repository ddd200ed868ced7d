#include "transport/link/redundant_media.h"

#include <vector>

#include "core/wire/media_header.h"

namespace feedrelay {

FilteredMedia drop_redundant_media(Instant now, std::span<const Datagram> datagrams,
                                   const absl::flat_hash_map<EpochId, Feed*>& feeds_by_epoch) {
  thread_local std::vector<Datagram> kept;
  uint64_t dropped_wire_bytes = 0;
  Feed* feed = nullptr;
  const Epoch* epoch = nullptr;
  WallTime expiry_timestamp;
  const auto is_redundant = [&](const Datagram& datagram) {
    if (datagram.body.size() < kMediaHeaderBytes) return false;
    const PacketHeader header =
        datagram.packet != nullptr ? datagram.packet->get_header() : Packet::read_header(datagram.body);
    if (epoch == nullptr || epoch->get_id() != header.epoch) {
      const auto entry = feeds_by_epoch.find(header.epoch);
      feed = entry != feeds_by_epoch.end() ? entry->second : nullptr;
      epoch = feed != nullptr ? feed->find_epoch(header.epoch) : nullptr;
      if (epoch == nullptr) return false;
      expiry_timestamp = epoch->get_timestamp(now - kLateRepairTimeout);
    }
    return (header.timestamp < expiry_timestamp || epoch->get_ring().find(header.sequence) != nullptr) &&
           ((datagram.packet != nullptr ? datagram.packet->get_flags() : datagram.body[kMediaFlagsOffset]) &
            kParityFlag) == 0;
  };
  for (size_t index = 0; index < datagrams.size(); ++index) {
    const Datagram& datagram = datagrams[index];
    if (index + 1 < datagrams.size() && is_redundant(datagram)) {
      if (dropped_wire_bytes == 0) kept.assign(datagrams.begin(), datagrams.begin() + static_cast<ptrdiff_t>(index));
      dropped_wire_bytes += datagram.body.size() - kMediaHeaderBytes + kMediaOverheadBytes;
      feed->count_duplicate();
    } else if (dropped_wire_bytes != 0) {
      kept.push_back(datagram);
    }
  }
  return {dropped_wire_bytes != 0 ? kept : datagrams, dropped_wire_bytes};
}

}  // namespace feedrelay
