// Bounds what all feeds of a node spend on finding other sources.
#pragma once

#include <algorithm>
#include <utility>

#include "core/base/units.h"

namespace feedrelay {

// A token bucket whose size depends on neither the network nor the number of feeds. Each query, hedge and move costs a
// token. Without tokens, a feed queries only its next upstream, and leaves only a source without supply.
//
// A fault that all upstreams share, such as congestion, makes every feed search, and the searches prolong it. So the
// bucket refills with the share of the feeds that are on time: searches that help pay for the next ones.
class SearchBudget {
 public:
  static constexpr double kCapacity = 256;
  // Two rounds of queries to two ingests, and to four gateways in each of six regions.
  static constexpr double kSearchCost = 52;

  struct FeedCounts {
    int live_count = 0;
    int lagging_count = 0;    // Late, although packets arrive. A feed that is off the air loads no link.
    int searching_count = 0;  // Late, or with several pulls.
  };

  // Adds from a sixteenth to half of kCapacity per `delay`.
  void refill(Instant now, Duration delay, const FeedCounts& counts) {
    searching_count_ = counts.searching_count;
    const double on_time_share = 1 - static_cast<double>(counts.lagging_count) / std::max(counts.live_count, 1);
    const double delay_count = to_seconds(now - std::exchange(refill_time_, now)) / to_seconds(delay);
    balance_ = std::min(balance_ + std::max(on_time_share, 0.125) * kCapacity / 2 * delay_count, kCapacity);
  }
  void spend_tokens(double count = 1) { balance_ = std::max(balance_ - count, 0.0); }
  // No search can help while most upstreams lack CPU time.
  void drain() { balance_ = 0; }

  bool has_tokens(double count) const { return balance_ >= count; }
  // Without that, the node also probes and repeats less often, and passes on no other gateway's link state.
  bool covers_one_search() const { return balance_ >= kSearchCost; }
  // True if every searching feed could pay for a whole search. Otherwise their duplicates would add up to an overload.
  bool covers_all_searches() const { return balance_ >= kSearchCost * std::max(searching_count_, 1); }
  // Half of the bucket is left to feeds that query one upstream after another.
  bool allows_parallel_queries() const { return balance_ > kCapacity / 2 || covers_all_searches(); }
  // The searching feeds beyond those that could pay for a whole search.
  int count_uncovered_searches() const {
    return std::max(searching_count_ - static_cast<int>(balance_ / kSearchCost), 0);
  }

 private:
  double balance_ = kCapacity;
  int searching_count_ = 0;
  Instant refill_time_ = kLongAgo;
};

}  // namespace feedrelay
