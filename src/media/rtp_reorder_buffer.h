// Parses RTP packets (RFC 3550) and puts their payloads back in order.
#pragma once

#include <map>
#include <optional>

#include "media/input_packet.h"

namespace feedrelay {

struct RtpPacket {
  uint32_t source_id = 0;
  uint16_t sequence = 0;
  Bytes payload;

  // Returns nothing for RTCP, and for what is not RTP.
  static std::optional<RtpPacket> parse(Bytes datagram);
};

class RtpReorderBuffer {
 public:
  // A packet behind a hole waits at most `timeout` for it.
  explicit RtpReorderBuffer(Duration timeout) : timeout_(timeout) {}

  // Both append the packets that are now in order to `output`. Duplicates and stragglers are dropped.
  void add_packet(Instant arrival_time, const RtpPacket& packet, InputPackets& output);
  void expire_holes(Instant now, InputPackets& output);

  Instant get_deadline() const;
  uint64_t get_lost_count() const { return lost_count_; }

 private:
  void release_first_packet(InputPackets& output);

  Duration timeout_;
  std::optional<uint32_t> source_id_;
  int64_t next_sequence_ = 0;  // Extended to 64 bits, like the keys.
  std::map<int64_t, InputPacket> waiting_packets_;
  Instant accept_time_ = kLongAgo;
  Instant release_time_ = kLongAgo;
  uint64_t lost_count_ = 0;
};

}  // namespace feedrelay
