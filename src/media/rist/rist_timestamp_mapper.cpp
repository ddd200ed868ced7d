#include "media/rist/rist_timestamp_mapper.h"

#include <algorithm>

#include "media/rtp/rtp_run_history.h"

namespace feedrelay {
namespace {

using Ticks = RtpRunHistory::Ticks;

constexpr Duration kMaxJitter = RtpRunHistory::kMaxTimestampJitter;

Ticks subtract_timestamps(uint32_t later, uint32_t earlier) { return Ticks(static_cast<int32_t>(later - earlier)); }

}  // namespace

uint32_t RistTimestampMapper::map_timestamp(Instant arrival_time, uint16_t sequence, uint32_t timestamp) {
  if (!sequence_) {
    timestamp_ = mapped_timestamp_ = timestamp;
    due_time_ = arrival_time;
  } else if (is_newest_packet(arrival_time, sequence, timestamp)) {
    advance_clock(arrival_time, timestamp);
    // A missing packet is due with the one behind it.
    for (auto missing = static_cast<uint16_t>(*sequence_ + 1); missing != sequence; ++missing)
      entries_[missing] = {std::nullopt, mapped_timestamp_};
  } else {
    Entry& entry = entries_[sequence];
    if (!has_stepped_) entry.mapped_timestamp = timestamp;
    entry.timestamp = timestamp;
    return entry.mapped_timestamp.value_or(mapped_timestamp_);
  }
  sequence_ = sequence;
  entries_[sequence] = {timestamp, mapped_timestamp_};
  return mapped_timestamp_;
}

// After a long outage, the sequence numbers may appear to step back.
bool RistTimestampMapper::is_newest_packet(Instant arrival_time, uint16_t sequence, uint32_t timestamp) const {
  if (static_cast<int16_t>(sequence - sequence_.value_or(0)) > 0) return true;
  return arrival_time - due_time_ > kMaxJitter && subtract_timestamps(timestamp, timestamp_) > kMaxJitter &&
         entries_[sequence].timestamp != timestamp &&
         static_cast<int16_t>(sequence - sequence_.value_or(0)) < -RtpRunHistory::kMaxContinuousStep;
}

void RistTimestampMapper::advance_clock(Instant arrival_time, uint32_t timestamp) {
  Ticks step = subtract_timestamps(timestamp, timestamp_);
  const Ticks elapsed = std::chrono::floor<Ticks>(std::max(arrival_time - due_time_, Duration{}));
  has_stepped_ |= step < 0s || step > elapsed + kMaxJitter;
  if (has_stepped_ && (step < 0s || step > elapsed)) step = elapsed;
  timestamp_ = timestamp;
  mapped_timestamp_ += static_cast<uint32_t>(step.count());
  due_time_ = std::min(arrival_time, due_time_ + std::chrono::round<Duration>(step));
}

}  // namespace feedrelay
