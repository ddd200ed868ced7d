// The options of a rist:// URL, in the spellings of ffmpeg and the RIST tools.
#pragma once

#include <librist/librist.h>

#include "core/base/units.h"
#include "media/common/url.h"

namespace feedrelay {

enum class RistRole : uint8_t { kInput, kOutput };

// librist's default.
inline constexpr Duration kRistSessionTimeout = 2s;

struct RistOptions {
  rist_profile profile = RIST_PROFILE_MAIN;
  rist_peer_config peer{};  // Without its address.
  SocketAddress address;    // A caller's is set for each attempt.
  bool is_listener = false;
  std::string interface;      // Of a multicast group.
  uint16_t virtual_port = 0;  // Selects the stream of an input, unless it is 0.

  // Fails if `url` has any other option left.
  static Result<RistOptions> read(Url& url, RistRole role);
  // How long a receiver holds each packet.
  Duration get_receive_delay() const;
  // How long a sender keeps each packet for retransmission.
  Duration get_max_buffer_time() const { return std::chrono::milliseconds(peer.recovery_length_max); }
  // A context that calls sends RTCP at least this often, with or without an answer.
  Duration get_keepalive_interval() const { return std::chrono::milliseconds(peer.keepalive_interval); }
  // A peer that is silent for longer has left: retransmission could not bridge the silence.
  Duration get_response_timeout() const;
};

}  // namespace feedrelay
