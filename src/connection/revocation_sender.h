// Replicates this process's RevocationList to the peer of one connection, one acknowledged frame at a time.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/units.h"
#include "security/identity.h"
#include "security/revocation_list.h"

namespace feedrelay {

class RevocationSender {
 public:
  // Returns the frame to send at `now`, if one is due.
  std::optional<Buffer> poll(Instant now, const RevocationList& list, const Identity& peer);
  void receive_acknowledgement(size_t end_index);

  Instant get_deadline() const { return pending_end_index_ ? retransmission_time_ : kNever; }
  bool is_up_to_date(const RevocationList& list) const { return acknowledged_index_ == list.get_size(); }

 private:
  size_t acknowledged_index_ = 0;
  std::optional<size_t> pending_end_index_;  // Of the frame in flight.
  Instant retransmission_time_;
  uint8_t transmission_count_ = 0;
  bool has_acknowledgement_ = false;
};

}  // namespace feedrelay
