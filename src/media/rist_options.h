// The options of a rist:// URL, in the spellings of ffmpeg and the RIST tools.
#pragma once

#include <librist/librist.h>

#include "base/units.h"
#include "media/url.h"

namespace feedrelay {

struct RistOptions {
  rist_profile profile = RIST_PROFILE_MAIN;
  rist_peer_config peer{};  // Without its address.
  SocketAddress address;
  bool is_listener = false;

  // Fails if `url` has any other option left.
  static Result<RistOptions> read(Url& url);
  // A peer that is silent for longer has left: retransmission could not bridge the silence.
  Duration get_response_timeout() const;
};

}  // namespace feedrelay
