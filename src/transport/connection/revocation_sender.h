// Replicates this process's RevocationList to the peer of one connection: the newest entries first, with a window of
// frames that grows while they are acknowledged. It stops as soon as the peer's list has the same digest.
//
// A transfer of many frames is a bulk transfer. It needs one of the process's slots, and the peer must have no other
// source. Otherwise it sends four frames a second, which keep comparing the digests.
#pragma once

#include <vector>

#include "core/base/bytes.h"
#include "core/base/range_set.h"
#include "core/base/units.h"
#include "core/security/identity.h"
#include "core/security/revocation_list.h"

namespace feedrelay {

struct RevocationAcknowledgementFrame;

class RevocationSender {
 public:
  // Returns the frames to send at `now`.
  std::vector<Buffer> poll(Instant now, RevocationList& list, const Identity& peer);
  void receive_acknowledgement(Instant now, const RevocationAcknowledgementFrame& frame, RevocationList& list,
                               const Identity& peer);

  Instant get_deadline() const { return deadline_; }
  bool is_up_to_date(const RevocationList& list) const { return acknowledged_.count_members() == list.get_size(); }
  bool is_bulk() const;

 private:
  struct PendingFrame {
    SequenceRange range;
    Instant timeout;
  };

  void expire_frames(Instant now);
  void pause_transfer(Instant now, RevocationList& list, const Identity& peer);
  std::vector<Buffer> create_frames(Instant now, const RevocationList& list, const Identity& peer,
                                    std::vector<SequenceRange> unsent, bool needs_last_frame);

  RangeSet acknowledged_;  // Indexes into the list.
  std::vector<PendingFrame> pending_frames_;
  Instant send_time_ = kLongAgo;  // The earliest for further frames.
  Instant last_frame_time_ = kLongAgo;
  Instant deadline_ = kNever;
  uint32_t sent_frame_count_ = 0;     // Of this transfer.
  uint16_t window_size_ = 1;          // In frames.
  uint8_t silent_timeout_count_ = 0;  // Since the last acknowledgement.
  Instant acknowledgement_time_ = kLongAgo;
  bool has_acknowledged_last_frame_ = false;
};

}  // namespace feedrelay
