#include "transport/bulk/bulk_path.h"

#include <algorithm>

namespace feedrelay {
namespace {

constexpr size_t kBatchFrames = 44;  // One UDP GSO batch.
constexpr size_t kPacketOverheadBytes = kControlOverheadBytes + 28;
constexpr double kFullPacketBytes = kMaxMessageBytes + kPacketOverheadBytes;
constexpr double kMaxBurstBytes = 512 << 10;
// Each batch costs both ends and every relay of datagrams a wake-up, and adds this much queue to a full path.
constexpr Duration kPacingInterval = 4ms;
// Hundreds of slow channels that send single packets can saturate a relay of datagrams, and then all stay slow.
constexpr double kMinBatchBytes = 8 * kFullPacketBytes;
constexpr Duration kMaxPacingInterval = 100ms;
constexpr Duration kReorderTime = 15ms;
constexpr Duration kMinTimeout = 100ms;
constexpr Duration kMaxRoundTrip = 30s;
constexpr double kLossGain = 1.0 / 32;

constexpr Duration kIdleProbeInterval = 4s;
constexpr Duration kDownProbeInterval = 500ms;
constexpr Duration kUrgentProbeInterval = 150ms;

constexpr Duration kMaxAckDelay = 2ms;
// A short message is usually answered soon, and its acknowledgement then goes with the answer. Below kMinTimeout.
constexpr Duration kMaxControlAckDelay = 60ms;
constexpr size_t kFramesPerAck = 64;
// Each packet is reported this often, which outlasts a typical burst of lost acknowledgements.
constexpr size_t kAckRepeatCount = 16;
constexpr size_t kMaxAckRanges = 64;

uint32_t to_wire_time(Instant time) { return static_cast<uint32_t>(time.time_since_epoch() / 1us); }

}  // namespace

void BulkPathSender::process_ack(Instant now, const BulkAck& ack) {
  const Duration round_trip = (to_wire_time(now) - ack.echoed_send_time) * 1us;
  if (round_trip > kMaxRoundTrip) return;
  rate_.add_round_trip_sample(now, round_trip + 1us);
  is_up_ = true;
  for (const SequenceRange& range : ack.packet_numbers.get_ranges()) {
    const SequenceRange numbers = intersect_ranges(range, {first_number_, first_number_ + sent_.size()});
    for (uint64_t number = numbers.begin; number < numbers.end; ++number) {
      SentPacket& packet = sent_[number - first_number_];
      if (packet.size == 0) continue;
      if (packet.fragment.message != nullptr) messages_.add_ack(packet.fragment);
      rate_.add_acked_bytes(packet.size);
      in_flight_bytes_ -= std::exchange(packet.size, 0);
      loss_fraction_ -= kLossGain * loss_fraction_;
      acked_end_ = std::max(acked_end_, number + 1);
    }
  }
  rate_.update(now);
}

Instant BulkPathSender::get_loss_time() const {
  if (sent_.empty()) return kNever;
  if (sent_.front().size == 0) return kLongAgo;
  const Duration round_trip = get_round_trip();
  return sent_.front().send_time + round_trip + (first_number_ < acked_end_ ? kReorderTime : round_trip + kMinTimeout);
}

void BulkPathSender::detect_losses(Instant now) {
  while (get_loss_time() <= now) {
    const bool is_timeout = sent_.front().size > 0 && first_number_ >= acked_end_;
    // A single lost packet also ends in a timeout, if nothing follows it. A probe is then answered within a round trip.
    if (is_timeout && std::exchange(is_up_, false)) rate_.note_timeout();
    drop_first_packet();
  }
}

void BulkPathSender::drop_first_packet() {
  const SentPacket packet = sent_.front();
  sent_.pop_front();
  ++first_number_;
  if (packet.size == 0) return;
  in_flight_bytes_ -= packet.size;
  loss_fraction_ += kLossGain * (1 - loss_fraction_);
  if (packet.fragment.message != nullptr) messages_.add_loss(packet.fragment);
  if (is_up_) rate_.add_lost_packet();
}

double BulkPathSender::get_cost() const {
  return to_seconds(get_round_trip() + kReorderTime) * (1 + 4 * loss_fraction_);
}

Bytes BulkPathSender::encode_packet(Instant now, OutgoingMessages::Fragment fragment, uint8_t* output) {
  BulkFrame frame = fragment.message != nullptr ? fragment.make_frame() : BulkFrame{};
  frame.packet_number = first_number_ + sent_.size();
  frame.send_time = to_wire_time(now);
  const Bytes bytes = frame.encode(output);
  sent_.push_back({fragment, now, static_cast<uint32_t>(bytes.size() + kPacketOverheadBytes)});
  in_flight_bytes_ += sent_.back().size;
  send_time_ = now;
  return bytes;
}

template <class Condition>
void BulkPathSender::send_batch(Instant now, Connection& connection, size_t path_index, Condition can_send) {
  std::array<std::array<uint8_t, kMaxMessageBytes>, kBatchFrames> buffers;
  std::array<Bytes, kBatchFrames> frames;
  size_t count = 0;
  for (; count < kBatchFrames && can_send(); ++count) {
    const bool is_paced = !messages_.has_unpaced_fragment();
    frames[count] = encode_packet(now, messages_.take_fragment(), buffers[count].data());
    if (is_paced) tokens_.consume(sent_.back().size);
  }
  connection.send_messages(path_index, {frames.data(), count});
}

Instant BulkPathSender::send_fragments(Instant now, Connection& connection, size_t path_index) {
  const auto has_unpaced_fragment = [&] { return messages_.has_unpaced_fragment(); };
  while (has_unpaced_fragment()) send_batch(now, connection, path_index, has_unpaced_fragment);
  if (!messages_.has_fragment()) return kNever;

  rate_.note_backlog(now);
  const bool is_limited = messages_.get_next_priority() >= limit_.priority && limit_.rate < rate_.get_rate();
  const DataRate rate = is_limited ? limit_.rate : rate_.get_rate();
  const double interval_bytes =
      std::max(rate.get_bytes(kPacingInterval), std::min(kMinBatchBytes, rate.get_bytes(kMaxPacingInterval)));
  tokens_.refill(now, rate, std::clamp(2 * interval_bytes, 2 * kFullPacketBytes, kMaxBurstBytes));
  const double window_bytes = rate_.get_window_bytes();
  const double batch_bytes =
      std::min({interval_bytes, kBatchFrames * kFullPacketBytes, static_cast<double>(messages_.get_retained_bytes())});
  const auto can_send = [&] { return messages_.has_fragment() && in_flight_bytes_ < window_bytes; };
  while (can_send() && tokens_.get_balance() >= batch_bytes) {
    send_batch(now, connection, path_index, [&] { return can_send() && tokens_.get_balance() >= 0; });
  }
  if (!can_send()) return kNever;
  if (!is_limited) rate_.note_rate_limit(now);
  return tokens_.get_ready_time(batch_bytes);
}

Instant BulkPathSender::send_frames(Instant now, Connection& connection, size_t path_index, bool needs_answer) {
  const Instant ready_time = is_up_ && messages_.has_fragment() ? send_fragments(now, connection, path_index) : kNever;
  Duration probe_interval = is_up_ ? kIdleProbeInterval : kDownProbeInterval;
  if (needs_answer && (!is_up_ || sent_.empty())) probe_interval = kUrgentProbeInterval;
  if (now >= send_time_ + probe_interval) {
    std::array<uint8_t, kMaxMessageBytes> buffer;
    connection.send_message(path_index, encode_packet(now, {}, buffer.data()));
  }
  return std::min({ready_time, get_loss_time(), send_time_ + probe_interval});
}

void BulkPathReceiver::add_frame(Instant now, const BulkFrame& frame) {
  RangeSet& numbers = ack_.packet_numbers;
  numbers.add(SequenceRange{frame.packet_number, frame.packet_number + 1});
  if (numbers.get_ranges().size() > kMaxAckRanges) numbers.remove(numbers.get_ranges().front());
  ack_.echoed_send_time = frame.send_time;
  arrival_time_ = now;
  const bool is_control = !frame.fragment.empty() && frame.message_size < BulkFrame::kFragmentBytes;
  const Duration delay = is_control ? kMaxControlAckDelay : kMaxAckDelay;
  ack_time_ = std::min(ack_time_, ++unacked_count_ >= kFramesPerAck ? now : now + delay);
}

Instant BulkPathReceiver::send_ack(Instant now, Connection& connection, size_t path_index, bool is_path_busy) {
  if (ack_time_ == kNever || (now < ack_time_ && !is_path_busy)) return ack_time_;
  // The time that the acknowledgement was held is no part of the round trip.
  ack_.echoed_send_time += to_wire_time(now) - to_wire_time(arrival_time_);
  connection.send_message(path_index, encode_message(ack_));
  unacked_count_ = 0;
  ack_time_ = kNever;
  recent_ack_ends_.push_back(ack_.packet_numbers.get_bounds().end);
  if (recent_ack_ends_.size() >= kAckRepeatCount) {
    ack_.packet_numbers.remove(SequenceRange{0, recent_ack_ends_.front()});
    recent_ack_ends_.pop_front();
  }
  return kNever;
}

}  // namespace feedrelay
