#include "core/feed/epoch.h"

#include <algorithm>

#include "core/base/random.h"
#include "core/base/range_set.h"

namespace feedrelay {
namespace {

// Above the publisher's own limit of four times the declared bitrate.
constexpr double kMaxBitrateFactor = 6;
constexpr uint64_t kBurstAllowanceBytes = 32 << 20;
// How far a timestamp may seem to lie in the future because of a wrong clock offset.
constexpr Duration kMaxClockError = 2s;
constexpr double kMaxClockDrift = 0.005;
constexpr Duration kRateWindow = 1s;
constexpr Duration kMinRateWindow = 100ms;
// Headers that are counted on top of a declared bitrate that is not being used. Enough for 188-byte payloads.
constexpr double kMaxIdleHeaderFactor = 1.5;
// A window with a keyframe in it overstates the mean rate by about this much.
constexpr double kKeyframeRateAllowance = 1.15;
// Senders pace at over twice the wire rate, so a delay's packets may exceed that rate by this factor.
constexpr double kBurstRateAllowance = 1.3;
constexpr double kTypicalPayloadBytes = 1316;
// Senders pace by the wire rate. Below this one, a single repair would wait for a large part of the delay.
constexpr DataRate kMinWireRate = DataRate::from_mbps(0.1);
constexpr size_t kMaxKeyCount = 64;
// A joiner's first clock offset may be this wrong, and must not make it skip the keyframe that it is owed.
constexpr Duration kFirstOffsetError = 100ms;
// Bounds the CPU time that a request can cause.
constexpr uint64_t kMaxKeyframeSearchCount = 8192;

}  // namespace

EpochId make_epoch_id(std::string_view feed, uint64_t random_bits) {
  constexpr uint64_t kFeedMask = 0xffff;
  const uint64_t high_bits = random_bits & ~kFeedMask;
  return EpochId{high_bits | (hash_text(feed, high_bits) & kFeedMask) | 1};
}

Epoch::Epoch(const EpochInfo& info, const FeedParameters& parameters)
    : info_{.id = info.id,
            .first_sequence = info.first_sequence,
            .published_end = info.first_sequence,
            .clock_offset = info.clock_offset,
            .cut = info.cut,
            .inherited_cut = info.inherited_cut},
      clock_(info.clock_offset, info.clock_round_trip),
      arrival_margin_(parameters.delay) {
  set_parameters(parameters);
}

void Epoch::set_parameters(const FeedParameters& parameters) {
  if (parameters.bitrate != parameters_.bitrate) {
    wire_rate_ = std::max(kMinWireRate, parameters.bitrate * (1 + kMediaOverheadBytes / kTypicalPayloadBytes));
  }
  parameters_ = parameters;
  slot_offset_ = parameters.delay - info_.clock_offset;
  max_payload_bytes_ = kBurstAllowanceBytes +
                       static_cast<uint64_t>((parameters.bitrate * kMaxBitrateFactor).get_bytes(parameters.delay));
}

void Epoch::update_clock(Instant now, const EpochInfo& info, const HostClock& host_clock) {
  const Duration publisher_error = std::clamp<Duration>(info.clock_error, 0s, 24h);
  clock_.update(now, info.clock_offset, info.clock_round_trip,
                {host_clock.offset, host_clock.max_error + publisher_error});
  info_.clock_offset = clock_.get_offset();
  info_.clock_round_trip = clock_.get_round_trip();
  slot_offset_ = parameters_.delay - info_.clock_offset;
}

// Packets expire and epochs end by the publisher's clock, so one that stops or runs backwards would keep them forever.
void Epoch::discard_after_clock_setback(Instant now) {
  const Duration drift = scale_duration(now - std::exchange(setback_check_time_, now), kMaxClockDrift);
  highest_clock_offset_ = std::max(highest_clock_offset_ - drift, info_.clock_offset);
  if (highest_clock_offset_ - info_.clock_offset <= kMaxClockError) return;
  highest_clock_offset_ = info_.clock_offset;
  info_.heartbeat = {};
  sendable_end = 0;
  late_arrivals.clear();
  ring_.clear();
}

void Epoch::merge_info(Instant now, const EpochInfo& info) {
  discard_after_clock_setback(now);
  info_.join_flags.merge(info.join_flags);
  const Sequence previous_end = info_.published_end;
  if (cut_end_ == kNoCut && info.heartbeat > info_.heartbeat &&
      get_slot(info.heartbeat) <= now + parameters_.delay + kMaxClockError) {
    info_.heartbeat = info.heartbeat;
    info_.published_end = info.published_end;
    info_.clock_error = info.clock_error;
    arrival_margin_ = get_last_slot() - now;
    start_ = std::min(start_, info.heartbeat - std::chrono::milliseconds(info.age_ms));
    // A standby has received the input since before its takeover.
    if (info_.cut) start_ = std::min(start_, info_.cut->successor_start);
    info_.age_ms = static_cast<uint32_t>(std::min<Duration>(info.heartbeat - start_, 1h) / 1ms);
  } else if (cut_end_ == kNoCut && info.heartbeat <= info_.heartbeat) {
    // A replaced publisher ends its epoch with packets that it still held at a later heartbeat.
    info_.published_end = std::max(info_.published_end, info.published_end);
  }
  if (info_.published_end > previous_end) measure_burst_rate();
  if (info_.published_end != previous_end || publication_heartbeat_ == WallTime{})
    publication_heartbeat_ = info_.heartbeat;
  for (const KeyGeneration& key : info.keys) {
    const auto position = std::partition_point(info_.keys.begin(), info_.keys.end(), [&](const KeyGeneration& held) {
      return held.generation < key.generation;
    });
    const bool is_known = position != info_.keys.end() && position->generation == key.generation;
    if (!is_known && info_.keys.size() < kMaxKeyCount) info_.keys.insert(position, key);
  }
}

EpochSummary Epoch::get_summary() const {
  EpochSummary summary{
      info_.id, {info_.first_sequence, info_.published_end}, get_last_slot(), cut_end_ != kNoCut, info_.cut};
  if (const Packet* last = ring_.find(ring_.get_span().end - 1);
      last != nullptr && ring_.get_span().end <= kEndOfSequences) {
    summary.published.end = std::max(summary.published.end, ring_.get_span().end);
    summary.last_slot = std::max(summary.last_slot, get_slot(*last));
  }
  return summary;
}

double Epoch::get_mean_wire_size() const {
  const auto packet_count = static_cast<double>(std::max<uint64_t>(ring_.get_packet_count(), 1));
  return static_cast<double>(ring_.get_payload_bytes()) / packet_count + kMediaOverheadBytes;
}

const MediaKey* Epoch::find_key(WallTime timestamp) const {
  const uint64_t generation = get_key_generation(timestamp);
  for (const KeyGeneration& key : info_.keys) {
    if (key.generation == generation) return &key.key;
  }
  return nullptr;
}

const Packet* Epoch::find_start(Instant slot) const {
  const Packet* last_before = ring_.find_last_before(get_timestamp(slot));
  return last_before != nullptr ? last_before : ring_.find(ring_.get_span().begin);
}

Instant Epoch::extend_to_cut(Instant slot) const {
  if (!info_.cut || slot > get_slot(info_.cut->takeover_time)) return slot;
  return std::min(slot, get_slot(info_.cut->successor_start) - kClockNoise);
}

bool Epoch::is_skippable(const KeyframeInterval& interval, Instant first_slot) const {
  const WallTime timestamp = get_timestamp(first_slot);
  return interval.begin < timestamp - kFirstOffsetError && timestamp < interval.end && interval.end <= info_.heartbeat;
}

std::optional<KeyframeInterval> Epoch::find_skippable_interval(Instant slot) const {
  // The request may have waited, so the peer's own first slot can be earlier than `slot`.
  const Packet* const first = ring_.find_last_before(get_timestamp(slot - 3 * kFirstOffsetError));
  if (first == nullptr) return std::nullopt;
  const Sequence begin = first->get_header().sequence;
  // A missing packet may be a keyframe.
  const Sequence end = std::min(ring_.find_missing(begin), begin + kMaxKeyframeSearchCount);
  KeyframeInterval interval{first->get_header().timestamp};
  for (Sequence sequence = begin; sequence < end; ++sequence) {
    const PacketHeader& header = ring_.find(sequence)->get_header();
    interval.end = std::min(header.timestamp, info_.heartbeat);
    if (!header.is_keyframe) continue;
    if (get_slot(header.timestamp) >= slot - kFirstOffsetError) break;
    interval.begin = header.timestamp;
  }
  return is_skippable(interval, slot) ? std::optional(interval) : std::nullopt;
}

void Epoch::skip_interval(const KeyframeInterval& interval, Instant first_slot) {
  if (is_skippable(interval, first_slot)) skip_end_ = interval.end;
}

Instant Epoch::find_first_missing_slot(Instant slot) const {
  slot = std::max(slot, get_slot(skip_end_) - kClockNoise);
  if (info_.cut) slot = std::max(slot, get_slot(info_.cut->successor_start) - kClockNoise);
  if (ring_.is_empty()) return info_.published_end > info_.first_sequence && get_last_slot() >= slot ? slot : kNever;
  const Sequence begin = ring_.get_span().begin;
  if (begin > info_.first_sequence && get_slot(*ring_.find(begin)) >= slot) return slot;
  // The bitmap is cheaper to search than the timestamps, and its first hole is usually the answer.
  Sequence missing = ring_.find_missing(begin);
  if (missing < ring_.get_span().end && get_slot(*ring_.find(missing - 1)) < slot)
    missing = ring_.find_missing(find_start(slot)->get_header().sequence);
  const bool is_tail = missing == ring_.get_span().end;
  if (is_tail && (missing >= info_.published_end || get_last_slot() < slot)) return kNever;
  return std::max(slot, get_slot(*ring_.find(missing - 1)) - kClockNoise);
}

bool Epoch::is_insertable(Instant now, const Packet& packet) const {
  const Duration time_left = get_slot(packet) - now;
  return packet.get_header().sequence < cut_end_ && time_left >= -kLateRepairTimeout &&
         time_left <= parameters_.delay + kMaxClockError && ring_.get_payload_bytes() <= max_payload_bytes_;
}

std::span<const Packet* const> Epoch::append_run(Instant now, std::span<const Packet* const> packets) {
  const Sequence end = ring_.get_span().end;
  size_t count = 0;
  while (count < packets.size() && packets[count]->get_header().sequence == end + count &&
         is_insertable(now, *packets[count]))
    ++count;
  const uint64_t previous_bytes = ring_.get_payload_bytes();
  if (count == 0 || end < sendable_end || !ring_.append_run(packets.first(count))) return {};
  measure_rate(packets.front()->get_header().timestamp, count, ring_.get_payload_bytes() - previous_bytes);
  return packets.first(count);
}

bool Epoch::insert(Instant now, const Packet& packet) {
  if (!is_insertable(now, packet)) return false;
  const Sequence sequence = packet.get_header().sequence;
  const SequenceRange span = ring_.get_span();
  // After a long pause only the last expired packet is left, and it must not stretch the ring over the pause.
  if (span.get_size() == 1 && sequence > span.end + PacketRing::kMaxSpan / 64) ring_.clear();
  // The ring expires from its start, which relies on timestamps that never decrease.
  const Packet* next = sequence < span.end ? ring_.find(ring_.find_held(sequence)) : nullptr;
  if (next != nullptr && packet.get_header().timestamp > next->get_header().timestamp) return false;
  if (!ring_.insert(packet)) return false;
  if (sequence < sendable_end) late_arrivals.push_back(sequence);
  if (sequence >= span.end) measure_rate(packet.get_header().timestamp, 1, packet.get_payload_size());
  return true;
}

void Epoch::measure_rate(WallTime timestamp, uint64_t packet_count, uint64_t payload_bytes) {
  const Duration elapsed = timestamp - rate_window_start_;
  if (elapsed >= kRateWindow) {
    if (rate_window_payload_bytes_ > 0) {
      const auto window_bytes = static_cast<double>(rate_window_payload_bytes_);
      const DataRate measured{window_bytes / to_seconds(elapsed) / kKeyframeRateAllowance};
      const double header_factor = get_header_factor();
      wire_rate_ =
          std::max({kMinWireRate, burst_rate_, parameters_.bitrate * std::min(header_factor, kMaxIdleHeaderFactor),
                    measured * header_factor});
    }
    rate_window_start_ = timestamp;
    rate_window_packets_ = 0;
    rate_window_payload_bytes_ = 0;
  }
  rate_window_packets_ += packet_count;
  rate_window_payload_bytes_ += payload_bytes;

  // Small packets are mostly headers. Paced by the payload's rate, the end of the window would reach the next hop late.
  if (2 * rate_window_packets_ * kMediaOverheadBytes <= rate_window_payload_bytes_) return;
  const DataRate measured{static_cast<double>(rate_window_payload_bytes_) /
                          to_seconds(std::max(kMinRateWindow, timestamp - rate_window_start_))};
  wire_rate_ = std::max(wire_rate_, std::min(measured, parameters_.bitrate) * get_header_factor());
}

// A burst reaches each hop only as fast as the hop before it paces, so arrivals understate it. The publisher's count
// does not.
void Epoch::measure_burst_rate() {
  burst_rate_ = {};
  // The first held packet may have expired long ago.
  const Packet* first = ring_.find(ring_.find_held(ring_.get_span().begin + 1));
  if (first == nullptr || first->get_header().sequence >= info_.published_end) return;
  const double bytes =
      std::min(static_cast<double>(info_.published_end - first->get_header().sequence) * get_mean_wire_size(),
               static_cast<double>(max_payload_bytes_));
  const Duration duration = std::max({parameters_.delay, kRateWindow, info_.heartbeat - first->get_header().timestamp});
  burst_rate_ = {bytes / to_seconds(duration) / kBurstRateAllowance};
  wire_rate_ = std::max(wire_rate_, burst_rate_);
}

double Epoch::get_header_factor() const {
  return 1 + static_cast<double>(rate_window_packets_ * kMediaOverheadBytes) /
                 static_cast<double>(std::max<uint64_t>(rate_window_payload_bytes_, 1));
}

void Epoch::truncate(const EpochCut& cut) {
  if (cut.end >= cut_end_ || cut.end < info_.first_sequence || cut.end > kEndOfSequences ||
      get_slot(cut.timestamp) > get_last_slot() + parameters_.delay + kMaxClockError) {
    return;
  }
  cut_end_ = info_.published_end = cut.end;
  info_.heartbeat = cut.timestamp;
  sendable_end = std::min(sendable_end, cut.end);
  std::erase_if(late_arrivals, [&](Sequence sequence) { return sequence >= cut.end; });
  ring_.remove_from(cut.end);
}

void Epoch::truncate_late(Instant now, const EpochCut& cut) {
  if (cut_end_ != kNoCut) return;
  EpochCut late_cut = cut;
  if (const Packet* start = find_start(now)) {
    const Sequence end = ring_.find_missing(std::max(start->get_header().sequence, cut.end));
    if (const Packet* last = ring_.find(end - 1); last != nullptr && end > cut.end) {
      late_cut.end = end;
      late_cut.timestamp = std::max(last->get_header().timestamp, std::min(info_.heartbeat, get_timestamp(now)));
    }
  }
  truncate(late_cut);
}

void Epoch::expire(Instant now) {
  const WallTime oldest_timestamp = get_timestamp(now);
  ring_.expire(oldest_timestamp);
  // The grace period covers downstream clocks that run slightly behind this one.
  const uint64_t oldest_generation = get_key_generation(oldest_timestamp - 200ms);
  while (info_.keys.size() > 1 && info_.keys.front().generation < oldest_generation)
    info_.keys.erase(info_.keys.begin());
}

}  // namespace feedrelay
