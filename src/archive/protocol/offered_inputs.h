// The unaired input of one feed's publishers. They cannot hear each other, so the archive decides whose end counts.
#pragma once

#include <vector>

#include "core/feed/publication_state.h"

namespace feedrelay {

struct OfferedInput {
  UnairedInput input;
  Instant send_time;  // By the publisher's clock, like the times of `input`.
  Instant receive_time;
};

class OfferedInputs {
 public:
  void add_offer(const OfferedInput& offer);
  // A publisher has offered an open epoch and no unaired input, so an ingest accepts it.
  void note_aired_offer(Instant now) { aired_offer_time_ = now; }
  // The last offer of each recent run, also after its publisher has left. It has no `end_time` if another publisher
  // has continued the feed and not ended it, or may yet report that.
  std::vector<OfferedInput> list_offers(Instant now) const;

 private:
  std::vector<OfferedInput> offers_;  // In the order of `receive_time`.
  Instant aired_offer_time_ = kLongAgo;
};

}  // namespace feedrelay
