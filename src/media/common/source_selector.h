// Keeps the packets of a second sender out of a feed.
//
// One source is selected, and stays so until it has been silent for a timeout. The packets of other sources wait
// meanwhile. They are discarded if the selected source sends again, and otherwise passed on with their arrival times,
// so an encoder that restarts with another port or ID loses nothing.
#pragma once

#include <deque>
#include <optional>

#include "media/common/input_packet.h"

namespace feedrelay {

class SourceSelector {
 public:
  // Both append the selected packets to `output`. Arrival times never decrease.
  void add_packet(InputPacket packet, InputPackets& output);
  void expire_source(Instant now, InputPackets& output);
  // The other leg of a merge has had nothing of its source after `last_header`. If the selected source has stopped
  // there too, this returns true, and a successor that has not overlapped it does not wait.
  bool note_source_end(const RtpHeader& last_header);

  // For a sender that has not overlapped the selected one. Any other waits for kTakeoverTimeout.
  void set_timeout(Duration timeout) { timeout_ = timeout; }
  Instant get_deadline() const;
  // The timeout while the packets of a possible successor wait, and otherwise 0.
  Duration get_hold_time() const { return has_successor() ? timeout_ : Duration{}; }
  const std::optional<SourceId>& get_source() const { return source_; }
  // Returns how many packets were discarded since the last call.
  uint64_t take_discard_count();
  const SourceId& get_last_discarded_source() const { return last_discarded_source_; }

 private:
  // A sender that has overlapped the selected one is no restart of it.
  bool has_successor() const {
    return !waiting_packets_.empty() && waiting_packets_.front().source != last_discarded_source_;
  }
  void select_first_waiting_source(InputPackets& output);
  void pass_packet(InputPacket packet, InputPackets& output);
  void discard_first_packet();

  Duration timeout_ = kTakeoverTimeout;
  std::optional<SourceId> source_;
  Instant last_arrival_time_ = kLongAgo;  // Of source_.
  std::optional<RtpHeader> last_header_;  // Of source_.
  bool has_source_ended_ = false;
  std::deque<InputPacket> waiting_packets_;
  uint64_t discard_count_ = 0;
  SourceId last_discarded_source_;
};

}  // namespace feedrelay
