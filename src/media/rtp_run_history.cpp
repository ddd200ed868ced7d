#include "media/rtp_run_history.h"

#include <algorithm>
#include <string_view>

namespace feedrelay {
namespace {

// A sender may take its timestamps from pictures, which it reorders.
constexpr Duration kMaxTimestampJitter = 500ms;
constexpr int64_t kMaxReorderedCount = 2000;
// Older packets cannot be told from later ones by their sequence numbers.
constexpr size_t kMaxEntryCount = 1 << 15;

}  // namespace

bool RtpRunHistory::add_packet(uint16_t sequence, uint32_t timestamp, Bytes payload) {
  const size_t hash = std::hash<std::string_view>{}({reinterpret_cast<const char*>(payload.data()), payload.size()});
  if (entries_.empty()) entries_.push_back({sequence, Ticks(timestamp), hash});
  const Entry last = entries_.back();
  Entry packet{last.sequence + static_cast<int16_t>(sequence - last.sequence),
               last.time + Ticks(static_cast<int32_t>(timestamp - last.time.count())), hash};
  const bool steps_back = packet.time < last.time - kMaxTimestampJitter;
  if (steps_back && (packet.sequence <= last.sequence || packet.sequence > last.sequence + kMaxContinuousStep))
    return has_position(packet);
  // After a long outage, the sequence numbers may appear to step back.
  if (steps_back || (packet.sequence <= last.sequence && packet.time > last.time + kMaxTimestampJitter))
    entries_.clear();
  if (entries_.empty() || packet.sequence > last.sequence) entries_.push_back(packet);
  while (entries_.size() > kMaxEntryCount || (entries_.size() > 1 && entries_[1].time < packet.time - kMaxSkew))
    entries_.pop_front();
  return true;
}

bool RtpRunHistory::has_position(const Entry& packet) const {
  const auto next = std::ranges::lower_bound(entries_, packet.sequence, {}, &Entry::sequence);
  if (next == entries_.end()) return false;
  if (next->sequence == packet.sequence) return next->time == packet.time && next->payload_hash == packet.payload_hash;
  if (next->sequence - packet.sequence > kMaxReorderedCount && packet.time >= next->time) return false;
  return packet.time <= next->time + kMaxTimestampJitter &&
         (next == entries_.begin() || packet.time >= (next - 1)->time - kMaxTimestampJitter);
}

}  // namespace feedrelay
