#include "lab/srt/srt_receiver.h"

namespace feedrelay::lab {
namespace {

constexpr Duration kLatency = 120ms;
constexpr Duration kRetryInterval = 1s;
constexpr uint64_t kPollsPerLossReport = 2;
constexpr uint64_t kPollsPerKeepalive = 100;
constexpr uint64_t kLightAckPacketCount = 64;
constexpr size_t kMaxReportedLosses = 360;
constexpr uint32_t kFreeWindow = 8192;
// The default round trip of a full acknowledgement, which tells the sender to keep its own measurement.
constexpr uint32_t kUnknownRoundTripUs = 100'000;

}  // namespace

SrtReceiver::SrtReceiver(SrtReceiverOptions options, Network& network, SrtReceiverListener& listener)
    : options_(std::move(options)), network_(network), listener_(listener), random_(options_.seed) {
  for (size_t index = 0; index < (options_.is_group ? options_.addresses.size() : 1); ++index)
    connections_.emplace_back().address_index = index;
  start_stream();
}

void SrtReceiver::start_stream() {
  stream_ = {.initial_sequence = static_cast<uint32_t>(random_.draw_bits()) & kSrtSequenceMask,
             .group_id = static_cast<uint32_t>(random_.draw_index(SrtGroup::kIdFlag)) | SrtGroup::kIdFlag};
}

void SrtReceiver::receive(Instant now, const SocketAddress& source, const SrtPacket& packet) {
  const auto connection = std::ranges::find(connections_, packet.destination_id, &Connection::socket_id);
  if (connection == connections_.end() || options_.addresses[connection->address_index] != source) return;
  connection->receive_time = now;
  if (connection->caller) return receive_handshake(now, *connection, packet);
  if (connection->peer_socket_id == 0) return;
  if (packet.type_word <= kSrtSequenceMask) return receive_data(now, *connection, packet);
  if (packet.has_type(SrtControl::kKeyRequest)) return receive_keys(now, *connection, packet);
  if (packet.has_type(SrtControl::kShutdown)) end_connection(now, *connection);
}

void SrtReceiver::poll(Instant now) {
  ++poll_count_;
  output_held_payloads(now, kLongAgo);
  for (Connection& connection : connections_) poll_connection(now, connection);
}

void SrtReceiver::close() {
  for (const Connection& connection : connections_) {
    if (connection.peer_socket_id != 0) send_control(connection, SrtControl::kShutdown, 0, {0});
  }
  connections_.clear();
}

void SrtReceiver::poll_connection(Instant now, Connection& connection) {
  if (connection.peer_socket_id == 0 && !connection.caller && now >= connection.call_time) {
    connection.socket_id = static_cast<uint32_t>(1 + random_.draw_index(SrtGroup::kIdFlag - 1));
    connection.call_time = now + kRetryInterval;
    connection.caller.emplace(
        now,
        SrtCallerOptions{{.remote = options_.addresses[connection.address_index]},
                         connection.socket_id,
                         stream_.initial_sequence,
                         options_.stream_id,
                         kLatency,
                         options_.keys,
                         options_.is_group ? std::optional(SrtGroup{stream_.group_id}) : std::nullopt},
        network_);
    listener_.on_call(now, connection.address_index);
  }
  if (connection.caller) {
    connection.caller->poll(now);
    if (const std::optional<SrtRejection> rejection = connection.caller->get_rejection()) {
      listener_.on_rejection(now, *rejection);
      end_connection(now, connection);
    }
    return;
  }
  if (connection.peer_socket_id == 0) return;
  if (now - connection.receive_time >= kSrtIdleTimeout) return end_connection(now, connection);
  std::map<int64_t, Instant>& losses = connection.losses;
  while (!losses.empty() && losses.begin()->second < now) losses.erase(losses.begin());
  if (poll_count_ % kPollsPerKeepalive == 0) send_control(connection, SrtControl::kKeepalive, 0, {0});
  // libsrt repeats an acknowledgement until it is answered.
  const int64_t ack_index = get_ack_index(connection);
  if (std::exchange(connection.acknowledged_index, ack_index) != ack_index || poll_count_ % 10 == 0) {
    if (connection.packet_count > 0) {
      send_control(connection, SrtControl::kAck, ++connection.ack_count,
                   {get_sequence(ack_index), kUnknownRoundTripUs, 0, kFreeWindow, 0, 0, 0});
    }
  }
  if (poll_count_ % kPollsPerLossReport != 0 || losses.empty()) return;
  std::vector<uint32_t> words;
  for (auto loss = losses.begin(); loss != losses.end() && words.size() < kMaxReportedLosses; ++loss)
    words.push_back(get_sequence(loss->first));
  send_control(connection, SrtControl::kLossReport, 0, words);
}

void SrtReceiver::end_connection(Instant now, Connection& connection) {
  const bool was_connected = connection.peer_socket_id != 0;
  const size_t address_index = (connection.address_index + (options_.is_group ? 0 : 1)) % options_.addresses.size();
  const Instant call_time = std::max(now, connection.call_time);
  std::destroy_at(&connection);
  std::construct_at(&connection);
  connection.address_index = address_index;
  connection.call_time = call_time;
  if (!was_connected || std::ranges::any_of(connections_, &Connection::peer_socket_id)) return;
  // A call in progress has the old initial sequence number.
  for (Connection& other : connections_) other.caller.reset();
  start_stream();
}

void SrtReceiver::receive_handshake(Instant now, Connection& connection, const SrtPacket& packet) {
  FEEDRELAY_CHECK(connection.caller.has_value());
  connection.caller->receive(now, packet);
  connection.caller->poll(now);
  if (!connection.caller->get_terms()) return;
  const SrtHandshake response = SrtHandshake::parse(packet.body).value();
  connection.caller.reset();
  connection.peer_socket_id = response.socket_id;
  const uint32_t peer_group_id = response.group.value_or(SrtGroup{}).id;
  if (stream_.first_connection == nullptr) {
    stream_.first_connection = &connection;
    stream_.peer_group_id = peer_group_id;
    stream_.latency = response.capabilities.value().send_latency_ms * 1ms;
    stream_.time_base = now - packet.timestamp * 1us;
  } else if (peer_group_id != stream_.peer_group_id) {
    send_control(connection, SrtControl::kShutdown, 0, {0});
    return end_connection(now, connection);
  }
  if (!stream_.has_data) connection.end_index = 0;
  listener_.on_acceptance(now, connection.address_index);
}

void SrtReceiver::receive_keys(Instant now, Connection& connection, const SrtPacket& packet) {
  const std::optional<SrtKeys> keys = SrtKeys::unwrap_with_key(packet.body, options_.keys.wrapping_key);
  if (!keys) return;
  for (size_t index = 0; index < connection.ciphers.size(); ++index) {
    if (!keys->stream_keys[index].empty()) connection.ciphers[index].set_key(keys->stream_keys[index]);
  }
  SrtPacket{static_cast<uint32_t>(SrtControl::kKeyResponse), 0, 0, connection.peer_socket_id, packet.body}.send(
      network_, {.remote = options_.addresses[connection.address_index]});
  // Unlike a decoder, the host of many receivers may have been late for the acceptance.
  if (!stream_.has_data && stream_.first_connection == &connection)
    stream_.time_base = std::min(stream_.time_base, now - packet.timestamp * 1us);
}

void SrtReceiver::receive_data(Instant now, Connection& connection, const SrtPacket& packet) {
  stream_.has_data = true;
  output_held_payloads(now, kLongAgo);
  const int64_t index = stream_.output_index + get_srt_distance(get_sequence(stream_.output_index), packet.type_word);
  const auto time_offset = static_cast<int32_t>(packet.timestamp - to_srt_timestamp(now - stream_.time_base));
  const Instant output_time = std::max(now, now + time_offset * 1us + stream_.latency);
  int64_t end_index = connection.end_index.value_or(index);
  if (index > end_index)
    send_control(connection, SrtControl::kLossReport, 0,
                 {get_sequence(end_index) | ~kSrtSequenceMask, get_sequence(index - 1)});
  if (index < end_index) connection.losses.erase(index);
  for (; end_index < index; ++end_index) connection.losses[end_index] = output_time;
  connection.end_index = std::max(end_index, index + 1);
  if (++connection.packet_count % kLightAckPacketCount == 0)
    send_control(connection, SrtControl::kAck, 0, {get_sequence(get_ack_index(connection))});

  if (index < stream_.output_index || stream_.held_payloads.contains(index)) return;
  std::array<uint8_t, kSrtMaxMssBytes> buffer;
  const CounterCipher::Message message{make_srt_counter(options_.keys.salt, packet.type_word), packet.body,
                                       buffer.data()};
  connection.ciphers[packet.info_word >> 28 & 1].apply_keystream({&message, 1});
  const Bytes payload = Bytes(buffer).first(packet.body.size());
  if (index > stream_.output_index) {
    stream_.held_payloads.try_emplace(index, output_time, Buffer(payload.begin(), payload.end()));
    return;
  }
  listener_.on_payload(output_time, payload);
  ++stream_.output_index;
  output_held_payloads(now, now);
}

// A missing packet is given up when its successor is due.
void SrtReceiver::output_held_payloads(Instant now, Instant earliest_time) {
  for (auto& held = stream_.held_payloads; !held.empty(); held.erase(held.begin())) {
    const auto& [output_time, payload] = held.begin()->second;
    if (held.begin()->first > stream_.output_index && output_time > now) return;
    stream_.output_index = held.begin()->first + 1;
    listener_.on_payload(std::max(output_time, earliest_time), payload);
  }
}

uint32_t SrtReceiver::get_sequence(int64_t index) const {
  return static_cast<uint32_t>(stream_.initial_sequence + index) & kSrtSequenceMask;
}

int64_t SrtReceiver::get_ack_index(const Connection& connection) {
  return connection.losses.empty() ? connection.end_index.value_or(0) : connection.losses.begin()->first;
}

void SrtReceiver::send_control(const Connection& connection, SrtControl type, uint32_t info_word,
                               const std::vector<uint32_t>& words) {
  Buffer body(4 * words.size());
  for (size_t index = 0; index < words.size(); ++index) store_big_endian(&body[4 * index], words[index]);
  SrtPacket{static_cast<uint32_t>(type), info_word, 0, connection.peer_socket_id, body}.send(
      network_, {.remote = options_.addresses[connection.address_index]});
}

}  // namespace feedrelay::lab
