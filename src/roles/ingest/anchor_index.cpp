#include "roles/ingest/anchor_index.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "roles/protocol/input_history.h"

namespace feedrelay {
namespace {

// Above what a publisher lists in kMaxInputLag.
constexpr size_t kMaxAnchorCount = 16'384;

Instant get_arrival_time(Instant now, const TimedDigest& digest) {
  return now - std::chrono::milliseconds(digest.age_ms);
}

}  // namespace

void AnchorIndex::add_list(Instant now, const DigestList& list) {
  // The missing entries may have retracted any anchor.
  if (list.first_index > end_index_) {
    anchors_.clear();
    end_index_ = list.first_index;
  }
  absl::flat_hash_set<uint64_t> retracted;
  for (; end_index_ < list.get_end_index(); ++end_index_) {
    const TimedDigest& entry = list.entries[end_index_ - list.first_index];
    if (entry.is_retraction) {
      retracted.insert(entry.hash);
    } else {
      anchors_.push_back({entry.hash, get_arrival_time(now, entry)});
    }
  }
  if (!retracted.empty())
    std::erase_if(anchors_, [&](const Anchor& anchor) { return retracted.contains(anchor.hash); });
  while (!anchors_.empty() && (anchors_.size() > kMaxAnchorCount || anchors_.front().time < now - kMaxInputLag))
    anchors_.pop_front();
}

// The anchors of a loop span less than its period, and its next pass is later by at least that. The same holds for a
// file that is published again.
ProbeResult AnchorIndex::search_probes(Instant now, const DigestList& probes, bool may_match) const {
  ProbeResult result{probes.get_end_index()};
  if (anchors_.empty()) return result;
  result.anchor_time = anchors_.back().time;
  if (!may_match) return result;
  result.max_lag = std::max<Duration>(anchors_.back().time - anchors_.front().time - kMaxLagError, 0s);
  absl::flat_hash_map<uint64_t, size_t> offsets;
  for (size_t offset = 0; offset < probes.entries.size(); ++offset) offsets[probes.entries[offset].hash] = offset;
  for (const Anchor& anchor : anchors_) {
    const auto offset = offsets.find(anchor.hash);
    if (offset == offsets.end()) continue;
    const Duration lag = get_arrival_time(now, probes.entries[offset->second]) - anchor.time;
    if (std::chrono::abs(lag) < result.max_lag) result.match = {probes.first_index + offset->second, lag};
  }
  return result;
}

}  // namespace feedrelay
