// What all connections of one process share while they exchange amendments and SRT grants: which peer is about to
// deliver which entry, and the rates at which the process sends and verifies them.
#pragma once

#include <map>
#include <mutex>
#include <string>

#include "core/base/units.h"

namespace feedrelay {

// The answer to the offer of one entry. The values are on the wire.
enum class OfferReply : uint8_t { kHeld, kRequested, kDeferred };

// Thread-safe. Peers are identified by their serials, and entries by get_entry_id.
class EntryExchange {
 public:
  // For an entry that the list lacks. It is requested from one peer at a time.
  OfferReply answer_offer(Instant now, uint64_t entry_id, const std::string& peer);
  // The list may have a newer entry of that subject, and then never holds this one.
  void record_delivery(Instant now, uint64_t entry_id);

  // False if the process has used its sending rate. What the peer does not request is refunded.
  bool can_send(Instant now);
  void charge_bytes(double byte_count);

 private:
  struct Request {
    std::string peer;  // Empty once it is delivered.
    Instant expiry;
  };

  std::mutex mutex_;
  std::map<uint64_t, Request> requests_;
  Instant scan_time_ = kLongAgo;
  // Each is the time until which its rate is used.
  Instant request_clock_ = kLongAgo;
  Instant send_clock_ = kLongAgo;
};

}  // namespace feedrelay
