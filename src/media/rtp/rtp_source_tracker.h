// Tells RTP senders apart. Encoders may share an SSRC, and one stream may arrive from several addresses: over two
// networks, or after a NAT has changed its port.
#pragma once

#include <array>
#include <list>

#include "media/rtp/rtp_reorder_buffer.h"

namespace feedrelay {

class RtpSourceTracker {
 public:
  // A packet from an unknown `address` belongs to the source with its SSRC whose sequence numbers it continues, if any.
  // The address becomes a source of its own once it and another one have different packets for one number.
  SourceId identify_source(const SocketAddress& address, const RtpPacket& packet);

 private:
  struct HistoryEntry {
    std::optional<uint16_t> sequence;
    size_t fingerprint = 0;
    SocketAddress address;
  };
  struct Source {
    SourceId id;
    uint16_t last_sequence = 0;
    std::array<HistoryEntry, 256> history{};  // By the low byte of the sequence number.
  };

  Source& add_source(const SourceId& id);

  std::list<Source> sources_;  // The most recent first.
};

}  // namespace feedrelay
