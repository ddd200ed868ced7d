#include "media/file/stream_pacer.h"

#include <algorithm>
#include <utility>

namespace feedrelay {
namespace {

// The PCR is a 33-bit count of 300 ticks.
constexpr uint64_t kPcrModulus = uint64_t{300} << 33;
using PcrTicks = std::chrono::duration<int64_t, std::ratio<1, 27'000'000>>;
// The standard allows 100 ms between PCRs, but some multiplexers write one per keyframe.
constexpr Duration kMaxPcrInterval = 10s;
// A longer step of the PCR is a splice if the previous step, and the bytes and the units in it at their previous rates,
// each come to less than kMinRateRatio of it.
constexpr Duration kMaxUncheckedPcrInterval = 2s;
constexpr double kMinRateRatio = 0.25;
// Bound the wait for a PCR. The time bounds it for a live source, which is not read faster than real time.
constexpr size_t kMaxQueuedBytes = 64'000'000;
constexpr Duration kMaxQueueTime = 500ms;
// A source that stalled catches up at this multiple of real time, within the network's headroom.
constexpr double kCatchUpSpeed = 1.1;
constexpr Duration kStandardPcrInterval = 100ms;
// Another PID's clock takes over when it has advanced this far alone.
constexpr Duration kMinTakeoverInterval = 2 * kStandardPcrInterval;

Duration get_pcr_interval(uint64_t first_pcr, uint64_t second_pcr) {
  const uint64_t tick_count = (second_pcr + kPcrModulus - first_pcr) % kPcrModulus;
  return std::chrono::duration_cast<Duration>(PcrTicks(static_cast<int64_t>(tick_count)));
}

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
      interval_unit_count_ = 0;
      pcr_pid_.reset();
      previous_pcr_.reset();
    }
    if (!previous_pcr_ || std::max(queue_time_, scheduled_time_) + kMaxQueueTime < now) flush(now, output);
    return;
  }
  const Duration interval = get_pcr_interval(previous_pcr_.value_or(*pcr), *pcr);
  if (boundary_) finish_boundary(continues_stream(interval));
  if (previous_pcr_ && is_continuous(interval)) {
    const Duration duration = std::max(interval - duration_since_pcr_, Duration{});
    // The PCR corrects an estimate that was too long, and the following chunks catch up.
    if (duration_since_pcr_ > interval) ideal_time_ -= duration_since_pcr_ - interval;
    // A long interval with few bytes is an outage of the source. For a live one, that time has already passed.
    const Duration byte_duration = rate_.get_duration(static_cast<double>(queued_bytes_));
    const bool is_outage = has_measured_rate_ && interval > kStandardPcrInterval && 2 * byte_duration < duration;
    has_measured_rate_ = true;
    rate_ = {static_cast<double>(bytes_since_pcr_) / to_seconds(interval)};
    pcr_interval_ = interval;
    interval_unit_count_ = units_since_pcr_;
    schedule_chunks(now, duration, is_outage ? byte_duration : duration, output);
  } else {
    flush(now, output);
  }
  previous_step_ = previous_pcr_ && interval <= kMaxPcrInterval ? interval : Duration{};
  previous_pcr_ = pcr;
  bytes_since_pcr_ = 0;
  units_since_pcr_ = 0;
  other_clock_.reset();
  duration_since_pcr_ = {};
}

void StreamPacer::flush(Instant now, InputPackets& output) {
  // Null packets show nothing.
  if (boundary_ && (!framer_.is_synchronized() || !boundary_->pids.empty()))
    finish_boundary(framer_.is_synchronized() && !boundary_->has_counter_step);
  const Duration duration = estimate_queued_duration();
  schedule_chunks(now, duration, duration, output);
}

Duration StreamPacer::estimate_hold_time() const {
  return chunks_.empty() ? Duration{} : std::min(pcr_interval_, kMaxQueueTime) + estimate_queued_duration();
}

// A keyframe may have a thousand times the bytes of the last PCR interval, so the count of units bounds the estimate.
Duration StreamPacer::estimate_queued_duration() const {
  const Duration byte_duration = rate_.get_duration(static_cast<double>(queued_bytes_));
  if (interval_unit_count_ == 0) return byte_duration;
  const double interval_count = static_cast<double>(queued_unit_count_) / static_cast<double>(interval_unit_count_);
  return std::min(byte_duration, scale_duration(pcr_interval_, std::max(interval_count, 1.0)));
}

void StreamPacer::check_counter(const TsPacket& packet) {
  if (packet.pid == kNullPid || packet.payload.empty()) return;
  const std::optional<uint8_t> previous = std::exchange(counters_[packet.pid], packet.continuity_counter);
  if (boundary_ && boundary_->pids.insert(packet.pid).second)
    boundary_->has_counter_step |= !previous || packet.continuity_counter != (*previous + 1) % 16;
}

// Some segmenters reset the continuity counters in each segment. Then the PCR must have its usual step.
bool StreamPacer::continues_stream(Duration pcr_interval) const {
  return is_continuous(pcr_interval) && (!boundary_->has_counter_step || !has_measured_rate_ ||
                                         pcr_interval <= 2 * std::max(pcr_interval_, kStandardPcrInterval));
}

void StreamPacer::finish_boundary(bool is_same_stream) {
  boundary_.reset();
  if (is_same_stream) return;
  rate_ = declared_rate_;
  has_measured_rate_ = false;
  interval_unit_count_ = 0;
  pcr_interval_ = {};
  previous_pcr_.reset();
  ideal_time_ = kLongAgo;
}

bool StreamPacer::is_continuous(Duration pcr_interval) const {
  if (pcr_interval == Duration{} || pcr_interval > kMaxPcrInterval) return false;
  if (pcr_interval <= kMaxUncheckedPcrInterval || !has_measured_rate_) return true;
  const double interval_count =
      interval_unit_count_ > 0 ? static_cast<double>(units_since_pcr_) / static_cast<double>(interval_unit_count_) : 0;
  const Duration expected_interval =
      std::max({previous_step_, rate_.get_duration(static_cast<double>(bytes_since_pcr_)),
                scale_duration(pcr_interval_, interval_count)});
  return expected_interval >= scale_duration(pcr_interval, kMinRateRatio);
}

// Returns the last PCR in `chunk` of the PID whose clock is followed.
std::optional<uint64_t> StreamPacer::find_pcr(Bytes chunk) {
  std::optional<uint64_t> pcr;
  for (const FramedPacket& framed : framer_.add_datagram(chunk)) {
    check_counter(framed.packet);
    if (framed.packet.is_unit_start || framed.packet.pid == kNullPid) {
      ++queued_unit_count_;
      ++units_since_pcr_;
    }
    if (!framed.packet.pcr) continue;
    const uint16_t pid = framed.packet.pid;
    if (pcr_pid_.value_or(pid) != pid && !take_other_clock(pid, *framed.packet.pcr % kPcrModulus)) continue;
    pcr_pid_ = pid;
    other_clock_.reset();
    if (framed.packet.is_discontinuity) previous_pcr_.reset();
    pcr = *framed.packet.pcr % kPcrModulus;
  }
  return pcr;
}

// Returns true if `pid` takes over. The queued chunks then get the rate between its PCRs.
bool StreamPacer::take_other_clock(uint16_t pid, uint64_t pcr) {
  if (other_clock_ && other_clock_->pid != pid) return false;
  const Duration interval = other_clock_ ? get_pcr_interval(other_clock_->first_pcr, pcr) : Duration{};
  if (!other_clock_ || interval > kMaxPcrInterval) {
    other_clock_ = {pid, pcr, bytes_since_pcr_};
    return false;
  }
  if (interval < kMinTakeoverInterval || bytes_since_pcr_ <= other_clock_->first_offset) return false;
  if (boundary_) finish_boundary(false);
  rate_ = {static_cast<double>(bytes_since_pcr_ - other_clock_->first_offset) / to_seconds(interval)};
  has_measured_rate_ = true;
  interval_unit_count_ = 0;
  previous_pcr_.reset();
  return true;
}

// Spreads the queued chunks over `duration`. If they are late, they catch up as if they lasted `min_duration`.
void StreamPacer::schedule_chunks(Instant now, Duration duration, Duration min_duration, InputPackets& output) {
  if (chunks_.empty()) return;
  scheduled_time_ = std::max(scheduled_time_, now);
  if (ideal_time_ == kLongAgo) ideal_time_ = scheduled_time_;
  for (Buffer& chunk : chunks_) {
    const double share = static_cast<double>(chunk.size()) / static_cast<double>(queued_bytes_);
    ideal_time_ += scale_duration(duration, share);
    scheduled_time_ = std::max(ideal_time_, scheduled_time_ + scale_duration(min_duration, share / kCatchUpSpeed));
    output.push_back({scheduled_time_, std::move(chunk)});
  }
  duration_since_pcr_ += duration;
  chunks_.clear();
  queued_bytes_ = 0;
  queued_unit_count_ = 0;
}

}  // namespace feedrelay
