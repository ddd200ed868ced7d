// The options of an srt:// URL, in ffmpeg's and srt-live-transmit's spellings.
#pragma once

#include <srt/srt.h>

#include <optional>
#include <string>
#include <vector>

#include "media/url.h"

namespace feedrelay {

enum class SrtMode : uint8_t { kCaller, kListener, kRendezvous };

struct SrtSocketOption {
  std::string name;
  SRT_SOCKOPT id;
  std::string value;  // The bytes that srt_setsockflag takes.
};

struct SrtOptions {
  SrtMode mode = SrtMode::kCaller;
  SocketAddress remote_address;  // Unused by a listener.
  bool is_ipv6_only = false;     // Of a listener on [::].
  std::optional<SocketAddress> local_address;
  std::string stream_id;  // A caller sends it. A listener requires it, unless it is empty.
  size_t max_message_bytes = SRT_LIVE_DEF_PLSIZE;
  std::vector<SrtSocketOption> socket_options;

  // Fails if `url` has any other option left.
  static Result<SrtOptions> read(Url& url);
};

}  // namespace feedrelay
