#include "media/rtp/rtp_run_history.h"

#include <algorithm>
#include <string_view>
#include <utility>

#include "media/rtp/rtp_reorder_buffer.h"

namespace feedrelay {
namespace {

constexpr int64_t kMaxReorderedCount = 2000;
// Older packets cannot be told from later ones by their sequence numbers.
constexpr size_t kMaxEntryCount = 1 << 15;
// A variable bitrate may differ from its mean by this factor.
constexpr double kRateTolerance = 4;
// The host's clock may be this much faster than the sender's.
constexpr double kMaxClockRatio = 1.001;

}  // namespace

bool RtpRunHistory::add_packet(uint16_t sequence, uint32_t timestamp, Bytes payload) {
  const size_t hash = std::hash<std::string_view>{}({reinterpret_cast<const char*>(payload.data()), payload.size()});
  if (entries_.empty()) entries_.push_back({sequence, Ticks(timestamp), hash});
  const Entry last = entries_.back();
  Entry packet{last.sequence + static_cast<int16_t>(sequence - last.sequence),
               last.time + Ticks(static_cast<int32_t>(timestamp - last.time.count())), hash};
  const bool steps_back = packet.time < last.time - kMaxTimestampJitter;
  const int64_t step = packet.sequence - last.sequence;
  if (steps_back && (step <= 0 || step > kMaxContinuousStep))
    return packet.time >= last.time - kMaxSkew && has_position(packet);
  if (step > kMaxRtpDropout && packet.time < last.time) return false;
  // After a long outage, the sequence numbers may appear to step back.
  const bool has_wrapped =
      step <= 0 && packet.time > last.time + kMaxTimestampJitter &&
      estimate_packet_count(packet.time - last.time) * kRateTolerance >= static_cast<double>(step + (1 << 16));
  if (step <= 0 && !has_wrapped) return has_position(packet);
  if (steps_back || has_wrapped) entries_.clear();
  if (entries_.empty() || packet.sequence > last.sequence) entries_.push_back(packet);
  while (entries_.size() > kMaxEntryCount || (entries_.size() > 1 && entries_[1].time < packet.time - kMaxSkew))
    entries_.pop_front();
  return true;
}

void RtpRunHistory::note_arrival(Instant now) {
  if (entries_.empty()) return;
  const auto step =
      std::chrono::ceil<Duration>(entries_.back().time - std::exchange(noted_time_, entries_.back().time));
  const bool is_start = due_time_ == kLongAgo || entries_.size() == 1;
  due_time_ = is_start ? now : std::min(now, due_time_ + scale_duration(step, kMaxClockRatio));
}

// A faster route that joins is early too, but has the packets of that time.
bool RtpRunHistory::is_premature(Instant now, uint16_t sequence, uint32_t timestamp) const {
  if (entries_.empty()) return false;
  const auto step = static_cast<uint16_t>(sequence - entries_.back().sequence);
  const Ticks interval(static_cast<int32_t>(timestamp - entries_.back().time.count()));
  const Duration lead = due_time_ + std::chrono::ceil<Duration>(interval) - now;
  if (step <= kMaxContinuousStep || lead <= kMaxTimestampJitter) return false;
  const double count = estimate_packet_count(interval);
  const bool has_rate = entries_.back().time - entries_.front().time >= 1s;
  return lead > kMaxSkew || (has_rate && (step > count * kRateTolerance || count > step * kRateTolerance));
}

double RtpRunHistory::estimate_packet_count(Ticks duration) const {
  const Ticks span = std::max<Ticks>(entries_.back().time - entries_.front().time, 1s);
  const int64_t packet_count = entries_.back().sequence - entries_.front().sequence;
  return static_cast<double>(packet_count * duration.count()) / static_cast<double>(span.count());
}

bool RtpRunHistory::has_position(const Entry& packet) const {
  const auto next = std::ranges::lower_bound(entries_, packet.sequence, {}, &Entry::sequence);
  if (next == entries_.end()) return false;
  if (next->sequence == packet.sequence)
    return std::chrono::abs(next->time - packet.time) <= kMaxTimestampJitter &&
           next->payload_hash == packet.payload_hash;
  if (next->sequence - packet.sequence > kMaxReorderedCount && packet.time >= next->time) return false;
  return packet.time <= next->time + kMaxTimestampJitter &&
         (next == entries_.begin() || packet.time >= (next - 1)->time - kMaxTimestampJitter);
}

}  // namespace feedrelay
