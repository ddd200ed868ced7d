#include "roles/ingest/anchor_index.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "roles/protocol/input_history.h"

namespace feedrelay {
namespace {

// Above what a publisher lists in kInputComparisonWindow.
constexpr size_t kMaxAnchorCount = 16'384;
// Ten of a publisher's sample intervals.
constexpr Duration kMaxAnchorInterval = 400ms;

Instant get_arrival_time(Instant now, const TimedDigest& digest) {
  return now - std::chrono::milliseconds(digest.age_ms);
}

}  // namespace

void AnchorIndex::add_list(Instant now, const DigestList& list) {
  if (list.first_index > end_index_) contiguous_index_ = end_index_ = list.first_index;
  absl::flat_hash_set<uint64_t> retracted;
  for (; end_index_ < list.get_end_index(); ++end_index_) {
    const TimedDigest& entry = list.entries[end_index_ - list.first_index];
    if (entry.is_retraction) {
      retracted.insert(entry.hash);
    } else {
      anchors_.push_back({entry.hash, get_arrival_time(now, entry), end_index_});
    }
  }
  if (!retracted.empty())
    std::erase_if(anchors_, [&](const Anchor& anchor) { return retracted.contains(anchor.hash); });
  while (!anchors_.empty() &&
         (anchors_.size() > kMaxAnchorCount || anchors_.front().time < now - kInputComparisonWindow))
    anchors_.pop_front();
}

// The anchors of a loop span less than its period, and its next pass is later by at least that. The same holds for a
// file that is published again.
ProbeResult AnchorIndex::search_probes(Instant now, const DigestList& probes, bool may_match) const {
  ProbeResult result{probes.get_end_index()};
  // The missing entries may have retracted any earlier anchor.
  const auto first = std::ranges::lower_bound(anchors_, contiguous_index_, {}, &Anchor::index);
  if (first == anchors_.end()) return result;
  result.anchor_time = anchors_.back().time;
  if (!may_match) return result;
  result.max_lag = std::max<Duration>(anchors_.back().time - first->time - kMaxLagError, 0s);
  result.match = find_match(now, probes, first, result.max_lag);
  return result;
}

std::optional<ProbeMatch> AnchorIndex::find_standby_match(Instant now, const DigestList& probes) const {
  return find_match(now, probes, anchors_.begin(), kInputComparisonWindow);
}

bool AnchorIndex::is_continuous_since(Instant time) const {
  return std::ranges::adjacent_find(anchors_, [&](const Anchor& first, const Anchor& second) {
           return second.time > time && second.time > first.time + kMaxAnchorInterval;
         }) == anchors_.end();
}

std::optional<ProbeMatch> AnchorIndex::find_match(Instant now, const DigestList& probes,
                                                  const std::deque<Anchor>::const_iterator& begin,
                                                  Duration max_lag) const {
  std::optional<ProbeMatch> match;
  absl::flat_hash_map<uint64_t, size_t> offsets;
  for (size_t offset = 0; offset < probes.entries.size(); ++offset) offsets[probes.entries[offset].hash] = offset;
  for (auto anchor = begin; anchor != anchors_.end(); ++anchor) {
    const auto offset = offsets.find(anchor->hash);
    if (offset == offsets.end()) continue;
    const Duration lag = get_arrival_time(now, probes.entries[offset->second]) - anchor->time;
    if (std::chrono::abs(lag) < max_lag) match = {probes.first_index + offset->second, lag};
  }
  return match;
}

}  // namespace feedrelay
