// Tells RTP senders apart. Encoders may share an SSRC, and one stream may arrive from several addresses: over two
// networks, or after a NAT has changed its port.
#pragma once

#include <deque>

#include "media/rtp/rtp_reorder_buffer.h"

namespace feedrelay {

class RtpSourceTracker {
 public:
  // A packet from an unknown `address` belongs to the source with its SSRC whose sequence numbers it continues, if any.
  SourceId identify_source(const SocketAddress& address, const RtpPacket& packet);

 private:
  struct Source {
    SourceId id;
    uint16_t last_sequence = 0;
  };

  std::deque<Source> sources_;  // The most recent first.
};

}  // namespace feedrelay
