#include "media/input.h"

#include "media/file_input.h"
#include "media/rist_endpoint.h"
#include "media/rtp_endpoint.h"
#include "media/srt_endpoint.h"
#include "media/udp_input.h"

namespace feedrelay {

Result<std::unique_ptr<Input>> open_input(Url url, EventLoop& loop, InputListener& listener) {
  switch (url.scheme) {
    case Scheme::kUdp:
      return open_udp_input(url, loop, listener);
    case Scheme::kRtp:
      return open_rtp_input(url, loop, listener);
    case Scheme::kSrt:
      return open_srt_input(url, loop, listener);
    case Scheme::kRist:
      return open_rist_input(url, loop, listener);
    case Scheme::kFile:
      break;
  }
  return open_file_input(url.path, loop, listener);
}

void post_packets(EventLoop& loop, InputListener& listener, InputPackets packets) {
  if (packets.empty()) return;
  loop.post(
      [&listener, batch = std::move(packets)](Instant now) mutable { listener.on_packets(now, std::move(batch)); });
}

}  // namespace feedrelay
