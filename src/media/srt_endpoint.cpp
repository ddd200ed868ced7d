#include "media/srt_endpoint.h"

#include <algorithm>
#include <thread>

#include "media/fan_out_output.h"
#include "media/srt_connector.h"
#include "runtime/clock.h"

namespace feedrelay {
namespace {

constexpr size_t kMaxMessagesPerRead = 256;
// A message that libsrt releases later than this is not backdated further, which would spend the network's delay.
constexpr Duration kMaxMessageAge = 10ms;
constexpr Duration kFinishTimeout = 2s;
// Message numbers have 26 bits and skip 0.
constexpr int32_t kMessageNumberCount = (1 << 26) - 1;

// A packet's arrival time is when libsrt has it due, so the sender's spacing is kept and its link's jitter is not.
class SrtInput final : public Input {
 public:
  SrtInput(std::unique_ptr<SrtConnector> connector, EventLoop& loop, InputListener& listener)
      : poster_(loop, listener), connector_(std::move(connector)), thread_([this](const std::stop_token& stop) {
          while (!stop.stop_requested()) {
            connector_->wait_for_events();
            for (const SRTSOCKET peer : connector_->get_peers().get_sockets()) {
              while (forward_messages(peer) == kMaxMessagesPerRead) continue;
            }
            connector_->update_connections(read_monotonic_clock());
          }
        }) {}

 private:
  size_t forward_messages(SRTSOCKET peer) {
    InputPackets packets;
    std::array<char, SRT_LIVE_MAX_PLSIZE> message{};
    while (packets.size() < kMaxMessagesPerRead) {
      SRT_MSGCTRL control = srt_msgctrl_default;
      const int size = srt_recvmsg2(peer, message.data(), message.size(), &control);
      if (size <= 0 || !connector_->get_peers().select_source(peer)) break;
      // On receiving, srctime is when the message was due, on libsrt's clock.
      const Duration age = std::chrono::microseconds(control.srctime > 0 ? srt_time_now() - control.srctime : 0);
      arrival_time_ = std::max(arrival_time_, read_monotonic_clock() - std::clamp<Duration>(age, 0ms, kMaxMessageAge));
      packets.push_back({.arrival_time = arrival_time_,
                         .payload = Buffer(message.begin(), message.begin() + size),
                         .lost_count = count_skipped_messages(peer, control.msgno)});
    }
    const size_t count = packets.size();
    poster_.post_packets(std::move(packets));
    return count;
  }

  // Unlike libsrt's statistics, the message numbers also show what a full buffer refused.
  uint32_t count_skipped_messages(SRTSOCKET peer, int32_t message_number) {
    const int32_t step =
        (message_number - std::exchange(message_number_, message_number) + kMessageNumberCount) % kMessageNumberCount;
    const bool is_same_peer = peer == std::exchange(peer_, peer);
    return is_same_peer && step > 0 && step < kMessageNumberCount / 2 ? static_cast<uint32_t>(step - 1) : 0;
  }

  SRTSOCKET peer_ = SRT_INVALID_SOCK;  // Of the last message.
  int32_t message_number_ = 0;
  PacketPoster poster_;
  Instant arrival_time_ = kLongAgo;
  std::unique_ptr<SrtConnector> connector_;
  std::jthread thread_;
};

class SrtTransport final : public DecoderTransport {
 public:
  explicit SrtTransport(std::unique_ptr<SrtConnector> connector)
      : connector_(std::move(connector)), thread_([this](const std::stop_token& stop) {
          std::array<char, SRT_LIVE_MAX_PLSIZE> ignored_message{};
          while (!stop.stop_requested()) {
            connector_->wait_for_events();
            for (const SRTSOCKET peer : connector_->get_peers().get_sockets())
              srt_recvmsg(peer, ignored_message.data(), ignored_message.size());
            connector_->update_connections(read_monotonic_clock());
          }
        }) {}

  std::vector<DecoderId> list_decoders() const override { return connector_->get_peers().get_sockets(); }
  uint64_t get_dropped_count() const override { return connector_->get_peers().get_dropped_count() + dropped_count_; }

  // A payload above the message size is split. Once its first part is sent it is not offered again.
  SendResult send_payload(DecoderId peer, const Payload& payload) override {
    const Limits limits = get_limits(peer);
    if (limits.message_bytes == 0) return SendResult::kDisconnected;
    for (size_t offset = 0; offset < payload.bytes.size(); offset += limits.message_bytes) {
      const Instant now = read_monotonic_clock();
      if (now - limits.latency > payload.deadline) return SendResult::kExpired;
      SRT_MSGCTRL control = srt_msgctrl_default;
      // Without a deadline, the wait for a full buffer has no limit, and the decoder would discard so old a message.
      if (payload.deadline != kNever) control.srctime = srt_time_now() - (now - payload.release_time) / 1us;
      const auto size = static_cast<int>(std::min(payload.bytes.size() - offset, limits.message_bytes));
      if (srt_sendmsg2(peer, reinterpret_cast<const char*>(&payload.bytes[offset]), size, &control) != SRT_ERROR)
        continue;
      const int error = srt_getlasterror(nullptr);
      if (error == SRT_EASYNCSND && offset == 0) return SendResult::kBufferFull;
      return srt_getsockstate(peer) == SRTS_CONNECTED ? SendResult::kExpired : SendResult::kDisconnected;
    }
    return SendResult::kSent;
  }

  // A receiver discards what it has not released when the connection closes, so this also waits out its latency.
  void finish() override {
    const Instant deadline = read_monotonic_clock() + kFinishTimeout;
    Duration latency{};
    for (const SRTSOCKET peer : list_decoders()) {
      while (get_srt_socket_value(peer, SRTO_SNDDATA) > 0 && read_monotonic_clock() < deadline)
        std::this_thread::sleep_for(10ms);
      latency = std::max(latency, get_limits(peer).latency);
    }
    std::this_thread::sleep_for(latency);
    thread_ = {};
    for (const SRTSOCKET peer : list_decoders())
      dropped_count_ += static_cast<uint64_t>(get_srt_socket_value(peer, SRTO_SNDDATA));
  }

 private:
  // As negotiated with one decoder.
  struct Limits {
    size_t message_bytes = 0;
    Duration latency{};
  };

  Limits get_limits(SRTSOCKET peer) {
    if (limits_.size() > 2 * kMaxDecoderCount) limits_.clear();
    const auto [entry, is_new] = limits_.try_emplace(peer);
    if (is_new) {
      entry->second = {static_cast<size_t>(get_srt_socket_value(peer, SRTO_PAYLOADSIZE)),
                       std::chrono::milliseconds(get_srt_socket_value(peer, SRTO_PEERLATENCY))};
    }
    return entry->second;
  }

  std::map<SRTSOCKET, Limits> limits_;
  std::atomic<uint64_t> dropped_count_ = 0;  // Unacknowledged at the end.
  std::unique_ptr<SrtConnector> connector_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<Input>> open_srt_input(Url& url, EventLoop& loop, InputListener& listener) {
  Result<std::unique_ptr<SrtConnector>> connector = SrtConnector::open(url, SrtRole::kInput);
  if (!connector) return tl::unexpected(connector.error());
  return std::make_unique<SrtInput>(std::move(*connector), loop, listener);
}

Result<std::unique_ptr<Output>> open_srt_output(Url& url) {
  Result<std::unique_ptr<SrtConnector>> connector = SrtConnector::open(url, SrtRole::kOutput);
  if (!connector) return tl::unexpected(connector.error());
  return std::make_unique<FanOutOutput>(std::make_unique<SrtTransport>(std::move(*connector)));
}

}  // namespace feedrelay
