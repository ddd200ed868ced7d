// The age below which a client gets no recorded packet: the longest delay that a subscriber may still have.
#pragma once

#include "archive/protocol/archive_messages.h"
#include "archive/storage/disk.h"

namespace feedrelay {

// A delay that has been lowered still counts for a while. It is stored, so that a restart does not end that time,
// and passed between archives, so that a new disk does not.
class ReplayEmbargo {
 public:
  // Submits the read of the stored delay to the write queue of `disk`, which must not complete a job after this
  // object's destruction.
  explicit ReplayEmbargo(Disk& disk);
  ReplayEmbargo(const ReplayEmbargo&) = delete;

  void set_delay(Instant now, Duration delay);
  Duration get_duration(Instant now) const;
  EmbargoState get_state(Instant now) const;
  void merge_peer_state(Instant now, const EmbargoState& state);
  // True for the first seconds on a new disk, until a peer has sent its state.
  bool is_awaiting_peer(Instant now) const { return now < peer_wait_end_; }
  // Stores a changed duration. Call it regularly, once the read has completed.
  void poll(Instant now);

 private:
  void keep_delay(Instant now, Duration delay);

  Disk& disk_;
  Duration delay_{};
  Duration previous_delay_{};
  Instant previous_delay_end_ = kLongAgo;
  Instant peer_wait_end_ = kLongAgo;
  Duration stored_duration_{};
  Instant write_time_ = kLongAgo;  // The earliest of the next write. kNever during one.
};

}  // namespace feedrelay
