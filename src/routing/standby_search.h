// Chooses the upstreams that are on standby while a feed lags.
#pragma once

#include <vector>

#include "routing/feed_sources.h"

namespace feedrelay {

class StandbySearch {
 public:
  StandbySearch(const Feed& feed, const MarginMonitor& monitor, const UpstreamRanking& ranking, FeedSources& sources)
      : feed_(feed), monitor_(monitor), ranking_(ranking), sources_(sources) {}

  // Adds standbys as the lag grows, and replaces those that have none of the missing packets.
  void widen_standbys(Instant now);
  // The next search starts with the first candidate.
  void reset() { next_standby_index_ = 0; }

 private:
  using Candidate = UpstreamRanking::Candidate;
  using Rank = UpstreamRanking::Rank;
  using Source = FeedSources::Source;

  bool needs_wide_search(Instant now) const;
  std::vector<const LinkReceiver*> pin_standbys(Instant now);
  void add_standby(Instant now, LinkReceiver& link);

  const Feed& feed_;
  const MarginMonitor& monitor_;
  const UpstreamRanking& ranking_;
  FeedSources& sources_;
  size_t next_standby_index_ = 0;
};

}  // namespace feedrelay
