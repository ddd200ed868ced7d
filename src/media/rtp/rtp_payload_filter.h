// Keeps the packets of other payload types, such as FEC, out of the media of an RTP input.
//
// MPEG-TS is always media. A packet of any other type waits, with its arrival time, and is discarded if media follows.
// Its type becomes the media's if the input has had none for kTakeoverTimeout while packets of that type kept coming.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "media/common/input_packet.h"

namespace feedrelay {

class RtpPayloadFilter {
 public:
  // Gets each discarded datagram, before the media that follows it is passed on.
  using DiscardCallback = std::function<void(const InputPacket& datagram)>;

  explicit RtpPayloadFilter(DiscardCallback on_discard = {}) : on_discard_(std::move(on_discard)) {}

  // Both append the media to `output`, and whatever is not RTP. Arrival times never decrease.
  void add_datagram(InputPacket datagram, InputPackets& output);
  void select_payload_type(Instant now, InputPackets& output);

  Instant get_deadline() const;
  // Returns how many packets were discarded since the last call.
  uint64_t take_discard_count();
  uint8_t get_discarded_type() const { return discarded_type_; }

 private:
  struct WaitingDatagram {
    uint8_t type = 0;
    InputPacket datagram;
  };

  void pass_media(uint8_t type, InputPacket datagram, InputPackets& output);
  void discard_datagram(uint8_t type, const InputPacket& datagram);
  void discard_waiting_datagrams();

  DiscardCallback on_discard_;
  std::optional<uint8_t> media_type_;
  Instant media_time_ = kLongAgo;  // Of the last packet of media_type_.
  std::vector<WaitingDatagram> waiting_datagrams_;
  bool follows_overflow_ = false;  // Of a discarded datagram, for the next one that passes.
  uint64_t discard_count_ = 0;
  uint8_t discarded_type_ = 0;
};

}  // namespace feedrelay
