#include "transport/srt/srt_sender.h"

#include <algorithm>

namespace feedrelay {
namespace {

constexpr Duration kKeepaliveInterval = 1s;
// An answer only gives the receiver a sample of the round trip, and costs as much as a dozen packets in a batch.
constexpr Duration kAckAnswerInterval = 35ms;
// libsrt corrects its clock after each 1,000 answers. The first correction undoes a delay of the handshake, so every
// acknowledgement is answered until then, with a tenth more for loss.
constexpr uint32_t kInitialAckCount = 1100;
constexpr Duration kMaxRoundTrip = 2s;
// One GSO batch of full packets.
constexpr size_t kBurstSize = 48;
constexpr size_t kMaxPacketsPerPoll = 16 * kBurstSize;
// The work that a receiver's feedback may cause, in packets examined. A loss report of 2,000 packets every 20 ms fits.
constexpr DataRate kFeedbackWorkRate{200'000};
constexpr double kFeedbackPacketWork = 50;
constexpr int kMaxDropRequestsPerReport = 4;
constexpr int kShutdownCount = 3;

// libsrt notices a wrap only from one packet in the 30 s before it, and one between 30 and 60 s after it.
constexpr Duration kTimestampPeriod = std::chrono::microseconds(int64_t{1} << 32);
constexpr Duration kWrapWindow = 30s;
// From this version on, a keepalive counts as such a packet.
constexpr uint32_t kKeepaliveWrapVersion = 0x010501;

// In the second word of a data packet.
constexpr uint32_t kWholeMessage = 3U << 30;
constexpr uint32_t kEvenKey = 1 << 27;
constexpr uint32_t kRetransmitted = 1 << 26;
constexpr int64_t kMaxMessageNumber = (1 << 26) - 1;

Duration find_wrap_window(Duration stream_time) {
  const Duration wrap = (stream_time + kTimestampPeriod / 2) / kTimestampPeriod * kTimestampPeriod;
  if (wrap > 0s && stream_time < wrap + kWrapWindow)
    return stream_time < wrap - kWrapWindow ? wrap - kWrapWindow : wrap + kWrapWindow;
  return wrap + kTimestampPeriod - kWrapWindow;
}

}  // namespace

size_t get_srt_payload_capacity(uint32_t mss_bytes, const SocketAddress& peer) {
  return std::min(mss_bytes, kSrtMaxMssBytes) - kSrtHeaderBytes - (peer.is_ipv4() ? 28 : 48);
}

Duration get_srt_send_interval(Duration latency) {
  return std::chrono::milliseconds(std::bit_floor(static_cast<uint64_t>(std::clamp<int64_t>(latency / 16ms, 1, 16))));
}

std::string_view describe_close_reason(SrtCloseReason reason) {
  switch (reason) {
    case SrtCloseReason::kClosedLocally:
      return "this end has closed the connection";
    case SrtCloseReason::kClosedByPeer:
      return "the receiver has closed the connection";
    case SrtCloseReason::kIdleTimeout:
      return "the receiver has been silent for 5 s";
    case SrtCloseReason::kKeyUnconfirmed:
      return "the receiver does not confirm a new stream key";
    case SrtCloseReason::kAcknowledgementTimeout:
      return "the receiver has tlpktdrop=0, and has not acknowledged a packet that was due 10 s ago";
    case SrtCloseReason::kTimestampWrap:
      return "the stream was silent while SRT's timestamps wrapped, so the receiver has to reconnect";
  }
  return "";
}

SrtSender::SrtSender(Instant now, SrtConnectionTerms terms, Network& network)
    : terms_(std::move(terms)),
      network_(network),
      send_interval_(get_srt_send_interval(terms_.latency)),
      buffer_(get_srt_payload_capacity(terms_.mss_bytes, terms_.route.remote), terms_.flow_window, terms_.peer),
      last_send_time_(now),
      last_receive_time_(now),
      wrap_window_start_(find_wrap_window(get_stream_time(now))) {
  if (terms_.keys) keys_.emplace(*terms_.keys, terms_.key_refresh_packet_count);
  if (terms_.round_trip) record_round_trip(*terms_.round_trip);
}

void SrtSender::add_payload(Instant now, Instant due_time, SrtPayload payload,
                            std::optional<SrtGroupPosition> position) {
  if (close_reason_) return;
  int64_t index = SrtSendBuffer::kNoIndex;
  if (position) {
    index = get_index(position->sequence, last_assigned_index_.value_or(0));
    // The receiver has had another payload under that number.
    if (last_assigned_index_ && index <= *last_assigned_index_) return;
    last_assigned_index_ = index;
    // The receiver's correction of clock drift then keeps its output at the due times.
    terms_.time_origin += get_stream_time(due_time) - position->stream_time;
  }
  const Instant send_time = due_time - terms_.latency - buffer_.timing.one_way_delay - send_interval_;
  buffer_.add_payload(std::move(payload), std::max(now, send_time), due_time, index,
                      position ? std::optional(position->stream_time) : std::nullopt);
  if (send_time_ == kNever) send_time_ = get_next_tick(now);
}

void SrtSender::receive(Instant now, Duration wait, const SrtPacket& packet) {
  feedback_budget_.refill(now, kFeedbackWorkRate, kFeedbackWorkRate.get_bytes(250ms));
  if (close_reason_ || feedback_budget_.get_balance() <= 0) return;
  feedback_budget_.consume(kFeedbackPacketWork);
  last_receive_time_ = std::max(last_receive_time_, now - wait);
  if (packet.has_type(SrtControl::kAck) && packet.count_words() > 0) {
    receive_ack(now, wait, packet);
  } else if (packet.has_type(SrtControl::kLossReport)) {
    receive_loss_report(now, wait, packet);
  } else if (packet.has_type(SrtControl::kKeyResponse) && keys_) {
    if (const std::optional<Duration> sample = keys_->confirm_announcement(now - wait, packet.body))
      record_round_trip(*sample);
  } else if (packet.has_type(SrtControl::kKeyRequest) && keys_ && is_supported_key_material(packet.body)) {
    // The peer's key is for data that this end discards, so the confirmation needs no unwrapping.
    send_control(now, SrtControl::kKeyResponse, 0, packet.body);
  } else if (packet.has_type(SrtControl::kShutdown)) {
    close(now, SrtCloseReason::kClosedByPeer);
  }
}

void SrtSender::poll(Instant now) {
  if (close_reason_) return;
  if (std::min(now, network_.get_input_time()) - last_receive_time_ >= kSrtIdleTimeout)
    return close(now, SrtCloseReason::kIdleTimeout);
  if (keys_ && keys_->has_failed()) return close(now, SrtCloseReason::kKeyUnconfirmed);
  if (buffer_.has_acknowledgement_timed_out(std::min(now, network_.get_input_time())))
    return close(now, SrtCloseReason::kAcknowledgementTimeout);
  if (now >= send_time_) send_packets(now);
  if (has_missed_wrap(now)) return close(now, SrtCloseReason::kTimestampWrap);
  for (const Buffer& announcement : keys_ ? keys_->take_announcements(now) : std::vector<Buffer>())
    send_control(now, SrtControl::kKeyRequest, 0, announcement);
  if (now < review_time_) return;
  review_time_ = get_next_tick(now + kKeepaliveInterval / 2);
  if (now - last_send_time_ < kKeepaliveInterval / 2) return;
  send_control(now, SrtControl::kKeepalive);
  if (terms_.peer.version >= kKeepaliveWrapVersion) record_timestamp(now - terms_.time_origin);
}

void SrtSender::close(Instant now, SrtCloseReason reason) {
  if (close_reason_) return;
  close_reason_ = reason;
  const bool is_peer_gone = reason == SrtCloseReason::kIdleTimeout || reason == SrtCloseReason::kClosedByPeer;
  output_end_time_ = is_peer_gone ? last_receive_time_ : now;
  buffer_.abandon_packets(output_end_time_);
  for (int copy = 0; copy < kShutdownCount && reason != SrtCloseReason::kClosedByPeer; ++copy)
    send_control(now, SrtControl::kShutdown);
}

Instant SrtSender::get_deadline() const {
  if (close_reason_) return kNever;
  return std::min({send_time_, review_time_, keys_ ? keys_->get_deadline() : kNever});
}

uint32_t SrtSender::get_sequence(int64_t index) const {
  return static_cast<uint32_t>(terms_.initial_sequence + index) & kSrtSequenceMask;
}

int64_t SrtSender::get_index(uint32_t sequence, int64_t nearby_index) const {
  return nearby_index + get_srt_distance(get_sequence(nearby_index), sequence);
}

// The receiver's time base is the arrival of the handshake, so it includes the one-way delay.
Duration SrtSender::get_stream_time(Instant due_time) const {
  return due_time - terms_.latency - buffer_.timing.one_way_delay - terms_.time_origin;
}

Instant SrtSender::get_next_tick(Instant now) const { return now + send_interval_ - (now - kLongAgo) % send_interval_; }

void SrtSender::receive_ack(Instant now, Duration wait, const SrtPacket& packet) {
  const bool is_light = packet.count_words() < 4;
  buffer_.acknowledge(now - wait, get_index(packet.get_word(0), buffer_.get_next_index()),
                      is_light ? std::nullopt : std::optional(packet.get_word(3)));
  buffer_.note_feedback(now - wait);
  if (is_light) return;
  // Until an answer has arrived, the receiver reports a default.
  if (const Duration round_trip = std::chrono::microseconds(packet.get_word(1));
      first_ack_wait_ && round_trip != 100ms) {
    buffer_.timing.round_trip = std::min(round_trip, kMaxRoundTrip);
    buffer_.timing.round_trip_variation =
        std::min<Duration>(std::chrono::microseconds(packet.get_word(2)), buffer_.timing.round_trip / 2);
  }
  if (packet.info_word > kInitialAckCount && now - ack_answer_time_ < kAckAnswerInterval) return;
  ack_answer_time_ = now;
  // libsrt corrects its clock by these answers, and takes half of any change of their round trip for a change of the
  // one-way delay. The wait in this host's socket is none.
  if (!first_ack_wait_) first_ack_wait_ = wait;
  send_control(now - (wait - *first_ack_wait_) / 2, SrtControl::kAckAck, packet.info_word);
}

// A word with the top bit starts a range, which the next word ends.
void SrtSender::receive_loss_report(Instant now, Duration wait, const SrtPacket& packet) {
  buffer_.note_feedback(now - wait);
  int64_t min_index = buffer_.get_acknowledged_index();
  int drop_request_count = 0;
  for (size_t position = 0; position < packet.count_words(); ++position) {
    const uint32_t first = packet.get_word(position);
    if (first > kSrtSequenceMask && ++position == packet.count_words()) break;
    const int64_t begin = std::max(min_index, get_index(first, buffer_.get_next_index()));
    const int64_t end =
        std::min(get_index(packet.get_word(position), buffer_.get_next_index()) + 1, buffer_.get_next_index());
    if (begin >= end) continue;
    min_index = end;
    feedback_budget_.consume(static_cast<double>(1 + buffer_.report_loss(now, now - wait, begin, end)));
    const int64_t drop_end = std::min(end, buffer_.find_first_repairable_index(now, begin));
    if (begin < drop_end && ++drop_request_count <= kMaxDropRequestsPerReport) send_drop_request(now, begin, drop_end);
  }
}

void SrtSender::record_round_trip(Duration sample) {
  // A later change would move the output times.
  if (buffer_.get_counters().sent_packets > 0 && has_round_trip_) return;
  SrtSendBuffer::Timing& timing = buffer_.timing;
  timing.round_trip = std::min(sample, std::exchange(has_round_trip_, true) ? timing.round_trip : kMaxRoundTrip);
  timing.one_way_delay = timing.round_trip / 2;
}

void SrtSender::record_timestamp(Duration stream_time) {
  if (stream_time > wrap_window_start_ && stream_time < wrap_window_start_ + kWrapWindow)
    wrap_window_start_ = find_wrap_window(stream_time);
}

bool SrtSender::has_missed_wrap(Instant now) const { return get_stream_time(now) > wrap_window_start_ + kWrapWindow; }

void SrtSender::send_packets(Instant now) {
  const bool is_blocked = (keys_ && !keys_->get_current_key()) || network_.is_send_blocked(terms_.route);
  buffer_.expire_packets(now, std::min(now, network_.get_input_time()), is_blocked);
  // A host that wakes late sends the bursts that it has missed.
  const int64_t burst_count = burst_interval_ ? 1 + (now - send_time_) / std::max<Duration>(*burst_interval_, 10us) : 1;
  burst_interval_.reset();
  if (!is_blocked) {
    thread_local std::vector<SrtSendBuffer::Transmission> transmissions;
    transmissions.clear();
    const std::optional<SrtKeyIndex> key = keys_ ? keys_->get_current_key() : std::nullopt;
    buffer_.take_transmissions(now, std::min(static_cast<size_t>(burst_count) * kBurstSize, kMaxPacketsPerPoll), key,
                               transmissions);
    for (size_t begin = 0; begin < transmissions.size(); begin += kBurstSize)
      send_batch(now, std::span(transmissions).subspan(begin, std::min(kBurstSize, transmissions.size() - begin)));
    // libsrt sleeps until the first packet that it holds is due, and the arrival of an earlier one does not wake it. A
    // drop request does. This one is for a packet that has left its buffer. It can deadlock a receiver that skips no
    // packet.
    if (terms_.peer.has_flag(SrtCapabilities::kDropsLatePackets) && !transmissions.empty() &&
        transmissions.front().is_retransmission && !buffer_.has_held_packet(now + buffer_.timing.one_way_delay)) {
      const int64_t end_index = buffer_.get_acknowledged_index() - terms_.flow_window;
      send_drop_request(now, end_index - 1, end_index);
    }
    if (keys_ && !transmissions.empty())
      keys_->count_packets(now, transmissions.size(), buffer_.get_oldest_key() != key);
    burst_interval_ = buffer_.get_burst_interval(now, kBurstSize);
  }
  send_time_ = buffer_.is_empty() ? kNever : get_next_tick(now);
  if (burst_interval_) {
    burst_interval_ = std::min(*burst_interval_, send_interval_);
    send_time_ = std::min(send_time_, now + *burst_interval_);
  }
}

// Encrypts the shared plaintext straight into one block of memory, which the host sends without another copy.
void SrtSender::send_batch(Instant now, std::span<const SrtSendBuffer::Transmission> batch) {
  thread_local Buffer storage(kBurstSize * kSrtMaxMssBytes);
  std::array<Datagram, kBurstSize> datagrams;
  uint8_t* output = storage.data();
  for (size_t position = 0; position < batch.size(); ++position) {
    const SrtSendBuffer::Entry& entry = *batch[position].entry;
    const uint32_t sequence = get_sequence(entry.index);
    // A receiver outputs nothing within one latency after the handshake, and would take a negative timestamp for a
    // wrap.
    const Duration stream_time = entry.stream_time.value_or(std::max<Duration>(get_stream_time(entry.due_time), 0s));
    record_timestamp(stream_time);
    const bool is_flagged =
        batch[position].is_retransmission && terms_.peer.has_flag(SrtCapabilities::kFlagsRetransmissions);
    const uint32_t flags =
        kWholeMessage | (entry.key ? kEvenKey << static_cast<int>(*entry.key) : 0) | (is_flagged ? kRetransmitted : 0);
    const auto message_number = static_cast<uint32_t>(sequence % kMaxMessageNumber + 1);
    SrtPacket{sequence, flags | message_number, to_srt_timestamp(stream_time), terms_.peer_socket_id}.write_header(
        output);
    if (keys_ && entry.key) {
      const CounterCipher::Message message{make_srt_counter(keys_->get_salt(), sequence), entry.get_bytes(),
                                           output + kSrtHeaderBytes};
      keys_->get_cipher(*entry.key).apply_keystream({&message, 1});
    } else {
      std::ranges::copy(entry.get_bytes(), output + kSrtHeaderBytes);
    }
    datagrams[position].body = {output, kSrtHeaderBytes + entry.size};
    output += kSrtHeaderBytes + entry.size;
  }
  network_.send(terms_.route, std::span(datagrams).first(batch.size()));
  last_send_time_ = now;
}

void SrtSender::send_drop_request(Instant now, int64_t begin_index, int64_t end_index) {
  std::array<uint8_t, 8> range{};
  store_big_endian(range.data(), get_sequence(begin_index));
  store_big_endian(&range[4], get_sequence(end_index - 1));
  send_control(now, SrtControl::kDropRequest, 0, range);
}

void SrtSender::send_control(Instant time, SrtControl type, uint32_t info_word, Bytes body) {
  // libsrt expects at least one word.
  static constexpr std::array<uint8_t, 4> kPadding{};
  SrtPacket{static_cast<uint32_t>(type), info_word, to_srt_timestamp(time - terms_.time_origin), terms_.peer_socket_id,
            body.empty() ? Bytes(kPadding) : body}
      .send(network_, terms_.route);
}

}  // namespace feedrelay
