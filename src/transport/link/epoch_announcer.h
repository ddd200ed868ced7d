// Chooses what each progress message on a link says about a feed's epochs, when they do not all fit one message.
#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "core/base/random.h"
#include "core/base/range_set.h"
#include "core/feed/feed.h"

namespace feedrelay {

class EpochAnnouncer {
 public:
  using IndexList = absl::InlinedVector<size_t, kMaxEpochsPerMessage>;

  void apply_request(const Feed& feed, const FeedRequest& request);
  bool is_known_to_peer(EpochId id) const { return !is_peer_joining_ && find_peer_epoch(id) != nullptr; }
  // Returns ascending indexes into feed.get_epochs(). The peer requests the packets from `first_slot` on.
  IndexList select_epochs(Instant now, const Feed& feed, Instant first_slot);
  // Adds the part of the feed's history that the peer has not acknowledged, newest first, and fits `progress` into one
  // message.
  void append_history(const Feed& feed, FeedProgress& progress) const;

 private:
  struct PeerEpoch {
    EpochId id{};
    Sequence received_end = 0;
  };

  const PeerEpoch* find_peer_epoch(EpochId id) const;

  std::vector<PeerEpoch> peer_epochs_;  // The feed's epochs that the peer has listed in a request.
  RangeSet acknowledged_revisions_;
  bool is_peer_joining_ = true;  // It knows no epoch.
  Random random_{0};
};

}  // namespace feedrelay
