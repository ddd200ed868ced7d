#include "media/rtp/rtp_reorder_buffer.h"

#include <absl/hash/hash.h>
#include <absl/types/span.h>
#include <bitstream/ietf/rtp.h>

#include <algorithm>
#include <utility>

#include "media/common/source_selector.h"

namespace feedrelay {
namespace {

// RFC 5761, section 4: on a port that is shared with RTCP, these payload types are RTCP.
constexpr uint8_t kFirstRtcpType = 64;
constexpr uint8_t kLastRtcpType = 95;
// How long a packet that is out of sequence waits for a second one.
constexpr Duration kConfirmationTimeout = 500ms;
// How long duplicates and stragglers are recognized.
constexpr Duration kHistoryTime = 500ms;
// RtpMerger waits only 50 ms longer than the largest skew between its legs.
constexpr Duration kMaxStartTimeout = 30ms;

// An input that passes nothing on for kTakeoverTimeout is lost, so the wait must not extend a shorter pause beyond it.
Instant get_start_deadline(Instant previous_arrival_time, Instant arrival_time, Duration timeout) {
  const Instant deadline = arrival_time + std::min(timeout, kMaxStartTimeout);
  const Instant takeover_time = previous_arrival_time + kTakeoverTimeout;
  return arrival_time <= takeover_time ? std::min(deadline, takeover_time) : deadline;
}

size_t compute_fingerprint(const RtpPacket& packet) {
  return absl::HashOf(packet.source_id, packet.timestamp, absl::MakeConstSpan(packet.payload));
}

}  // namespace

bool is_rtcp_packet(Bytes datagram) {
  const uint8_t* data = datagram.data();
  return datagram.size() >= 2 && rtp_check_hdr(data) && rtp_get_type(data) >= kFirstRtcpType &&
         rtp_get_type(data) <= kLastRtcpType;
}

std::optional<RtpPacket> RtpPacket::parse(Bytes datagram) {
  const uint8_t* data = datagram.data();
  if (datagram.size() < RTP_HEADER_SIZE || !rtp_check_hdr(data) || is_rtcp_packet(datagram)) return std::nullopt;
  size_t header_size = RTP_HEADER_SIZE + 4 * size_t{rtp_get_cc(data)};
  if (rtp_check_extension(data)) {
    if (header_size + RTP_EXTENSION_SIZE > datagram.size()) return std::nullopt;
    header_size += RTP_EXTENSION_SIZE + 4 * size_t{rtpx_get_length(data + header_size)};
  }
  const size_t padding_size = rtp_check_padding(data) ? datagram.back() : 0;
  if (header_size + padding_size > datagram.size()) return std::nullopt;
  return RtpPacket{rtp_get_int_ssrc(data), rtp_get_seqnum(data),
                   datagram.subspan(header_size, datagram.size() - header_size - padding_size),
                   rtp_get_timestamp(data)};
}

RtpReorderBuffer::RtpReorderBuffer(Duration timeout) : timeout_(timeout), history_(size_t{UINT16_MAX} + 1) {}

void RtpReorderBuffer::add_packet(Instant arrival_time, const RtpPacket& packet, InputPackets& output) {
  expire_holes(arrival_time, output);
  Entry entry{packet.sequence,
              compute_fingerprint(packet),
              {arrival_time, Buffer(packet.payload.begin(), packet.payload.end())}};
  entry.packet.rtp = {packet.source_id, packet.sequence, packet.timestamp};
  if (packet.source_id != source_id_) {
    expire_holes(kNever, output);
    source_id_ = packet.source_id;
    next_sequence_ = packet.sequence;
    if (timeout_ > 0s) start_deadline_ = get_start_deadline(release_time_, arrival_time, timeout_);
  } else if (start_deadline_) {
    if (get_distance(entry.sequence) >= -kMaxRtpMisorder)
      next_sequence_ += std::min<int64_t>(get_distance(entry.sequence), 0);
  } else if (const HistoryEntry* const previous = find_recent_history(entry)) {
    if (previous->fingerprint == entry.fingerprint) return;
    entry.is_straggler = !previous->fingerprint;
  }
  const int64_t distance = get_distance(entry.sequence);
  // A sender that has restarted a little lower soon reaches the expected number.
  const bool continues_next_run =
      !next_run_.empty() && static_cast<uint16_t>(next_run_.back().sequence + 1) == entry.sequence;
  if (distance < 0 || distance > kMaxRtpDropout || continues_next_run) return add_to_next_run(std::move(entry));
  discard_next_run();
  add_to_current_run(std::move(entry), output);
}

void RtpReorderBuffer::expire_holes(Instant now, InputPackets& output) {
  if (start_deadline_ > now) return;
  start_deadline_.reset();
  while (true) {
    while (!waiting_packets_.empty() &&
           (waiting_packets_.begin()->first == next_sequence_ || get_hole_deadline() <= now))
      release_first_packet(output);
    if (next_run_.empty() || get_run_deadline(next_run_.front(), next_run_.size()) > now) return;
    // A lone straggler before a pause is no stream.
    next_run_.size() == 1 && next_run_.front().is_straggler ? discard_next_run() : start_next_run(output);
  }
}

void RtpReorderBuffer::add_parity(Instant arrival_time, const RtpPacket& packet) {
  parities_.resize(history_.size());
  parities_[packet.sequence] = {arrival_time, packet.source_id};
  const HistoryEntry& media = history_[packet.sequence];
  if (packet.source_id == source_id_ && media.fingerprint && media.time + kHistoryTime > arrival_time)
    independent_source_id_ = source_id_;
}

bool RtpReorderBuffer::has_parity(uint16_t sequence, Instant earliest_time) const {
  return parities_[sequence].source_id == source_id_ && parities_[sequence].arrival_time > earliest_time;
}

// Of the hole before the media packet `end`.
std::vector<uint16_t> RtpReorderBuffer::list_parity_sequences(int64_t end, Instant arrival_time) {
  std::vector<uint16_t> sequences;
  if (parities_.empty()) return sequences;
  if (has_parity(static_cast<uint16_t>(end), arrival_time - kHistoryTime)) independent_source_id_ = source_id_;
  for (int64_t sequence = next_sequence_; sequence < end && independent_source_id_ != source_id_; ++sequence) {
    if (has_parity(static_cast<uint16_t>(sequence), release_time_ - kHistoryTime))
      sequences.push_back(static_cast<uint16_t>(sequence));
  }
  return sequences;
}

Instant RtpReorderBuffer::get_deadline() const {
  if (start_deadline_) return *start_deadline_;
  return std::min(get_hole_deadline(),
                  next_run_.empty() ? kNever : get_run_deadline(next_run_.front(), next_run_.size()));
}

Duration RtpReorderBuffer::get_max_wait() const {
  return get_deadline() == kNever ? timeout_ : std::max(timeout_, kConfirmationTimeout);
}

uint64_t RtpReorderBuffer::take_stray_count() { return std::exchange(stray_count_, 0); }

int64_t RtpReorderBuffer::get_distance(uint16_t sequence) const {
  return static_cast<int16_t>(sequence - static_cast<uint16_t>(next_sequence_));
}

// Null unless the entry's sequence number was recently released or skipped.
const RtpReorderBuffer::HistoryEntry* RtpReorderBuffer::find_recent_history(const Entry& entry) const {
  const HistoryEntry& previous = history_[entry.sequence];
  const bool is_recent = get_distance(entry.sequence) < 0 && previous.time + kHistoryTime > entry.packet.arrival_time;
  return is_recent ? &previous : nullptr;
}

void RtpReorderBuffer::add_to_current_run(Entry entry, InputPackets& output) {
  const int64_t sequence = next_sequence_ + get_distance(entry.sequence);
  // A packet that is further ahead of its predecessors than reordering explains has a wrong number.
  for (auto other = waiting_packets_.upper_bound(sequence + 1); other != waiting_packets_.end();) {
    const bool is_stray = other->second.packet.arrival_time + timeout_ < entry.packet.arrival_time;
    stray_count_ += is_stray ? 1 : 0;
    other = is_stray ? waiting_packets_.erase(other) : std::next(other);
  }
  waiting_packets_.insert(std::pair<int64_t, Entry>(sequence, std::move(entry)));
  if (start_deadline_) return;
  while (!waiting_packets_.empty() && waiting_packets_.begin()->first == next_sequence_) release_first_packet(output);
}

void RtpReorderBuffer::add_to_next_run(Entry entry) {
  if (!next_run_.empty()) {
    const auto step = static_cast<int16_t>(entry.sequence - next_run_.back().sequence);
    if (step == 0) return;
    if (std::abs(step) > kMaxRtpMisorder) discard_next_run();
  }
  next_run_.push_back(std::move(entry));
}

void RtpReorderBuffer::start_next_run(InputPackets& output) {
  while (!waiting_packets_.empty()) release_first_packet(output);
  next_sequence_ = next_run_.front().sequence;
  for (const Entry& entry : next_run_) next_sequence_ += std::min<int64_t>(get_distance(entry.sequence), 0);
  for (Entry& entry : std::exchange(next_run_, {})) {
    if (get_distance(entry.sequence) >= 0) add_to_current_run(std::move(entry), output);
  }
}

void RtpReorderBuffer::discard_next_run() {
  stray_count_ += static_cast<uint64_t>(std::ranges::count(next_run_, false, &Entry::is_straggler));
  next_run_.clear();
}

Instant RtpReorderBuffer::get_run_deadline(const Entry& first, size_t packet_count) const {
  const bool is_confirmed = packet_count > 1 && !first.is_straggler;
  return first.packet.arrival_time + (is_confirmed ? timeout_ : std::max(timeout_, kConfirmationTimeout));
}

Instant RtpReorderBuffer::get_hole_deadline() const {
  return waiting_packets_.empty() ? kNever
                                  : get_run_deadline(waiting_packets_.begin()->second, waiting_packets_.size());
}

void RtpReorderBuffer::release_first_packet(InputPackets& output) {
  auto node = waiting_packets_.extract(waiting_packets_.begin());
  InputPacket& packet = node.mapped().packet;
  packet.parity_sequences = list_parity_sequences(node.key(), packet.arrival_time);
  release_time_ = packet.arrival_time = std::max(release_time_, packet.arrival_time);
  packet.lost_count = std::max(static_cast<uint32_t>(node.key() - next_sequence_),
                               outage_estimator_.add_packet(release_time_, packet.rtp.value_or(RtpHeader{})));
  packet.lost_count -= static_cast<uint32_t>(packet.parity_sequences.size());
  lost_count_ += packet.lost_count;
  for (; next_sequence_ < node.key(); ++next_sequence_)
    history_[static_cast<uint16_t>(next_sequence_)] = {release_time_};
  history_[static_cast<uint16_t>(next_sequence_++)] = {release_time_, node.mapped().fingerprint};
  output.push_back(std::move(packet));
}

}  // namespace feedrelay
