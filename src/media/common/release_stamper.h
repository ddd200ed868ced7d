// Gives arrival times to the packets that libsrt or librist releases, also after a stall of this process.
//
// The kernel stamps a UDP datagram while the process is stalled. A library releases late instead, so its packets are
// dated back to when they were due. Otherwise the stall would be published as a pause of the encoder.
#pragma once

#include <algorithm>

#include "media/common/input_packet.h"

namespace feedrelay {

class ReleaseStamper {
 public:
  // After a stall, the library may release packets from before its loss for up to `max_backlog_time`.
  explicit ReleaseStamper(Duration max_backlog_time = {}) : max_backlog_time_(max_backlog_time) {}

  // Call it at least every 50 ms.
  void note_progress(Instant now) {
    if (progress_time_ != kLongAgo && now - progress_time_ > kMinStallTime) {
      precedes_earlier_stall_ = precedes_stall();
      if (!is_catching_up(progress_time_)) stall_start_time_ = progress_time_;
      stall_end_time_ = now;
    }
    progress_time_ = std::max(progress_time_, now);
  }

  bool is_catching_up(Instant now) const { return now < stall_end_time_ + kCatchUpTime; }
  Instant get_last_arrival_time() const { return arrival_time_; }

  // `is_discontinuous`: packets may be missing before `packet`. If they were due during a stall, it follows an
  // overflow.
  void stamp_packet(Instant now, Instant due_time, bool is_discontinuous, InputPacket& packet) {
    note_progress(now);
    packet.follows_overflow = is_discontinuous && precedes_stall();
    precedes_earlier_stall_ = false;
    const Instant earliest_time = is_catching_up(now) ? stall_start_time_ : now - kMaxAge;
    packet.arrival_time = arrival_time_ = std::max({arrival_time_, earliest_time, std::min(due_time, now)});
  }

 private:
  // True if the packet after the last one was due during a stall, or the last one may be of that stall's backlog.
  bool precedes_stall() const {
    return precedes_earlier_stall_ || (arrival_time_ + kMaxFrameInterval > stall_start_time_ &&
                                       arrival_time_ < stall_end_time_ + max_backlog_time_);
  }

  static constexpr Duration kMinStallTime = 100ms;
  static constexpr Duration kCatchUpTime = 500ms;
  // An encoder that was silent for longer before a stall was off.
  static constexpr Duration kMaxFrameInterval = 500ms;
  // A packet that the link has delayed is not dated back further, which would spend the network's delay.
  static constexpr Duration kMaxAge = 10ms;

  Duration max_backlog_time_;
  Instant progress_time_ = kLongAgo;
  Instant stall_start_time_ = kLongAgo;
  Instant stall_end_time_ = kLongAgo;
  bool precedes_earlier_stall_ = false;
  Instant arrival_time_ = kLongAgo;
};

}  // namespace feedrelay
