#include "archive/server/standby_registry.h"

#include <algorithm>

namespace feedrelay {

bool StandbyRegistry::merge_run(const FeedStandbyRun& run, uint64_t& version) {
  std::vector<Entry>& entries = feeds_[run.feed];
  const auto known = std::ranges::find(entries, run.run.id, [](const Entry& entry) { return entry.run.id; });
  if (known != entries.end()) {
    const StandbyRun previous = known->run;
    known->run.merge(run.run);
    if (known->run != previous) known->version = ++version;
    return known->run.has_ended != previous.has_ended;
  }
  entries.push_back({run.run, ++version});
  if (entries.size() <= kMaxRunsPerFeed) return true;
  const auto oldest = std::ranges::min_element(
      entries, {}, [](const Entry& entry) { return std::pair(!entry.run.has_ended, entry.run.monitored_end); });
  const bool is_kept = oldest->run.id != run.run.id;
  entries.erase(oldest);
  return is_kept;
}

std::vector<FeedStandbyRun> StandbyRegistry::list_runs(const std::string& feed, uint64_t known_version) const {
  std::vector<FeedStandbyRun> runs;
  for (auto next = feeds_.lower_bound(feed); next != feeds_.end() && (feed.empty() || next->first == feed); ++next) {
    for (const Entry& entry : next->second) {
      if (entry.version > known_version) runs.push_back({next->first, entry.run});
    }
  }
  return runs;
}

}  // namespace feedrelay
