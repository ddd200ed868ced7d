// Makes a standby live beside the upstreams that fail to deliver a feed, and finds out which of them to keep.
#pragma once

#include "routing/feed_sources.h"

namespace feedrelay {

class SourceTrial {
 public:
  SourceTrial(const Feed& feed, const MarginMonitor& monitor, UpstreamRanking& ranking, FeedSources& sources)
      : feed_(feed), monitor_(monitor), ranking_(ranking), sources_(sources) {}

  // Makes the best standby that has missing packets live, unless another source is about to deliver them.
  void promote_standby(Instant now);
  // Returns the one of several live sources to keep, and penalizes those that failed. Null until that is known.
  LinkReceiver* choose_live_source(Instant now);
  // Only one source is live again.
  void reset();

 private:
  using Rank = UpstreamRanking::Rank;
  using Source = FeedSources::Source;

  Duration get_trial_timeout(const LinkReceiver& link) const;
  bool is_promising(Instant now, const Source& source, const Source& standby) const;

  const Feed& feed_;
  const MarginMonitor& monitor_;
  UpstreamRanking& ranking_;
  FeedSources& sources_;
  int window_count_ = 0;
  bool is_primary_suspect_ = false;  // Another source was made live although the primary's link works.
};

}  // namespace feedrelay
