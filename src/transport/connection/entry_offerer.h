// Replicates amendments and SRT grants to the node at the other end of one connection. An import has thousands, and a
// node has several peers that hold them, so each is offered by its ID and sent only on request. An entry is offered
// again until the peer says that it holds it, which repairs any loss. Equal digests end the exchange at once.
#pragma once

#include <vector>

#include "core/base/bytes.h"
#include "core/base/range_set.h"
#include "core/security/revocation_list.h"

namespace feedrelay {

struct EntryOfferFrame;
struct EntryReplyFrame;

class EntryOfferer {
 public:
  // Returns the offer to send at `now`, if any.
  std::optional<Buffer> poll(Instant now, RevocationList& list);
  // Returns the frames with the requested entries.
  std::vector<Buffer> receive_reply(Instant now, const EntryReplyFrame& reply, RevocationList& list);
  EntryReplyFrame answer_offer(Instant now, const EntryOfferFrame& offer, RevocationList& list, const Identity& peer);

  Instant get_deadline() const { return deadline_; }
  bool is_up_to_date(const RevocationList& list) const { return held_.count_members() == list.get_size(); }

 private:
  struct Offer {
    uint32_t number = 0;
    std::vector<RevocationList::OfferedEntry> entries;
    Instant send_time;
    Instant expiry;  // Its entries are not offered again before.
    bool is_answered = false;
  };

  void expire_offers(Instant now);
  void compare_digests(uint64_t peer_digest, const RevocationList& list);

  RangeSet held_;  // Indexes into the list: the peer holds these, or they are not for offering.
  std::vector<Offer> offers_;
  Instant send_time_ = kLongAgo;  // The earliest for another offer.
  Instant deadline_ = kNever;
  Duration reply_timeout_ = 300ms;  // NOLINT(readability-identifier-naming): misread as public.
  uint32_t last_number_ = 0;
  bool is_peer_answering_ = false;
};

}  // namespace feedrelay
