#include "media/stream_pacer.h"

#include <algorithm>

namespace feedrelay {
namespace {

// The PCR is a 33-bit count of 300 ticks.
constexpr uint64_t kPcrModulus = uint64_t{300} << 33;
using PcrTicks = std::chrono::duration<int64_t, std::ratio<1, 27'000'000>>;
// The standard allows 100 ms between PCRs. A longer or backward step than this is a splice.
constexpr Duration kMaxPcrInterval = 2s;
// Bounds the wait for a PCR: 100 ms at 320 Mbit/s.
constexpr size_t kMaxQueuedBytes = 4'000'000;
// A source that stalled catches up at this multiple of real time, within the network's headroom, by at most kMaxLag.
constexpr double kCatchUpSpeed = 1.1;
constexpr Duration kMaxLag = 2s;

}  // namespace

void StreamPacer::add_chunk(Instant now, Buffer chunk, InputPackets& output) {
  const std::optional<uint64_t> pcr = find_pcr(chunk);
  queued_bytes_ += chunk.size();
  bytes_since_pcr_ += chunk.size();
  chunks_.push_back(std::move(chunk));
  if (!pcr) {
    // Other data may look like MPEG-TS for a chunk or two.
    if (!framer_.is_synchronized()) rate_ = declared_rate_;
    if (!framer_.is_synchronized() || bytes_since_pcr_ > kMaxQueuedBytes) {
      pcr_pid_.reset();
      previous_pcr_.reset();
    }
    if (!previous_pcr_) flush(now, output);
    return;
  }
  const uint64_t tick_count = (*pcr + kPcrModulus - previous_pcr_.value_or(*pcr)) % kPcrModulus;
  const auto interval = std::chrono::duration_cast<Duration>(PcrTicks(static_cast<int64_t>(tick_count)));
  if (interval > Duration{} && interval <= kMaxPcrInterval) {
    rate_ = {static_cast<double>(bytes_since_pcr_) / to_seconds(interval)};
    schedule_chunks(now, std::max(interval - duration_since_pcr_, Duration{}), output);
  } else {
    flush(now, output);
  }
  previous_pcr_ = pcr;
  bytes_since_pcr_ = 0;
  duration_since_pcr_ = {};
}

void StreamPacer::flush(Instant now, InputPackets& output) {
  schedule_chunks(now, rate_.get_duration(static_cast<double>(queued_bytes_)), output);
}

// Returns the last PCR in `chunk` of the first PID that had one.
std::optional<uint64_t> StreamPacer::find_pcr(Bytes chunk) {
  std::optional<uint64_t> pcr;
  for (const FramedPacket& framed : framer_.add_datagram(chunk)) {
    if (!framed.packet.pcr || pcr_pid_.value_or(framed.packet.pid) != framed.packet.pid) continue;
    pcr_pid_ = framed.packet.pid;
    pcr = *framed.packet.pcr % kPcrModulus;
  }
  return pcr;
}

// Spreads the queued chunks over `duration`.
void StreamPacer::schedule_chunks(Instant now, Duration duration, InputPackets& output) {
  if (chunks_.empty()) return;
  if (ideal_time_ == kLongAgo) ideal_time_ = now;
  ideal_time_ = std::max(ideal_time_, now - kMaxLag);
  scheduled_time_ = std::max(scheduled_time_, now);
  for (Buffer& chunk : chunks_) {
    const Duration step =
        scale_duration(duration, static_cast<double>(chunk.size()) / static_cast<double>(queued_bytes_));
    ideal_time_ += step;
    scheduled_time_ = std::max(ideal_time_, scheduled_time_ + scale_duration(step, 1 / kCatchUpSpeed));
    output.push_back({scheduled_time_, std::move(chunk)});
  }
  duration_since_pcr_ += duration;
  chunks_.clear();
  queued_bytes_ = 0;
}

}  // namespace feedrelay
