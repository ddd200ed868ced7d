// Replicates the states in this process's RevocationList to the peer of one connection: the newest entries first, in
// rounds of frames that double in number while all are acknowledged. It stops as soon as the peer's list has the same
// digest.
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
  std::vector<Buffer> poll(Instant now, const RevocationList& list, const Identity& self, const Identity& peer);
  void receive_acknowledgement(const RevocationAcknowledgementFrame& frame, const RevocationList& list);

  Instant get_deadline() const { return pending_ranges_.empty() ? kNever : retransmission_time_; }
  bool is_up_to_date(const RevocationList& list) const { return acknowledged_.count_members() == list.get_size(); }

 private:
  RangeSet acknowledged_;                      // Indexes into the list.
  std::vector<SequenceRange> pending_ranges_;  // Of the frames in flight.
  Instant retransmission_time_;
  uint8_t max_frame_count_ = 1;     // Per round.
  uint8_t silent_round_count_ = 0;  // Since the last acknowledgement.
  bool has_acknowledged_last_frame_ = false;
};

}  // namespace feedrelay
