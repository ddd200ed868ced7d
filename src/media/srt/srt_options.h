// The options of an srt:// URL, in ffmpeg's and srt-live-transmit's spellings.
#pragma once

#include <srt/srt.h>

#include <optional>
#include <string>
#include <vector>

#include "media/common/url.h"

namespace feedrelay {

// libsrt allocates its loss lists for the whole flow window, at both ends.
inline constexpr int64_t kMaxFlowWindowPackets = 1 << 21;

enum class SrtMode : uint8_t { kCaller, kListener, kRendezvous };
enum class SrtRole : uint8_t { kInput, kOutput };

struct SrtSocketOption {
  std::string name;
  SRT_SOCKOPT id;
  std::string value;  // The bytes that srt_setsockflag takes.
};

struct SrtOptions {
  SrtMode mode = SrtMode::kCaller;
  bool is_ipv6_only = false;  // Of a listener on [::].
  // Of a listener, or from the option `adapter`. Otherwise the wildcard of the remote address's family is bound.
  std::optional<SocketAddress> local_address;
  uint16_t local_port = 0;
  std::string stream_id;  // A caller sends it. A listener requires it, unless it is empty.
  std::vector<SrtSocketOption> socket_options;

  // Fails if `url` has any other option left.
  static Result<SrtOptions> read(Url& url, SrtRole role = SrtRole::kOutput);
};

}  // namespace feedrelay
