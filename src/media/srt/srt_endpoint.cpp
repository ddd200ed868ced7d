#include "media/srt/srt_endpoint.h"

#include <bitstream/mpeg/ts.h>

#include <algorithm>
#include <thread>

#include "media/common/fan_out_output.h"
#include "media/common/release_stamper.h"
#include "media/srt/srt_connector.h"
#include "media/srt/srt_fragments.h"
#include "platform/clock.h"

namespace feedrelay {
namespace {

constexpr size_t kMaxMessagesPerRead = 256;
constexpr Duration kFinishTimeout = 2s;
// For a decoder that is short of CPU time to read the last packets of a replay.
constexpr Duration kDecoderReadTime = 500ms;

// A packet's arrival time is when libsrt has it due, so the sender's spacing is kept and its link's jitter is not.
class SrtInput final : public Input {
 public:
  SrtInput(std::unique_ptr<SrtConnector> connector, EventLoop& loop, InputListener& listener)
      : poster_(loop, listener), connector_(std::move(connector)), thread_([this](const std::stop_token& stop) {
          while (!stop.stop_requested()) {
            connector_->wait_for_events();
            stamper_.note_progress(read_monotonic_clock());
            for (const SRTSOCKET peer : connector_->get_peers().get_sockets()) {
              while (forward_messages(peer) == kMaxMessagesPerRead) continue;
            }
            connector_->update_connections(read_monotonic_clock());
            poster_.post_loss(connector_->get_peers().take_unread_count());
            if (const Duration duration = connector_->get_peers().take_stall_duration(); duration > 0s)
              poster_.post_stall(duration);
          }
        }) {}

  Duration get_receive_delay() const override {
    int32_t latency_ms = 0;
    for (const SRTSOCKET peer : connector_->get_peers().get_sockets())
      latency_ms = std::max(latency_ms, get_srt_socket_value(peer, SRTO_RCVLATENCY));
    return std::chrono::milliseconds(latency_ms);
  }

 private:
  size_t forward_messages(SRTSOCKET peer) {
    InputPackets packets;
    std::array<char, SRT_LIVE_MAX_PLSIZE> message{};
    while (packets.size() < kMaxMessagesPerRead) {
      SRT_MSGCTRL control = srt_msgctrl_default;
      const int size = srt_recvmsg2(peer, message.data(), message.size(), &control);
      if (size <= 0 || !connector_->get_peers().select_source(peer)) break;
      if (peer != peer_) start_connection(peer);
      std::optional<SrtMessageJoiner::Message> joined =
          joiner_->add_packet(control, {reinterpret_cast<const uint8_t*>(message.data()), static_cast<size_t>(size)});
      if (!joined) continue;
      connector_->get_peers().add_read_message(peer, joined->payload.size());
      // On receiving, srctime is when the message was due, on libsrt's clock.
      const Duration age = std::chrono::microseconds(control.srctime > 0 ? srt_time_now() - control.srctime : 0);
      const Instant now = read_monotonic_clock();
      stamper_.note_progress(now);
      // A broken connection gives no srctime. What it still holds after a stall of this process is overdue.
      const bool is_overdue =
          control.srctime == 0 && stamper_.is_catching_up(now) && srt_getsockstate(peer) != SRTS_CONNECTED;
      const Instant due_time = is_overdue ? stamper_.get_last_arrival_time() : now - age;
      InputPacket& packet = packets.emplace_back();
      packet.payload = std::move(joined->payload);
      packet.lost_count = joined->lost_count;
      stamper_.stamp_packet(now, due_time, std::exchange(is_new_peer_, false) || packet.lost_count > 0, packet);
      // This host has discarded the input of that connection, so the pause is not the encoder's.
      packet.follows_overflow |= connector_->get_peers().take_stall_closure();
    }
    const size_t count = packets.size();
    poster_.post_packets(std::move(packets));
    return count;
  }

  // Nothing relates the numbers of two connections: each starts at message 1 and a random sequence number.
  void start_connection(SRTSOCKET peer) {
    if (std::exchange(peer_, peer) != SRT_INVALID_SOCK)
      poster_.post_unknown_loss("the SRT encoder has connected again, and what it had in between has no numbers");
    joiner_.emplace(peer);
    is_new_peer_ = true;
  }

  SRTSOCKET peer_ = SRT_INVALID_SOCK;  // Of the last message.
  bool is_new_peer_ = false;           // No message of peer_ is complete yet.
  std::optional<SrtMessageJoiner> joiner_;
  PacketPoster poster_;
  ReleaseStamper stamper_;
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
  uint64_t get_dropped_count() const override { return connector_->get_peers().get_dropped_count(); }
  DropBounds get_drop_bounds() const override { return connector_->get_peers().get_drop_bounds(); }
  bool has_possible_drop() const override { return connector_->get_peers().has_possible_drop(); }

  // A payload above the message size is split. Once its first part is sent it is not offered again.
  SendResult send_payload(DecoderId peer, const Payload& payload) override {
    has_deadline_ = payload.deadline != kNever;
    const Limits limits = get_limits(peer);
    if (limits.message_bytes == 0) return SendResult::kDisconnected;
    const size_t message_bytes = limits.get_message_size(payload.bytes);
    for (size_t offset = 0; offset < payload.bytes.size(); offset += message_bytes) {
      const Instant now = read_monotonic_clock();
      if (now - limits.latency > payload.deadline) return SendResult::kExpired;
      SRT_MSGCTRL control = srt_msgctrl_default;
      // Without a deadline, the wait for a full buffer has no limit, and the decoder would discard so old a message.
      if (has_deadline_) control.srctime = srt_time_now() - (now - payload.release_time) / 1us;
      const auto size = static_cast<int>(std::min(payload.bytes.size() - offset, message_bytes));
      if (srt_sendmsg2(peer, reinterpret_cast<const char*>(&payload.bytes[offset]), size, &control) != SRT_ERROR) {
        connector_->get_peers().add_sent_message(peer, has_deadline_ ? payload.release_time : now,
                                                 (static_cast<size_t>(size) - 1) / limits.packet_bytes + 1);
        continue;
      }
      const int error = srt_getlasterror(nullptr);
      if (error == SRT_EASYNCSND && offset == 0) return SendResult::kBufferFull;
      return srt_getsockstate(peer) == SRTS_CONNECTED ? SendResult::kExpired : SendResult::kDisconnected;
    }
    return SendResult::kSent;
  }

  // A receiver discards what it has not released when the connection closes, so this also waits out its latency.
  std::vector<DecoderId> finish() override {
    const Instant deadline = read_monotonic_clock() + kFinishTimeout;
    std::vector<DecoderId> decoders = list_decoders();
    Duration latency{};
    for (const SRTSOCKET peer : decoders) {
      latency = std::max(latency, get_limits(peer).latency);
      while (get_srt_socket_value(peer, SRTO_SNDDATA) > 0 && read_monotonic_clock() < deadline)
        std::this_thread::sleep_for(10ms);
    }
    std::this_thread::sleep_for(has_deadline_ || decoders.empty() ? latency : latency + kDecoderReadTime);
    thread_ = {};
    connector_->get_peers().count_unacknowledged_packets();
    return decoders;
  }

 private:
  // As negotiated with one decoder.
  struct Limits {
    size_t message_bytes = 0;
    Duration latency{};
    size_t packet_bytes = 0;  // The payload that fits the MSS.

    // A libsrt decoder stops for good if it gives up a part of a message. MPEG-TS needs no message boundaries, so it is
    // sent in messages of one packet.
    size_t get_message_size(Bytes payload) const {
      const bool is_split = std::min(payload.size(), message_bytes) > packet_bytes && packet_bytes >= TS_SIZE &&
                            payload.size() % TS_SIZE == 0 && ts_validate(payload.data());
      return is_split ? packet_bytes / TS_SIZE * TS_SIZE : message_bytes;
    }
  };

  Limits get_limits(SRTSOCKET peer) {
    if (limits_.size() > 2 * kMaxDecoderCount) limits_.clear();
    const auto [entry, is_new] = limits_.try_emplace(peer);
    if (is_new) {
      entry->second = {static_cast<size_t>(get_srt_socket_value(peer, SRTO_PAYLOADSIZE)),
                       std::chrono::milliseconds(get_srt_socket_value(peer, SRTO_PEERLATENCY)),
                       static_cast<size_t>(std::max(get_srt_socket_value(peer, SRTO_MSS) - kSrtOverheadBytes, 1))};
    }
    return entry->second;
  }

  std::map<SRTSOCKET, Limits> limits_;
  bool has_deadline_ = true;  // Of the last payload.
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
