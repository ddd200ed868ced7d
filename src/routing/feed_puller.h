// Chooses the upstreams of one feed.
#pragma once

#include <span>

#include "routing/source_trial.h"
#include "routing/standby_search.h"

namespace feedrelay {

// Normally one upstream is live. While the feed lags, others are put on standby, which costs no media. One that has
// packets that this node lacks is made live, unless a live one is about to deliver them. Of several live upstreams,
// the one that delivers stays. Only a failed link is replaced without the standby step.
class FeedPuller {
 public:
  using Candidate = UpstreamRanking::Candidate;
  using Policy = FeedSources::Policy;

  FeedPuller(Feed& feed, const Policy& policy)
      : feed_(feed), monitor_(policy.lag_fraction), ranking_(feed), sources_(feed, policy, monitor_, ranking_) {}
  FeedPuller(const FeedPuller&) = delete;
  FeedPuller& operator=(const FeedPuller&) = delete;

  // `candidates` are in order of preference. Call it whenever their health changes, and at get_update_interval().
  void update(Instant now, std::span<const Candidate> candidates, bool is_worker_saturated = false);
  Duration get_update_interval() const;
  void stop(Instant now);
  // Makes `link` the only live source without a trial. The caller knows that it does not share the fault.
  void replace_failed_primary(Instant now, LinkReceiver& link);
  // `link` is about to be destroyed.
  void forget_link(const LinkReceiver* link) { sources_.forget_link(link); }
  // The feed's demand has changed.
  void renew_pulls();

  const LinkReceiver* get_primary_link() const { return sources_.get_primary_link(); }
  bool is_pulling_from(const LinkReceiver* link) const { return sources_.is_pulling_from(link); }
  // True for a while after `link` has failed to deliver packets that another upstream had.
  bool is_penalized(Instant now, const LinkReceiver* link) const { return ranking_.is_penalized(now, link); }
  // True if a live source has reported packets that have not arrived.
  bool has_undelivered_packets() const;
  const MarginMonitor& get_monitor() const { return monitor_; }
  uint64_t get_change_count() const { return sources_.get_change_count(); }

 private:
  using Rank = UpstreamRanking::Rank;
  using Source = FeedSources::Source;

  bool is_primary_blocked(Instant now) const;
  bool is_primary_choked(Instant now) const;
  bool needs_failover(Instant now, const LinkReceiver& preferred) const;
  LinkReceiver& choose_failover_link(Instant now, LinkReceiver& preferred) const;
  LinkReceiver* find_competing_sibling(Instant now) const;
  void move_to_preferred(Instant now, LinkReceiver& preferred);
  // Makes `link` the only live source, which ends any trial or move.
  void keep_only(Instant now, LinkReceiver& link);

  Feed& feed_;
  MarginMonitor monitor_;
  UpstreamRanking ranking_;
  FeedSources sources_;
  StandbySearch search_{feed_, monitor_, ranking_, sources_};
  SourceTrial trial_{feed_, monitor_, ranking_, sources_};
  Instant saturation_time_ = kLongAgo;
  Instant move_pending_since_ = kNever;
  const LinkReceiver* last_preferred_ = nullptr;  // Only compared.
};

}  // namespace feedrelay
