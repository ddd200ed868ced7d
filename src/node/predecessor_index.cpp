#include "node/predecessor_index.h"

#include <algorithm>
#include <array>

#include "node/input_history.h"

namespace feedrelay {
namespace {

// 2.5 s at 35 Mbit/s. It bounds the time that the index takes from the ingest's media worker.
constexpr uint64_t kMaxPacketCount = 8400;
// A payload that is unique only within a shorter time may be stuffing, which other streams have too.
constexpr Duration kMinUniqueDuration = 500ms;

}  // namespace

PredecessorIndex::PredecessorIndex(Instant now, const Epoch& epoch, Sequence end)
    : has_missing_packet_(epoch.find_first_missing_slot(now) != kNever) {
  StreamFingerprint fingerprint;
  std::array<uint8_t, kMaxPayloadBytes> buffer{};
  for (Sequence sequence = end - std::min(end, kMaxPacketCount); sequence < end; ++sequence) {
    const Packet* const packet = epoch.get_ring().find(sequence);
    if (packet == nullptr) continue;
    const WallTime timestamp = packet->get_header().timestamp;
    if (const MediaKey* const key = epoch.find_key(timestamp))
      entries_.push_back(
          {fingerprint.add_payload(packet->decrypt(*key, buffer)), fingerprint.get_last_payload_hash(), timestamp});
  }
}

bool PredecessorIndex::is_unique(uint64_t fingerprint) const {
  return std::ranges::count(entries_, fingerprint, &Entry::fingerprint) == 1;
}

bool PredecessorIndex::spans_duration(Duration duration) const {
  return !entries_.empty() && entries_.front().timestamp >= WallTime{} &&
         entries_.back().timestamp >= entries_.front().timestamp &&
         entries_.back().timestamp - entries_.front().timestamp >= duration;
}

std::optional<WallTime> PredecessorIndex::find_timestamp(uint64_t fingerprint) const {
  if (!is_unique(fingerprint) || !is_unique(entries_.back().fingerprint)) return {};
  return std::ranges::find(entries_, fingerprint, &Entry::fingerprint)->timestamp;
}

std::optional<WallTime> PredecessorIndex::find_tail_timestamp(uint64_t hash) const {
  if (std::ranges::count(entries_, hash, &Entry::payload_hash) != 1) return {};
  const auto entry = std::ranges::find(entries_, hash, &Entry::payload_hash);
  if (entries_.end() - entry > static_cast<ptrdiff_t>(StreamFingerprint::kRunCount)) return {};
  return spans_duration(kMinUniqueDuration) ? std::optional(entry->timestamp) : std::nullopt;
}

}  // namespace feedrelay
