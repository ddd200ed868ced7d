#include "roles/publisher/dropout_detector.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <utility>

namespace feedrelay {
namespace {

// A recording of each lost datagram would double the venue's upload.
constexpr Duration kMinDropout = 100ms;
// Without a count of the aired packets, a longer part of the input has contained an anchor or a checkpoint.
constexpr Duration kMaxUnmatchedTime = 400ms;
// A slow input has fewer of those.
constexpr uint64_t kMaxUnmatchedCount = 16;

// Of the input after `start_time`, until `end_time`. Its pauses do not count.
bool exceeds_match_interval(const InputHistory& history, Instant start_time, Instant end_time) {
  Duration input_time{};
  uint64_t count = 0;
  for (auto entry = history.find_after(start_time); entry != history.end() && entry->arrival_time <= end_time;
       ++entry) {
    if (!entry->is_content) continue;
    input_time += std::min(entry->arrival_time - std::exchange(start_time, entry->arrival_time), kMinDropout);
    ++count;
  }
  return input_time > kMaxUnmatchedTime && count > kMaxUnmatchedCount;
}

bool has_pause(const InputHistory& history, Instant start_time, Instant end_time) {
  return std::any_of(history.find_after(start_time), history.find_after(end_time),
                     [&](const InputHistory::Entry& entry) {
                       return entry.arrival_time > std::exchange(start_time, entry.arrival_time) + kMinDropout;
                     });
}

}  // namespace

void DropoutDetector::add_probe_match(Instant arrival_time) {
  if (last_match_ && last_match_->checkpoint) return;
  probe_times_.push_back(arrival_time);
  while (probe_times_.front() < arrival_time - kInputComparisonWindow) probe_times_.pop_front();
}

bool DropoutDetector::has_dropout(const InputHistory& history, const Match& previous, const Match& next,
                                  Instant saved_time) {
  if (next.arrival_time <= saved_time) return false;
  if (previous.checkpoint && next.checkpoint && previous.checkpoint->epoch == next.checkpoint->epoch) {
    const auto input_count = static_cast<double>(next.end_index - previous.end_index);
    const auto aired_count = static_cast<double>(next.checkpoint->end - previous.checkpoint->end);
    if (input_count == aired_count && !has_pause(history, previous.arrival_time, next.arrival_time)) return false;
    if (input_count > aired_count &&
        scale_duration(next.arrival_time - previous.arrival_time, 1 - aired_count / input_count) >= kMinDropout)
      return true;
  }
  // A dropout of this input may hide one of the active publisher's from the count.
  return exceeds_match_interval(history, std::max(previous.arrival_time, saved_time), next.arrival_time);
}

bool DropoutDetector::has_unmatched_input(const InputHistory& history, Instant saved_time) const {
  return exceeds_match_interval(history, std::max(get_compared_time(), saved_time), kNever);
}

bool DropoutDetector::compare_input(const InputHistory& history, const std::deque<Checkpoint>& checkpoints,
                                    Instant end_time, Instant saved_time) {
  if (history.begin() == history.end()) return false;
  absl::flat_hash_map<uint64_t, const Checkpoint*> by_fingerprint;
  for (const Checkpoint& checkpoint : checkpoints) {
    if (checkpoint.time <= end_time) by_fingerprint[checkpoint.fingerprint] = &checkpoint;
  }
  const uint64_t first_index = history.get_index(history.begin());
  Match previous = last_match_.value_or(Match{first_index, history.begin()->arrival_time});
  bool is_found = false;
  for (auto entry = history.begin() + static_cast<ptrdiff_t>(std::max(previous.end_index, first_index) - first_index);
       entry != history.end() && entry->arrival_time <= end_time; ++entry) {
    Match next{history.get_index(entry) + 1, entry->arrival_time};
    const auto checkpoint = by_fingerprint.find(entry->fingerprint);
    if (entry->is_content && checkpoint != by_fingerprint.end()) {
      next.checkpoint = *checkpoint->second;
      probe_times_.clear();
    } else if (!probe_times_.empty() && probe_times_.front() <= entry->arrival_time) {
      probe_times_.erase(probe_times_.begin(), std::ranges::upper_bound(probe_times_, entry->arrival_time));
    } else {
      continue;
    }
    is_found |= has_dropout(history, previous, next, saved_time);
    last_match_ = previous = next;
  }
  return is_found;
}

}  // namespace feedrelay
