#include "media/switching/rtp_merger.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <set>

#include "media/rtp/rtp_reorder_buffer.h"

namespace feedrelay {
namespace {

// ST 2022-7's class C allows 450 ms between the legs. The rest is for a leg's own reordering.
constexpr Duration kMaxMergeTimeout = 500ms;
// If a stream is under way at the start, both legs show within a frame.
constexpr Duration kStartTimeout = 50ms;
// How long repeated packets are recognized. A leg that was silent for this long may return with another delay.
constexpr Duration kHistoryTime = 2s;
// A shorter wait is the jitter between the legs, and ends before the spool would have written the packet.
constexpr Duration kMinListedWait = 5ms;
constexpr int kOffsetSmoothing = 16;

}  // namespace

Duration get_merge_timeout(Duration delay) { return std::min(kMaxMergeTimeout, delay / 2); }

void RtpMerger::add_packet(Instant now, size_t input_index, InputPacket packet) {
  Leg& leg = legs_[input_index];
  Leg& other = legs_[1 - input_index];
  if (leg.arrival_time + kHistoryTime < other.arrival_time && other.offset) {
    reference_index_ = 1 - input_index;
    leg.offset.reset();
  }
  leg.arrival_time = packet.arrival_time;
  leg.read_time = now;
  const size_t fingerprint = absl::HashOf(packet.rtp->source_id, packet.rtp->timestamp, packet.payload);
  leg.entries.push_back({now, fingerprint, std::move(packet)});
  ++leg.unlisted_count;
}

// While both legs have entries, the next one only waits for its time, so the longer queue has all that waits.
std::vector<UndecidedPacket> RtpMerger::list_undecided_packets(Instant now) {
  std::vector<UndecidedPacket> packets;
  Leg& leg = legs_[legs_[1].entries.size() > legs_[0].entries.size() ? 1 : 0];
  if (!next_ || leg.entries.empty() || now < leg.entries.front().read_time + kMinListedWait) return packets;
  const size_t count = std::min(leg.entries.size(), std::exchange(leg.unlisted_count, 0));
  for (size_t index = leg.entries.size() - count; index < leg.entries.size(); ++index) {
    const Entry& entry = leg.entries[index];
    const Instant time = entry.packet.arrival_time - leg.offset.value_or(0s);
    if (entry.packet.rtp->source_id == next_->source_id)
      packets.push_back({&entry.packet, std::max(time, output_time_)});
  }
  return packets;
}

Instant RtpMerger::take_packets(Instant now, Duration delay, bool is_ending, InputPackets& output) {
  const Duration timeout = is_ending ? 0s : get_merge_timeout(delay);
  const Instant merge_deadline = merge_packets(now, timeout, delay / 2);
  // The marker's time is that of the merged stream: it has yet to see the packets that wait, or are on the later leg.
  const Instant stream_time = std::max(output_time_, now - timeout);
  const Instant marker_deadline = marker_.take_packets(stream_time, is_ending ? 0s : get_hold_limit(delay), output);
  return marker_deadline == kNever ? merge_deadline : std::min(merge_deadline, marker_deadline + timeout);
}

std::optional<Duration> RtpMerger::get_skew() const {
  const bool are_both_live = std::chrono::abs(legs_[1].arrival_time - legs_[0].arrival_time) < kHistoryTime;
  if (!legs_[0].offset || !legs_[1].offset || !are_both_live) return std::nullopt;
  return *legs_[1].offset - *legs_[0].offset;
}

// A `timeout` of zero releases everything. Returns the deadline of the next call.
Instant RtpMerger::merge_packets(Instant now, Duration timeout, Duration max_lag) {
  if (!next_) {
    if (const Instant deadline = start_stream(now, timeout); !next_) return deadline;
  }
  while (true) {
    std::optional<size_t> best_index;
    for (const size_t index : {reference_index_, 1 - reference_index_}) {
      discard_repeated_packets(index);
      if (legs_[index].entries.empty()) continue;
      if (!best_index || get_distance(legs_[index]) < get_distance(legs_[*best_index])) best_index = index;
    }
    if (!best_index) return kNever;
    const Leg& leg = legs_[*best_index];
    // Each leg is in order, so a hole that both have passed is final.
    const bool is_next =
        (get_distance(leg) == count_parity(leg) && leg.offset) || !legs_[1 - *best_index].entries.empty();
    const Instant deadline = is_next ? leg.get_first_time() : get_hole_deadline(*best_index, timeout, max_lag);
    if (deadline > now && timeout > 0s) return deadline;
    release_first_packet(now, *best_index);
  }
}

// The reference is the leg that is ahead. Returns the deadline of the next call, unless it sets next_.
Instant RtpMerger::start_stream(Instant now, Duration timeout) {
  const auto get_start_time = [](const Leg& leg) { return leg.entries.empty() ? kNever : leg.get_first_time(); };
  reference_index_ = get_start_time(legs_[1]) < get_start_time(legs_[0]) ? 1 : 0;
  if (legs_[reference_index_].entries.empty()) return kNever;
  const Instant deadline = legs_[reference_index_].entries.front().read_time + std::min(kStartTimeout, timeout);
  if (now < deadline) return deadline;

  next_ = legs_[reference_index_].get_first_header();
  if (const Leg& other = legs_[1 - reference_index_]; !other.entries.empty()) {
    const RtpHeader& header = other.get_first_header();
    // A reorder buffer releases its first packets at once, so the entries can span more than kStartTimeout.
    const Leg& leg = legs_[reference_index_];
    const Instant end_time = std::max(leg.get_first_time() + kStartTimeout, other.get_first_time());
    uint16_t last_sequence = next_->sequence;
    for (const Entry& entry : leg.entries) {
      if (entry.packet.arrival_time <= end_time) last_sequence = entry.packet.rtp->sequence;
    }
    if (header.source_id == next_->source_id && static_cast<int16_t>(header.sequence - last_sequence) > 0) {
      reference_index_ = 1 - reference_index_;
      next_ = header;
    }
  }
  legs_[reference_index_].offset = 0s;
  for (uint16_t distance = 1; distance < INT16_MAX; ++distance)
    history_[static_cast<uint16_t>(next_->sequence - distance)] = {legs_[reference_index_].get_first_time(),
                                                                   std::nullopt, reference_index_};
  return now;
}

// Drops duplicates, stragglers whose hole was skipped, and what has not fitted the output for longer than any skew.
void RtpMerger::discard_repeated_packets(size_t leg_index) {
  Leg& leg = legs_[leg_index];
  for (; !leg.entries.empty(); leg.entries.pop_front()) {
    const Entry& entry = leg.entries.front();
    const RtpHeader& header = leg.get_first_header();
    const HistoryEntry& original = history_[header.sequence];
    const bool is_recent = original.arrival_time + kHistoryTime > entry.packet.arrival_time;
    // On the leg that skipped them, earlier numbers are a restart of the sender.
    const bool is_straggler = !original.fingerprint && header.source_id == next_->source_id &&
                              static_cast<int16_t>(header.sequence - next_->sequence) < 0 &&
                              leg_index != original.leg_index;
    if (is_recent && original.fingerprint == entry.fingerprint) {
      measure_offset(leg_index, entry, original);
    } else if (is_late_copy(leg)) {
      stray_count_ += original.fingerprint.value_or(entry.fingerprint) != entry.fingerprint ? 1 : 0;
    } else if (leg.get_first_time() + 2 * kMaxMergeTimeout < output_time_) {
      ++stray_count_;
      leg.last_header.reset();
      continue;
    } else if (!is_recent || !is_straggler) {
      return;
    }
    leg.last_header = header;
  }
}

// A restart of the sender breaks the numbers of each leg. So a packet that continues its leg, and that the output has
// passed, is a copy, whatever its age and its payload.
bool RtpMerger::is_late_copy(const Leg& leg) const {
  const RtpHeader& header = leg.get_first_header();
  if (!leg.last_header || leg.last_header->source_id != header.source_id || header.source_id != next_->source_id)
    return false;
  const auto step = static_cast<uint16_t>(header.sequence - leg.last_header->sequence);
  return step > 0 && step <= kMaxRtpDropout && static_cast<int16_t>(header.sequence - next_->sequence) < 0;
}

void RtpMerger::measure_offset(size_t leg_index, const Entry& entry, const HistoryEntry& original) {
  if (original.leg_index == leg_index) return;
  const Duration lag = entry.packet.arrival_time - original.arrival_time;
  const Duration sample = *legs_[reference_index_].offset + (leg_index == reference_index_ ? -lag : lag);
  std::optional<Duration>& offset = legs_[1 - reference_index_].offset;
  offset = offset ? *offset + (sample - *offset) / kOffsetSmoothing : sample;
}

uint32_t RtpMerger::get_distance(const Leg& leg) const {
  const RtpHeader& header = leg.get_first_header();
  return static_cast<uint16_t>(header.sequence - next_->sequence) +
         (header.source_id == next_->source_id ? 0 : 1 << 16);
}

uint32_t RtpMerger::count_parity(const Leg& leg) const {
  const uint32_t distance = get_distance(leg);
  if (distance == 0 || distance > kMaxRtpDropout) return 0;
  std::set<uint16_t> sequences;
  for (const Leg& source : legs_) {
    if (source.entries.empty() || source.get_first_header().source_id != next_->source_id) continue;
    for (const uint16_t sequence : source.entries.front().packet.parity_sequences) {
      if (static_cast<uint16_t>(sequence - next_->sequence) < distance) sequences.insert(sequence);
    }
  }
  return static_cast<uint32_t>(sequences.size());
}

// The skew is between the legs, so `timeout` runs from when this leg delivered, which can be after the output's time
// for the packet. The output lags by `max_lag` at most. A leg that carries another stream never times out while the
// output advances.
Instant RtpMerger::get_hole_deadline(size_t leg_index, Duration timeout, Duration max_lag) const {
  const Leg& leg = legs_[leg_index];
  const Leg& other = legs_[1 - leg_index];
  const Instant hole_time = std::max(leg.get_first_time(), output_time_);
  const Instant deadline = std::min(std::max(hole_time, leg.entries.front().read_time) + timeout, hole_time + max_lag);
  const Instant read_time =
      std::max({leg.entries.front().read_time, other.arrival_time < deadline ? other.read_time : kLongAgo,
                stall_start_time_ < deadline ? stall_end_time_ : kLongAgo});
  return std::max(deadline, read_time + kInputReadTimeout);
}

void RtpMerger::release_first_packet(Instant now, size_t leg_index) {
  Leg& leg = legs_[leg_index];
  const Leg& other = legs_[1 - leg_index];
  if (!leg.offset && other.entries.empty()) {
    // The reference has failed before the legs were compared.
    legs_[reference_index_].offset.reset();
    reference_index_ = leg_index;
    leg.offset = 0s;
  }
  const uint32_t distance = get_distance(leg);
  const uint32_t parity_count = count_parity(leg);
  // The packet precedes the one that waits on the other leg, whatever the jitter of its own.
  const bool has_successor = !other.entries.empty() && other.offset && get_distance(other) - distance <= kMaxRtpDropout;
  const Instant time = std::min({leg.get_first_time(), has_successor ? other.get_first_time() : kNever, now});
  Entry entry = std::move(leg.entries.front());
  leg.entries.pop_front();
  leg.last_header = entry.packet.rtp;

  // A longer step is a restart of the sender, or an outage of both legs.
  entry.packet.lost_count = distance <= kMaxRtpDropout ? distance : 0;
  const HistoryEntry skipped{entry.packet.arrival_time, std::nullopt, leg_index};
  for (uint32_t index = 0; index < entry.packet.lost_count; ++index) history_[next_->sequence++] = skipped;
  next_ = entry.packet.rtp;
  history_[next_->sequence++] = {entry.packet.arrival_time, entry.fingerprint, leg_index};
  output_time_ = entry.packet.arrival_time = std::max(output_time_, time);
  entry.packet.lost_count =
      std::max(entry.packet.lost_count, outage_estimator_.add_packet(output_time_, *entry.packet.rtp)) - parity_count;
  marker_.add_packet(std::move(entry.packet));
}

}  // namespace feedrelay
