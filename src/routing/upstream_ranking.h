// Orders the upstreams of one feed, by what is known of them without pulling the feed.
#pragma once

#include <span>
#include <vector>

#include "link/link_receiver.h"

namespace feedrelay {

class UpstreamRanking {
 public:
  struct Candidate {
    LinkReceiver* link = nullptr;
    bool has_route = true;       // False if the upstream is known to be cut off from the feed's venue.
    bool is_near_venue = false;  // The upstream and this gateway are both in the region of the feed's venue.
    uint64_t region_key = 0;     // Equal for the upstreams of one region, whose links share their paths.
    bool is_bypassed = false;    // The upstream has withdrawn in favour of a sibling. It ranks as down.
  };

  // Lower is better.
  struct Rank {
    bool is_down = false;
    bool lacks_route = false;
    bool is_requester = false;  // It asks this node for the feed, directly or through others.
    bool has_small_mtu = false;
    bool is_draining = false;
    bool is_penalized = false;
    size_t index = 0;  // Among the candidates.

    bool has_supply() const { return !is_down && !lacks_route && !is_requester; }
    auto operator<=>(const Rank&) const = default;
  };

  explicit UpstreamRanking(const Feed& feed) : feed_(feed) {}

  // `candidates` are in order of preference, and must stay valid while they or their ranks are read.
  void set_candidates(std::span<const Candidate> candidates) { candidates_ = candidates; }
  std::span<const Candidate> get_candidates() const { return candidates_; }
  Rank get_rank(Instant now, const LinkReceiver* link) const;
  // True if `link` drains while the feed is off the air.
  bool is_draining_idle(Instant now, const LinkReceiver* link) const;
  bool is_bypassed(const LinkReceiver* link) const;
  bool is_same_region(const LinkReceiver* link, const LinkReceiver* other_link) const;
  // The candidate with the best rank, or null if all are down.
  LinkReceiver* find_preferred(Instant now) const;

  // Lowers the rank of `link` for a while, and for longer with each recent penalty.
  void penalize(Instant now, const LinkReceiver* link);
  bool is_penalized(Instant now, const LinkReceiver* link) const;
  void forget_link(const LinkReceiver* link);

 private:
  struct Penalty {
    const LinkReceiver* link = nullptr;
    Instant end;
    Duration duration{};
  };

  const Feed& feed_;
  std::span<const Candidate> candidates_;
  std::vector<Penalty> penalties_;
};

}  // namespace feedrelay
