#include "archive/splice_filter.h"

#include <algorithm>

#include "archive/overlap_filter.h"

namespace feedrelay {
namespace {

// Of the difference between the arrival times of one datagram at the two publishers.
constexpr Duration kMaxArrivalJitter = 10ms;

}  // namespace

void SpliceFilter::add_successor_packet(const PacketRecord& record) {
  if (record.timestamp >= splice_.successor_end - 2 * Splice::kSearchWindow)
    entries_.push_back({record.timestamp, hash_payload(record.payload)});
}

bool SpliceFilter::is_covered(const PacketRecord& record) {
  if (is_past_end_) return false;
  const Duration time_to_end = splice_.successor_end - (record.timestamp + splice_.timestamp_offset);
  if (time_to_end > Splice::kSearchWindow) return true;

  const size_t payload_hash = hash_payload(record.payload);
  if (!next_index_ || entries_[*next_index_].payload_hash != payload_hash) {
    // A stuffing packet matches many entries, and a datagram that only the replaced epoch has matches none.
    const auto match_count = std::ranges::count(entries_, payload_hash, &Entry::payload_hash);
    if (match_count != 1) {
      if (time_to_end > kMaxArrivalJitter) return true;
      is_past_end_ = match_count == 0 || time_to_end < -kMaxArrivalJitter;
      return false;
    }
    next_index_ = std::ranges::find(entries_, payload_hash, &Entry::payload_hash) - entries_.begin();
  }
  splice_.timestamp_offset = entries_[*next_index_].timestamp - record.timestamp;
  is_past_end_ = ++*next_index_ == entries_.size();
  return true;
}

}  // namespace feedrelay
