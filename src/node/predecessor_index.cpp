#include "node/predecessor_index.h"

#include <algorithm>
#include <array>

#include "node/input_history.h"

namespace feedrelay {
namespace {

// 2.5 s at 35 Mbit/s. It bounds the time that the index takes from the ingest's media worker.
constexpr uint64_t kMaxPacketCount = 8400;

}  // namespace

PredecessorIndex::PredecessorIndex(const Epoch& epoch, Sequence end) {
  StreamFingerprint fingerprint;
  std::array<uint8_t, kMaxPayloadBytes> buffer{};
  for (Sequence sequence = end - std::min(end, kMaxPacketCount); sequence < end; ++sequence) {
    const Packet* const packet = epoch.get_ring().find(sequence);
    if (packet == nullptr) continue;
    const WallTime timestamp = packet->get_header().timestamp;
    if (const MediaKey* const key = epoch.find_key(timestamp))
      entries_.push_back({fingerprint.add_payload(packet->decrypt(*key, buffer)), timestamp});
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

}  // namespace feedrelay
