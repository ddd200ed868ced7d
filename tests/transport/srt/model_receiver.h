// A receiver that behaves as libsrt's live mode does on the wire, and a host for the sender under test.
#pragma once

#include <map>

#include "tests/support/test_network.h"
#include "transport/srt/srt_handshake.h"

namespace feedrelay {

inline constexpr std::string_view kTestPassphrase = "a-test-passphrase";
inline constexpr uint32_t kReceiverSocketId = 77;
inline constexpr uint32_t kSenderSocketId = 88;
inline const Route kRouteToSender{make_test_address(2), make_test_address(1)};
inline const Route kRouteToReceiver{make_test_address(1), make_test_address(2)};

inline void send_words(Network& network, SrtControl type, uint32_t info_word, const std::vector<uint32_t>& words) {
  Buffer body(4 * words.size());
  for (size_t index = 0; index < words.size(); ++index) store_big_endian(&body[4 * index], words[index]);
  SrtPacket{static_cast<uint32_t>(type), info_word, 0, kSenderSocketId, body}.send(network, kRouteToSender);
}

class ModelReceiver final : public Node {
 public:
  struct Output {
    Instant time;
    Buffer payload;
  };

  // `time_base` is the local time of the sender's timestamp 0.
  ModelReceiver(Network& network, const SrtConnectionTerms& terms, Instant time_base)
      : network_(network), terms_(terms), time_base_(time_base) {}

  void receive(Instant now, const Route& /*route*/, std::span<const Datagram> datagrams) override {
    for (const Datagram& datagram : datagrams) {
      const SrtPacket packet = SrtPacket::parse(datagram).value();
      if (packet.has_type(SrtControl::kKeyRequest) && confirms_keys && accept_key_index(packet.body[3] & 3)) {
        const SrtKeys keys = SrtKeys::unwrap(packet.body, kTestPassphrase).value();
        keys_.salt = keys.salt;
        for (size_t index = 0; index < keys.stream_keys.size(); ++index) {
          if (!keys.stream_keys[index].empty()) keys_.stream_keys[index] = keys.stream_keys[index];
        }
        SrtPacket{static_cast<uint32_t>(SrtControl::kKeyResponse), 0, 0, kSenderSocketId, packet.body}.send(
            network_, kRouteToSender);
      }
      if (packet.has_type(SrtControl::kDropRequest)) wake_time_ = now;
      if (packet.type_word <= kSrtSequenceMask) receive_data(now, packet);
    }
  }

  Instant poll(Instant now) override {
    const bool drops_late_packets = terms_.peer.has_flag(SrtCapabilities::kDropsLatePackets);
    for (; now >= wake_time_ && !held_.empty() && held_.begin()->second.time <= now; held_.erase(held_.begin())) {
      if (!drops_late_packets && held_.begin()->first > output_index_) break;
      outputs.push_back({now, held_.begin()->second.payload});
      output_index_ = held_.begin()->first + 1;
    }
    if (now >= wake_time_) wake_time_ = held_.empty() ? kNever : held_.begin()->second.time;
    if (wake_time_ <= now) wake_time_ = now + 1ms;
    if (now >= ack_time_) {
      ack_time_ = now + 10ms;
      int64_t end = output_index_;
      while (held_.contains(end)) ++end;
      const auto free_window = static_cast<uint32_t>(terms_.flow_window - (end - output_index_));
      send_words(network_, SrtControl::kAck, ++ack_count_, {get_sequence(end), 40'000, 1'000, free_window});
      if (ack_count_ % 2 == 0 && terms_.peer.has_flag(SrtCapabilities::kRepeatsLossReports)) report_losses(end);
    }
    return std::min(ack_time_, wake_time_);
  }

  std::vector<Output> outputs;
  bool confirms_keys = true;
  bool requires_alternating_keys = false;  // As gosrt before 0.17 does.
  size_t overflow_count = 0;

 private:
  bool accept_key_index(int key_flags) {
    return std::exchange(key_flags_, key_flags) != key_flags || !requires_alternating_keys;
  }

  uint32_t get_sequence(int64_t index) const {
    return static_cast<uint32_t>(terms_.initial_sequence + index) & kSrtSequenceMask;
  }

  void receive_data(Instant now, const SrtPacket& packet) {
    const int64_t index = output_index_ + get_srt_distance(get_sequence(output_index_), packet.type_word);
    if (index < output_index_) return;
    if (index >= output_index_ + terms_.flow_window) {
      ++overflow_count;
      return;
    }
    Buffer payload(packet.body.begin(), packet.body.end());
    if (const uint32_t key_flags = packet.info_word >> 27 & 3; key_flags != 0) {
      CounterCipher cipher;
      cipher.set_key(keys_.stream_keys.at(key_flags - 1));
      const CounterCipher::Message message{make_srt_counter(keys_.salt, packet.type_word), packet.body, payload.data()};
      cipher.apply_keystream({&message, 1});
    }
    const auto offset = static_cast<int32_t>(packet.timestamp - to_srt_timestamp(now - time_base_));
    const int64_t previous_end = held_.empty() ? output_index_ : held_.rbegin()->first + 1;
    held_.try_emplace(index, Output{now + offset * 1us + terms_.latency, payload});
    if (index > previous_end || wake_time_ == kNever) wake_time_ = now;
    if (index > previous_end) report_losses(previous_end);
  }

  void report_losses(int64_t begin) {
    std::vector<uint32_t> words;
    for (auto held = held_.lower_bound(begin); held != held_.end() && words.size() < 360; begin = held++->first + 1) {
      if (held->first > begin + 1) words.push_back(get_sequence(begin) | ~kSrtSequenceMask);
      if (held->first > begin) words.push_back(get_sequence(held->first - 1));
    }
    if (!words.empty()) send_words(network_, SrtControl::kLossReport, 0, words);
  }

  Network& network_;
  SrtConnectionTerms terms_;
  Instant time_base_;
  SrtKeys keys_;
  std::map<int64_t, Output> held_;
  int64_t output_index_ = 0;
  Instant wake_time_ = kNever;  // Of the output. A retransmission does not advance it.
  Instant ack_time_ = kLongAgo;
  uint32_t ack_count_ = 0;
  int key_flags_ = 1;  // Of the last announcement.
};

class SenderNode final : public Node {
 public:
  SenderNode(Instant now, const SrtConnectionTerms& terms, Network& network) : sender(now, terms, network) {}

  void receive(Instant now, const Route& /*route*/, std::span<const Datagram> datagrams) override {
    for (const Datagram& datagram : datagrams) sender.receive(now, 0s, SrtPacket::parse(datagram).value());
  }
  Instant poll(Instant now) override {
    if (now >= sender.get_deadline()) sender.poll(now);
    return sender.get_deadline();
  }

  SrtSender sender;
};

}  // namespace feedrelay
