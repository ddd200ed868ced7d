// The upstreams from which one feed is pulled, and what is known of each. FeedPuller decides which they are.
#pragma once

#include <vector>

#include "routing/margin_monitor.h"
#include "routing/upstream_ranking.h"

namespace feedrelay {

class FeedSources {
 public:
  struct Policy {
    // The share of its usual margin that a feed may lose. It is larger in tiers further from the venue, so that the
    // node nearest to a fault reacts first and the others need not.
    double lag_fraction = 0;
    // The nearest upstreams fetch the feed from the same distant ones as this node.
    bool has_siblings = false;
    bool has_access_link = false;  // All upstreams reach this node over one link.
  };

  struct Source {
    LinkReceiver* link = nullptr;
    PullMode mode = PullMode::kNone;
    Instant since;
    Instant ahead_since = kNever;  // Since when it has had packets that this node lacks.
    Instant first_slot;            // Of the oldest packet that was missing at `since`.
    uint64_t window_start_count = 0;
  };

  FeedSources(Feed& feed, const Policy& policy, const MarginMonitor& monitor, UpstreamRanking& ranking)
      : feed_(feed), policy_(policy), monitor_(monitor), ranking_(ranking) {}

  // The first is the primary, which is live.
  const std::vector<Source>& get_all() const { return sources_; }
  const LinkReceiver* get_primary_link() const { return sources_.empty() ? nullptr : sources_.front().link; }
  size_t count_sources(PullMode mode) const;
  bool has_source_in_region(const LinkReceiver* link, PullMode mode) const;
  bool is_pulling_from(const LinkReceiver* link) const;
  const Policy& get_policy() const { return policy_; }
  void log_state(Instant now) const;

  // Drops failed standbys, bypassed sources and routing loops, and updates Source::ahead_since. `preferred` is null if
  // all are down.
  void review_sources(Instant now, const LinkReceiver* preferred);
  // Returns since when `link` has had that mode.
  Instant set_mode(Instant now, LinkReceiver& link, PullMode mode);
  // Makes `link` the primary and the only live source.
  void keep_only(Instant now, LinkReceiver& link);
  template <class Predicate>
  void drop_sources(Instant now, const Predicate& predicate) {
    for (size_t index = sources_.size(); index-- > 0;) {
      if (!predicate(sources_[index])) continue;
      sources_[index].link->set_pull(now, feed_, PullMode::kNone);
      sources_.erase(sources_.begin() + static_cast<ptrdiff_t>(index));
    }
  }
  void forget_link(const LinkReceiver* link);
  uint64_t get_change_count() const { return change_count_; }

  // Live sources are compared by the new packets that they deliver in a window. A new live source starts one.
  void start_window(Instant now);
  Instant get_window_start() const { return window_start_; }

  bool is_sibling(const LinkReceiver& link, const LinkReceiver& distant_link) const;
  bool has_more_margin(const LinkReceiver& link) const;
  bool is_stalled(Instant now) const;
  // Narrow paths take seconds to catch up after an outage. A second copy of a feed on them would only prolong that, so
  // it is justified only if the first has all but stopped. A sibling would fetch its copy over the primary's paths.
  bool may_add_load(Instant now, const LinkReceiver& link) const;
  // When no upstream last had supply.
  Instant get_no_supply_time() const { return no_supply_time_; }

  Duration get_failure_timeout() const;
  Duration get_review_interval() const;
  // Returns `timeout`, or the margin divided by `divisor` if that is less. In a gap there is no margin to save.
  Duration limit_to_margin(Duration timeout, int divisor) const;

 private:
  using Candidate = UpstreamRanking::Candidate;
  using Rank = UpstreamRanking::Rank;

  void restore_primary();

  Feed& feed_;
  Policy policy_;
  const MarginMonitor& monitor_;
  UpstreamRanking& ranking_;
  std::vector<Source> sources_;
  uint64_t change_count_ = 0;
  Instant window_start_;
  Instant no_supply_time_ = kLongAgo;
};

}  // namespace feedrelay
