// Chooses the upstreams of one feed.
#pragma once

#include <span>
#include <vector>

#include "transport/link_receiver.h"
#include "transport/margin_monitor.h"

namespace feedrelay {

// Normally one upstream is live. When it fails, a second one is made live beside it, and the one that delivers stays.
// When the feed lags although the link works, the fault may be anywhere, so other upstreams are first put on standby,
// which costs no media, and one is made live only if it has packets that this node lacks.
class FeedPuller {
 public:
  struct Candidate {
    LinkReceiver* link = nullptr;
    bool has_route = true;  // False if the upstream is known to be cut off from the feed's venue.
  };

  struct Policy {
    // The share of its usual margin that a feed may lose. It is larger in tiers further from the venue, so that the
    // node nearest to a fault reacts first and the others need not.
    double lag_fraction = 0;
    // Waits longer while the upstream lags too. For nodes whose alternatives lie across an ocean.
    bool defers_to_upstream = false;
  };

  FeedPuller(Feed& feed, const Policy& policy) : feed_(feed), policy_(policy), monitor_(policy.lag_fraction) {}

  // `candidates` are in order of preference. Call it whenever their health changes, and at get_update_interval().
  void update(Instant now, std::span<const Candidate> candidates, bool is_worker_saturated = false);
  Duration get_update_interval() const;
  void stop(Instant now);
  // `link` is about to be destroyed.
  void forget_link(const LinkReceiver* link);
  // The feed's demand has changed.
  void renew_pulls();

  const LinkReceiver* get_primary_link() const { return sources_.empty() ? nullptr : sources_.front().link; }
  bool is_pulling_from(const LinkReceiver* link) const;
  // True for a while after `link` has failed to deliver packets that another upstream had.
  bool is_penalized(Instant now, const LinkReceiver* link) const;
  bool is_falling_behind() const { return monitor_.is_falling(); }
  uint64_t get_change_count() const { return change_count_; }

 private:
  struct Source {
    LinkReceiver* link = nullptr;
    PullMode mode = PullMode::kNone;
    Instant since;
    Instant ahead_since = kNever;  // Since when it has had packets that this node lacks.
    uint64_t window_start_count = 0;
    bool is_blamed = false;  // Another source had to be made live although this one had the packets.
  };
  struct Penalty {
    const LinkReceiver* link = nullptr;
    Instant end;
    Duration duration{};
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

  Rank get_rank(Instant now, const LinkReceiver* link) const;
  // True if the upstream has reported packets or heartbeats that this node lacks.
  bool is_ahead(Instant now, const LinkReceiver& link) const;
  bool is_in_loop(Instant now) const;
  bool is_promising(Instant now, const Source& source) const;
  bool is_much_nearer(const LinkReceiver& link, const LinkReceiver& other) const;
  LinkReceiver* find_preferred(Instant now) const;
  bool may_add_load(Instant now, const LinkReceiver& link) const;
  Duration get_failure_timeout() const;
  Duration get_review_interval() const;
  size_t count_sources(PullMode mode) const;

  void fail_over(Instant now, LinkReceiver& preferred);
  void widen_standbys(Instant now);
  void promote_standby(Instant now);
  void choose_among_live_sources(Instant now);
  void move_to_preferred(Instant now, LinkReceiver& preferred);

  Instant set_mode(Instant now, LinkReceiver& link, PullMode mode);
  template <class Predicate>
  void drop_sources(Instant now, const Predicate& predicate);
  void keep_only(Instant now, LinkReceiver& link);
  void start_window(Instant now);
  void penalize(Instant now, const LinkReceiver* link);

  Feed& feed_;
  Policy policy_;
  MarginMonitor monitor_;
  Instant saturation_time_ = kLongAgo;
  std::span<const Candidate> candidates_;  // Valid during update.
  std::vector<Source> sources_;            // The first is the primary, which is live.
  std::vector<Penalty> penalties_;
  uint64_t change_count_ = 0;

  Instant window_start_;  // Live sources are compared by the new packets that they deliver in a window.
  int window_count_ = 0;
  bool has_promoted_ = false;
  size_t next_standby_index_ = 0;
  Instant move_pending_since_ = kNever;
  const LinkReceiver* last_preferred_ = nullptr;  // Only compared.
};

}  // namespace feedrelay
