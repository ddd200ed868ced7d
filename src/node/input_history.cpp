#include "node/input_history.h"

#include <algorithm>
#include <string_view>
#include <utility>

#include "base/random.h"

namespace feedrelay {

// libstdc++ hashes with a fixed seed, so the result is the same on every host.
uint64_t StreamFingerprint::add_payload(Bytes payload) {
  const uint64_t hash = std::hash<std::string_view>{}({reinterpret_cast<const char*>(payload.data()), payload.size()});
  if (hash != std::exchange(payload_hash_, hash)) {
    std::shift_right(run_hashes_.begin(), run_hashes_.end(), 1);
    run_hashes_.front() = 0;
  }
  run_hashes_.front() = mix_bits(run_hashes_.front() + hash);
  uint64_t fingerprint = 0;
  for (const uint64_t run_hash : run_hashes_) fingerprint = mix_bits(fingerprint + run_hash);
  return fingerprint;
}

void InputHistory::add_packet(Instant now, const PublisherInput& input, uint64_t fingerprint) {
  entries_.push_back({now, input.arrival_time, Buffer(input.payload.begin(), input.payload.end()), input.is_keyframe,
                      input.is_content, input.follows_overflow, fingerprint});
}

void InputHistory::discard_before(Instant arrival_time) {
  for (; entries_.size() > 1 && entries_[1].arrival_time < arrival_time; ++discarded_count_) entries_.pop_front();
}

InputHistory::Iterator InputHistory::find_after(Instant time) const {
  return std::ranges::upper_bound(entries_, time, {}, &Entry::arrival_time);
}

std::optional<InputHistory::Iterator> InputHistory::find_position(uint64_t fingerprint, Instant time) const {
  std::optional<Iterator> position;
  Duration best_distance = Duration::max();
  for (auto entry = begin(); entry != end(); ++entry) {
    const Duration distance = std::chrono::abs(entry->arrival_time - time);
    if (entry->fingerprint != fingerprint || distance >= best_distance) continue;
    best_distance = distance;
    position = entry + 1;
  }
  return position;
}

std::optional<uint64_t> InputHistory::find_unique_index(uint64_t fingerprint) const {
  if (std::ranges::count(entries_, fingerprint, &Entry::fingerprint) != 1) return {};
  return discarded_count_ + (std::ranges::find(entries_, fingerprint, &Entry::fingerprint) - begin());
}

}  // namespace feedrelay
