#include "core/feed/epoch_history.h"

#include <algorithm>

namespace feedrelay {

EpochSummary merge_summaries(const EpochSummary& left, const EpochSummary& right) {
  if (left.is_truncated != right.is_truncated) return left.is_truncated ? left : right;
  const bool prefers_right =
      left.is_truncated ? right.published.end < left.published.end : right.published.end > left.published.end;
  return prefers_right ? right : left;
}

const EpochSummary* EpochHistory::find_summary(EpochId id) const {
  for (const Entry& entry : get_entries()) {
    if (entry.summary.id == id) return &entry.summary;
  }
  return nullptr;
}

void EpochHistory::add_summary(const EpochSummary& summary) {
  const EpochSummary* held = find_summary(summary.id);
  const EpochSummary merged = held != nullptr ? merge_summaries(*held, summary) : summary;
  if (held != nullptr && merged.published == held->published && merged.is_truncated == held->is_truncated) return;
  // A publisher that restarts repeatedly without input must not displace the entries that matter.
  if (held == nullptr && merged.published.is_empty() && !merged.is_truncated) return;

  std::vector<Entry> entries(get_entries().begin(), get_entries().end());
  std::erase_if(entries, [&](const Entry& entry) { return entry.summary.id == summary.id; });
  entries.push_back({merged, ++revision_});
  if (entries.size() > kMaxEntryCount)
    entries.erase(std::ranges::min_element(entries, {}, [](const Entry& entry) { return entry.summary.last_slot; }));
  entries_ = std::make_shared<const std::vector<Entry>>(std::move(entries));
}

void EpochHistory::add_changes(const EpochHistory& source) {
  if (source.revision_ == source_revision_) return;
  for (const Entry& entry : source.get_entries()) {
    if (entry.revision > source_revision_) add_summary(entry.summary);
  }
  source_revision_ = source.revision_;
}

}  // namespace feedrelay
