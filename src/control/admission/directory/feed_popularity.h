// Estimates how an edge's load divides among its feeds, which its reports do not say, from the recent requests.
#pragma once

#include <map>

#include "control/admission/directory/region_view.h"

namespace feedrelay {

class FeedPopularity {
 public:
  void record_placement(FeedKey feed) {
    ++counts_[feed];
    if (++placement_count_ % kHalfLifeCount != 0) return;
    for (auto& [key, count] : counts_) count /= 2;
    std::erase_if(counts_, [](const auto& entry) { return entry.second == 0; });
  }

  // The load of the subscribers of `feed` on `edge`.
  DataRate estimate_load(const EdgeView& edge, FeedKey feed) const {
    double total = get_weight(feed);
    for (const FeedKey other : edge.report.feeds) total += other != feed ? get_weight(other) : 0;
    return edge.get_load() * (get_weight(feed) / total);
  }

 private:
  static constexpr uint64_t kHalfLifeCount = 1024;  // In placements.

  double get_weight(FeedKey feed) const {
    const auto entry = counts_.find(feed);
    return 1 + (entry != counts_.end() ? entry->second : 0);
  }

  std::map<FeedKey, uint32_t> counts_;
  uint64_t placement_count_ = 0;
};

}  // namespace feedrelay
