#include "media/input.h"

#include "media/file_input.h"
#include "media/rist_input.h"
#include "media/rtp_endpoint.h"
#include "media/single_source_input.h"
#include "media/srt_endpoint.h"
#include "media/udp_input.h"

namespace feedrelay {

Result<std::unique_ptr<Input>> open_input(Url url, EventLoop& loop, InputListener& listener) {
  switch (url.scheme) {
    case Scheme::kUdp:
      return SingleSourceInput::open(loop, listener,
                                     [&](InputListener& selector) { return open_udp_input(url, loop, selector); });
    case Scheme::kRtp:
      return open_rtp_input(url, loop, listener);
    case Scheme::kSrt:
      return open_srt_input(url, loop, listener);
    case Scheme::kRist:
      return SingleSourceInput::open(loop, listener,
                                     [&](InputListener& selector) { return open_rist_input(url, loop, selector); });
    case Scheme::kFile:
      break;
  }
  return open_file_input(url.path, loop, listener);
}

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

void PacketPoster::post_discard(uint64_t count, std::string reason) const {
  loop_.post([weak_listener = std::weak_ptr(listener_), count, reason = std::move(reason)](Instant now) {
    if (const auto listener = weak_listener.lock()) (*listener)->on_discard(now, count, reason);
  });
}

}  // namespace feedrelay
