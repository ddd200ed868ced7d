// The feeds that a region's subscriptions need, and whether the tiers before its edges can carry a further one.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "control/admission/directory/claim_ledger.h"
#include "control/admission/directory/region_view.h"
#include "control/admission/protocol/upstream_limits.h"

namespace feedrelay {

// A feed counts with its declared bitrate, whether or not it is on the air. Without configured limits, no method does
// any work.
class FeedBudget {
 public:
  void set_config(const NetworkConfig& config, std::string_view region);
  // Linear in the number of subscriptions, so it does nothing if the last update is recent.
  void update_copies(Instant now, const RegionView& region, const ClaimLedger& ledger);
  // A subscription that has been granted, and that no report shows yet.
  void add_grant(Instant now, FeedKey feed, PeerId edge);

  // True if some edge can take a subscription of `feed`.
  bool has_room(FeedKey feed) const;
  bool has_room(FeedKey feed, PeerId edge) const;
  // The edges that carry `feed`, if the gateways have no room for a further copy of it. Otherwise null.
  const std::set<PeerId>* find_eligible_edges(FeedKey feed) const;
  // The same if a further copy would take the room of a feed that the region does not carry yet.
  const std::set<PeerId>* find_preferred_edges(FeedKey feed) const;

 private:
  struct Grant {
    Instant expiry;
    FeedKey feed = 0;
    PeerId edge{};
  };

  void add_copy(FeedKey feed, PeerId edge);
  bool has_room_for_copy(FeedKey feed) const;
  DataRate get_bitrate(FeedKey feed) const;

  UpstreamLimits limits_;
  std::map<FeedKey, DataRate> bitrates_;
  std::vector<Grant> grants_;
  std::map<FeedKey, std::set<PeerId>> carriers_;
  std::vector<DataRate> source_loads_;  // One for each of limits_.sources.
  DataRate gateway_load_;
  DataRate carried_rate_;   // The part of gateway_load_ that the first copies make.
  DataRate declared_rate_;  // Of all feeds.
  Instant update_time_ = kLongAgo;
};

}  // namespace feedrelay
