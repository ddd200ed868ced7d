// Where a publisher's packets come from.
#pragma once

#include <memory>

#include "media/common/input_packet.h"
#include "media/common/url.h"
#include "platform/event_loop.h"

namespace feedrelay {

inline constexpr Duration kMinReadInterval = 1ms;
// After an input has given up a connection, the encoder has this long to deliver again, besides the latency.
inline constexpr Duration kReconnectionTimeout = 3s;

// Called on the loop's thread. It must outlive the input, and must not destroy the input.
class InputListener {
 public:
  virtual ~InputListener() = default;
  // Arrival times are not after `now`, and never decrease. A payload may exceed kMaxPayloadBytes.
  virtual void on_packets(Instant now, InputPackets packets) = 0;
  // `count` packets reached this host and are not passed on. `reason` is a clause, for the log.
  virtual void on_discard(Instant /*now*/, uint64_t /*count*/, const std::string& /*reason*/) {}
  // The library has given up `count` packets that no later packet's lost_count includes.
  virtual void on_loss(Instant /*now*/, uint64_t /*count*/) {}
  // The sender may have lost packets whose number the protocol does not tell. `reason` is a clause, for the log.
  virtual void on_unknown_loss(Instant /*now*/, const std::string& /*reason*/) {}
  // The input has packets that it cannot release. Until `end_time` or the next packet, the encoder is not silent.
  virtual void on_stall(Instant /*end_time*/) {}
  // The end of a file, or an error. A network peer that disconnects is neither: it may return.
  virtual void on_end(Instant now, const Result<>& result) = 0;
  // While datagrams keep coming, they may be read at this interval instead of one per wake-up. Their arrival times stay
  // exact. It is below kInputReadTimeout.
  virtual Duration get_read_interval() const { return kMinReadInterval; }
  // How long the packets of a restarted encoder may wait for the silence of its previous run.
  virtual Duration get_takeover_timeout() const { return kTakeoverTimeout; }
};

class Input {
 public:
  virtual ~Input() = default;
  // Precedes the start. A named pipe then waits for its next writer after each end, and may deliver again.
  virtual void allow_restart() {}
  // Starts a pipe, whose writer may be a live encoder that cannot wait for the feed's acceptance.
  virtual void start_before_acceptance(DataRate /*assumed_rate*/) {}
  // Called once, when the feed is accepted. A file is read only from then on; a network input is live from the start.
  virtual void start(DataRate /*declared_rate*/) {}
  // The other leg of a merge has followed a restart of the sender, whose last packet there was `last_header`.
  virtual void note_source_end(const RtpHeader& /*last_header*/) {}
  // While received packets wait for a missing one, or for a takeover: the timeout of that wait.
  virtual Duration get_hold_time() const { return {}; }
  // How long it can take until the input has delivered what it has received by now.
  virtual Duration get_receive_delay() const { return {}; }
  // While packets wait in the kernel: a time before which none of them has arrived. Otherwise kNever.
  virtual Instant get_unread_time() const { return kNever; }
};

// For an input that has a thread of its own. Packets that the loop has not taken when it is destroyed are dropped.
class PacketPoster {
 public:
  PacketPoster(EventLoop& loop, InputListener& listener)
      : loop_(loop), listener_(std::make_shared<InputListener*>(&listener)) {}

  void post_packets(InputPackets packets) const;
  void post_loss(uint64_t count) const;
  void post_unknown_loss(std::string reason) const;
  void post_stall(Duration duration) const;
  void post_discard(uint64_t count, std::string reason) const;

 private:
  EventLoop& loop_;
  std::shared_ptr<InputListener*> listener_;
};

}  // namespace feedrelay
