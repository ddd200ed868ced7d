// Chooses the upstreams of one feed.
#pragma once

#include <span>
#include <vector>

#include "transport/margin_monitor.h"
#include "transport/upstream_ranking.h"

namespace feedrelay {

// Normally one upstream is live. While the feed lags, others are put on standby, which costs no media. One that has
// packets that this node lacks is made live, unless a live one is about to deliver them. Of several live upstreams,
// the one that delivers stays. Only a failed link is replaced without the standby step.
class FeedPuller {
 public:
  using Candidate = UpstreamRanking::Candidate;

  struct Policy {
    // The share of its usual margin that a feed may lose. It is larger in tiers further from the venue, so that the
    // node nearest to a fault reacts first and the others need not.
    double lag_fraction = 0;
    // The nearest upstreams fetch the feed from the same distant ones as this node.
    bool has_siblings = false;
    bool has_access_link = false;  // All upstreams reach this node over one link.
  };

  FeedPuller(Feed& feed, const Policy& policy)
      : feed_(feed), policy_(policy), monitor_(policy.lag_fraction), ranking_(feed) {}

  // `candidates` are in order of preference. Call it whenever their health changes, and at get_update_interval().
  void update(Instant now, std::span<const Candidate> candidates, bool is_worker_saturated = false);
  Duration get_update_interval() const;
  void stop(Instant now);
  // Makes `link` the only live source without a trial. The caller knows that it does not share the fault.
  void replace_failed_primary(Instant now, LinkReceiver& link);
  // `link` is about to be destroyed.
  void forget_link(const LinkReceiver* link);
  // The feed's demand has changed.
  void renew_pulls();

  const LinkReceiver* get_primary_link() const { return sources_.empty() ? nullptr : sources_.front().link; }
  bool is_pulling_from(const LinkReceiver* link) const;
  // True for a while after `link` has failed to deliver packets that another upstream had.
  bool is_penalized(Instant now, const LinkReceiver* link) const { return ranking_.is_penalized(now, link); }
  // True if a live source has reported packets that have not arrived.
  bool has_undelivered_packets() const;
  const MarginMonitor& get_monitor() const { return monitor_; }
  uint64_t get_change_count() const { return change_count_; }

 private:
  struct Source {
    LinkReceiver* link = nullptr;
    PullMode mode = PullMode::kNone;
    Instant since;
    Instant ahead_since = kNever;  // Since when it has had packets that this node lacks.
    Instant first_slot;            // Of the oldest packet that was missing at `since`.
    uint64_t window_start_count = 0;
  };
  using Rank = UpstreamRanking::Rank;

  bool is_sibling(const LinkReceiver& link, const LinkReceiver& distant_link) const;
  bool has_more_margin(const LinkReceiver& link) const;
  bool is_stalled(Instant now) const;
  bool is_primary_blocked(Instant now) const;
  bool needs_wide_search(Instant now) const;
  bool may_add_load(Instant now, const LinkReceiver& link) const;
  LinkReceiver& choose_failover_link(Instant now, LinkReceiver& preferred) const;
  bool needs_failover(Instant now, const LinkReceiver& preferred) const;
  bool is_promising(Instant now, const Source& source, const Source& standby) const;
  Duration get_trial_timeout(const LinkReceiver& link) const;
  Duration limit_to_margin(Duration timeout, int divisor) const;
  Duration get_failure_timeout() const;
  Duration get_review_interval() const;
  LinkReceiver* find_competing_sibling(Instant now) const;
  size_t count_sources(PullMode mode) const;
  bool has_source_in_region(const LinkReceiver* link, PullMode mode) const;
  void log_state(Instant now) const;

  void review_sources(Instant now);
  void widen_standbys(Instant now);
  std::vector<const LinkReceiver*> pin_standbys(Instant now);
  void add_standby(Instant now, LinkReceiver& link);
  void promote_standby(Instant now);
  void choose_among_live_sources(Instant now);
  void move_to_preferred(Instant now, LinkReceiver& preferred);

  Instant set_mode(Instant now, LinkReceiver& link, PullMode mode);
  template <class Predicate>
  void drop_sources(Instant now, const Predicate& predicate);
  void keep_only(Instant now, LinkReceiver& link);
  void start_window(Instant now);

  Feed& feed_;
  Policy policy_;
  MarginMonitor monitor_;
  Instant saturation_time_ = kLongAgo;
  UpstreamRanking ranking_;
  std::vector<Source> sources_;  // The first is the primary, which is live.
  uint64_t change_count_ = 0;

  Instant window_start_;  // Live sources are compared by the new packets that they deliver in a window.
  int window_count_ = 0;
  bool is_primary_suspect_ = false;  // Another source was made live although the primary's link works.
  size_t next_standby_index_ = 0;
  Instant no_supply_time_ = kLongAgo;  // When no upstream last had supply.
  Instant move_pending_since_ = kNever;
  const LinkReceiver* last_preferred_ = nullptr;  // Only compared.
};

}  // namespace feedrelay
