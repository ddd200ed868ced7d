#include "media/stream_pacer.h"

#include <algorithm>

namespace feedrelay {
namespace {

// The PCR is a 33-bit count of 300 ticks.
constexpr uint64_t kPcrModulus = uint64_t{300} << 33;
using PcrTicks = std::chrono::duration<int64_t, std::ratio<1, 27'000'000>>;
// The standard allows 100 ms between PCRs, but some multiplexers write one per keyframe.
constexpr Duration kMaxPcrInterval = 10s;
// A longer step of the PCR is a splice if the bytes in it come to less than kMinRateRatio of the previous rate.
constexpr Duration kMaxUncheckedPcrInterval = 2s;
constexpr double kMinRateRatio = 0.25;
// Bound the wait for a PCR. The time bounds it for a live source, which is not read faster than real time.
constexpr size_t kMaxQueuedBytes = 64'000'000;
constexpr Duration kMaxQueueTime = 500ms;
// A source that stalled catches up at this multiple of real time, within the network's headroom, by at most kMaxLag.
constexpr double kCatchUpSpeed = 1.1;
constexpr Duration kMaxLag = 2s;

}  // namespace

void StreamPacer::add_chunk(Instant now, Buffer chunk, InputPackets& output) {
  const std::optional<uint64_t> pcr = find_pcr(chunk);
  if (chunks_.empty()) queue_time_ = now;
  queued_bytes_ += chunk.size();
  bytes_since_pcr_ += chunk.size();
  chunks_.push_back(std::move(chunk));
  if (!pcr) {
    // Other data may look like MPEG-TS for a chunk or two.
    if (!framer_.is_synchronized()) rate_ = declared_rate_;
    if (!framer_.is_synchronized() || bytes_since_pcr_ > kMaxQueuedBytes || duration_since_pcr_ > kMaxPcrInterval) {
      pcr_pid_.reset();
      previous_pcr_.reset();
    }
    if (!previous_pcr_ || std::max(queue_time_, scheduled_time_) + kMaxQueueTime < now) flush(now, output);
    return;
  }
  const uint64_t tick_count = (*pcr + kPcrModulus - previous_pcr_.value_or(*pcr)) % kPcrModulus;
  const auto interval = std::chrono::duration_cast<Duration>(PcrTicks(static_cast<int64_t>(tick_count)));
  if (is_continuous(interval)) {
    has_measured_rate_ = true;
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

bool StreamPacer::is_continuous(Duration pcr_interval) const {
  if (pcr_interval == Duration{} || pcr_interval > kMaxPcrInterval) return false;
  return pcr_interval <= kMaxUncheckedPcrInterval || !has_measured_rate_ ||
         rate_.get_duration(static_cast<double>(bytes_since_pcr_)) >= scale_duration(pcr_interval, kMinRateRatio);
}

// Returns the last PCR in `chunk` of the first PID that had one.
std::optional<uint64_t> StreamPacer::find_pcr(Bytes chunk) {
  std::optional<uint64_t> pcr;
  for (const FramedPacket& framed : framer_.add_datagram(chunk)) {
    if (!framed.packet.pcr || pcr_pid_.value_or(framed.packet.pid) != framed.packet.pid) continue;
    pcr_pid_ = framed.packet.pid;
    if (framed.packet.is_discontinuity) previous_pcr_.reset();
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
