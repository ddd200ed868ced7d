#include "archive/overlap_filter.h"

#include <string_view>
#include <utility>

namespace feedrelay {
namespace {

// The largest difference between two publishers' timestamps of one payload that is recognized.
constexpr Duration kMaxTimestampDifference = 10s;

}  // namespace

size_t hash_payload(Bytes payload) {
  return std::hash<std::string_view>{}({reinterpret_cast<const char*>(payload.data()), payload.size()});
}

bool OverlapFilter::is_repeat(const PacketRecord& record) {
  const Entry entry{record.timestamp, hash_payload(record.payload)};
  if (std::exchange(is_at_cut_, false)) {
    // Stuffing packets are identical, so the match that is nearest in time counts.
    expected_count_ = 0;
    Duration best_distance = kMaxTimestampDifference;
    for (size_t index = 0; index < recent_.size(); ++index) {
      const Duration distance = std::chrono::abs(recent_[index].timestamp - entry.timestamp);
      if (recent_[index].payload_hash != entry.payload_hash || distance > best_distance) continue;
      best_distance = distance;
      expected_count_ = recent_.size() - index;
    }
  }
  if (expected_count_ > 0 && recent_[recent_.size() - expected_count_].payload_hash == entry.payload_hash) {
    --expected_count_;
    return true;
  }
  expected_count_ = 0;
  recent_.push_back(entry);
  while (recent_.front().timestamp < entry.timestamp - kMaxTimestampDifference) recent_.pop_front();
  return false;
}

}  // namespace feedrelay
