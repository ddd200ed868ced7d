// Coordinates the long transfers of revocation entries among all connections of one process, so that a large import
// reaches each node once, and takes a bounded share of a gateway's uplink.
#pragma once

#include <map>
#include <mutex>
#include <string>

#include "core/base/units.h"

namespace feedrelay {

// Thread-safe. Peers are identified by their serials.
class BulkTransferBoard {
 public:
  // Whether this process may go on sending to `peer`. A sender repeats the call for as long as its transfer lasts.
  bool acquire_send_slot(Instant now, const std::string& peer) {
    const std::lock_guard lock(mutex_);
    if (!slot_expiries_.contains(peer)) {
      std::erase_if(slot_expiries_, [now](const auto& slot) { return slot.second <= now; });
      if (slot_expiries_.size() >= kMaxSendSlotCount) return false;
    }
    slot_expiries_[peer] = now + kLease;
    return true;
  }
  void release_send_slot(const std::string& peer) {
    const std::lock_guard lock(mutex_);
    slot_expiries_.erase(peer);
  }

  // `peer` has delivered new entries. It becomes the source, unless there is another.
  void record_delivery(Instant now, const std::string& peer) {
    const std::lock_guard lock(mutex_);
    if (now >= source_expiry_) source_ = peer;
    if (source_ == peer) source_expiry_ = now + kLease;
  }
  bool has_source_other_than(Instant now, const std::string& peer) const {
    const std::lock_guard lock(mutex_);
    return now < source_expiry_ && source_ != peer;
  }
  bool has_source(Instant now) const { return has_source_other_than(now, ""); }

 private:
  // Together they send at most about 200 Mbit/s.
  static constexpr size_t kMaxSendSlotCount = 48;
  static constexpr Duration kLease = 500ms;

  mutable std::mutex mutex_;
  std::map<std::string, Instant> slot_expiries_;
  std::string source_;
  Instant source_expiry_ = kLongAgo;
};

}  // namespace feedrelay
