#include "media/common/input.h"

namespace feedrelay {

void PacketPoster::post_packets(InputPackets packets) const {
  if (packets.empty()) return;
  loop_.post([weak_listener = std::weak_ptr(listener_), batch = std::move(packets)](Instant now) mutable {
    if (const auto listener = weak_listener.lock()) (*listener)->on_packets(now, std::move(batch));
  });
}

void PacketPoster::post_loss(uint64_t count) const {
  if (count == 0) return;
  loop_.post([weak_listener = std::weak_ptr(listener_), count](Instant now) {
    if (const auto listener = weak_listener.lock()) (*listener)->on_loss(now, count);
  });
}

void PacketPoster::post_unknown_loss(std::string reason) const {
  loop_.post([weak_listener = std::weak_ptr(listener_), reason = std::move(reason)](Instant now) {
    if (const auto listener = weak_listener.lock()) (*listener)->on_unknown_loss(now, reason);
  });
}

void PacketPoster::post_stall(Duration duration) const {
  loop_.post([weak_listener = std::weak_ptr(listener_), duration](Instant now) {
    if (const auto listener = weak_listener.lock()) (*listener)->on_stall(now + duration);
  });
}

void PacketPoster::post_discard(uint64_t count, std::string reason) const {
  loop_.post([weak_listener = std::weak_ptr(listener_), count, reason = std::move(reason)](Instant now) {
    if (const auto listener = weak_listener.lock()) (*listener)->on_discard(now, count, reason);
  });
}

}  // namespace feedrelay
