#include "roles/srt_server/local_network.h"

namespace feedrelay {
namespace {

constexpr uint8_t kMulticastPrefix = 0xff;
constexpr size_t kIdOffset = 4;

}  // namespace

SocketAddress make_local_address(uint32_t id) {
  SocketAddress address{.ip = {kMulticastPrefix}, .port = 1};
  store_integer(&address.ip[kIdOffset], id);
  return address;
}

std::optional<uint32_t> find_local_id(const SocketAddress& address) {
  if (address.ip[0] != kMulticastPrefix) return std::nullopt;
  return load_integer<uint32_t>(&address.ip[kIdOffset]);
}

void LocalQueue::add_datagrams(uint32_t subscriber_id, std::span<const Datagram> datagrams) {
  if (datagrams.empty()) return;
  runs_.push_back({subscriber_id, datagrams.size()});
  for (const Datagram& datagram : datagrams) {
    entries_.push_back(
        {PacketRef(datagram.packet), static_cast<uint32_t>(datagram.body.size()), datagram.tag != nullptr});
    if (datagram.packet == nullptr) bytes_.insert(bytes_.end(), datagram.body.begin(), datagram.body.end());
    if (datagram.tag != nullptr) bytes_.insert(bytes_.end(), datagram.tag, datagram.tag + kTagBytes);
  }
}

void LocalQueue::deliver_datagrams(const Receiver& receiver) {
  const uint8_t* bytes = bytes_.data();
  const Entry* entry = entries_.data();
  for (const Run& run : runs_) {
    datagrams_.clear();
    for (const Entry* const end = entry + run.size; entry != end; ++entry) {
      const size_t size = (entry->packet ? 0 : entry->body_size) + (entry->has_tag ? kTagBytes : 0);
      datagrams_.push_back(entry->packet ? Datagram{entry->packet->get_body(), bytes, entry->packet.get()}
                                         : Datagram::from_bytes({bytes, size}));
      bytes += size;
    }
    receiver(run.subscriber_id, datagrams_);
  }
  runs_.clear();
  entries_.clear();
  bytes_.clear();
}

void DivertingNetwork::send(const Route& route, std::span<const Datagram> datagrams) {
  if (const std::optional<uint32_t> id = find_local_id(route.remote)) return queue_.add_datagrams(*id, datagrams);
  network_.send(route, datagrams);
}

}  // namespace feedrelay
