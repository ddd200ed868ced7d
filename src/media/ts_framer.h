// Finds MPEG-TS packets in a sequence of datagrams. Packets may span datagrams, as with ffmpeg's default of 1,472
// bytes.
#pragma once

#include <vector>

#include "media/ts_packet.h"

namespace feedrelay {

struct FramedPacket {
  TsPacket packet;
  uint64_t datagram_index = 0;  // Of the datagram that holds the packet's first byte, counted from 0.
};

class TsFramer {
 public:
  // Returns the packets that end in `datagram`. They are valid until the next call, and while `datagram` is.
  std::span<const FramedPacket> add_datagram(Bytes datagram);

  // The last datagram was MPEG-TS.
  bool is_synchronized() const { return is_synchronized_; }
  // The last datagram ends inside a packet that may be a PAT.
  bool has_partial_pat() const;

 private:
  size_t complete_partial_packet(Bytes datagram);
  void add_packet(Bytes bytes, uint64_t datagram_index);

  uint64_t datagram_count_ = 0;
  bool is_synchronized_ = false;
  Buffer partial_packet_;
  uint64_t partial_datagram_index_ = 0;
  Buffer completed_packet_;
  std::vector<FramedPacket> packets_;
};

}  // namespace feedrelay
