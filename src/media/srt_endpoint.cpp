#include "media/srt_endpoint.h"

#include <algorithm>
#include <thread>

#include "media/srt_connector.h"
#include "runtime/clock.h"

namespace feedrelay {
namespace {

// An encoder that has been silent for this long may be replaced by a new caller.
constexpr Duration kTakeoverTimeout = 500ms;
// A decoder that returns is served at once, while its dead connection times out.
constexpr size_t kMaxDecoderCount = 8;
constexpr size_t kMaxMessagesPerRead = 256;
// A message that libsrt releases later than this is not backdated further, which would spend the network's delay.
constexpr Duration kMaxMessageAge = 10ms;
constexpr Duration kFinishTimeout = 2s;

// Returns 0 if the socket is closed.
int32_t get_socket_value(SRTSOCKET socket, SRT_SOCKOPT id) {
  int32_t value = 0;
  int size = sizeof value;
  srt_getsockflag(socket, id, &value, &size);
  return value;
}

// A packet's arrival time is when libsrt has it due, so the sender's spacing is kept and its link's jitter is not.
class SrtInput final : public Input {
 public:
  SrtInput(std::unique_ptr<SrtConnector> connector, EventLoop& loop, InputListener& listener)
      : poster_(loop, listener), connector_(std::move(connector)), thread_([this](const std::stop_token& stop) {
          while (!stop.stop_requested()) {
            connector_->wait_for_events();
            for (const SRTSOCKET peer : connector_->get_peers()) {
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
      if (size <= 0) break;
      // On receiving, srctime is when the message was due, on libsrt's clock.
      const Duration age = std::chrono::microseconds(control.srctime > 0 ? srt_time_now() - control.srctime : 0);
      arrival_time_ = std::max(arrival_time_, read_monotonic_clock() - std::clamp<Duration>(age, 0ms, kMaxMessageAge));
      packets.push_back({arrival_time_, Buffer(message.begin(), message.begin() + size)});
    }
    const size_t count = packets.size();
    if (count > 0) connector_->reject_callers_until(packets.back().arrival_time + kTakeoverTimeout);
    poster_.post_packets(std::move(packets));
    return count;
  }

  PacketPoster poster_;
  Instant arrival_time_ = kLongAgo;
  std::unique_ptr<SrtConnector> connector_;
  std::jthread thread_;
};

class SrtOutput final : public Output {
 public:
  explicit SrtOutput(std::unique_ptr<SrtConnector> connector)
      : connector_(std::move(connector)), thread_([this](const std::stop_token& stop) {
          std::array<char, SRT_LIVE_MAX_PLSIZE> ignored_message{};
          while (!stop.stop_requested()) {
            connector_->wait_for_events();
            for (const SRTSOCKET peer : connector_->get_peers())
              srt_recvmsg(peer, ignored_message.data(), ignored_message.size());
            connector_->update_connections(read_monotonic_clock());
          }
        }) {}

  bool is_connected(Instant /*now*/) override { return !connector_->get_peers().empty(); }

  // A packet counts as taken if any decoder takes it: one that is dead must not hold up the others.
  Result<size_t> write(Instant /*now*/, Instant deadline, std::span<const Bytes> payloads) override {
    size_t taken_count = 0;
    for (const SRTSOCKET peer : connector_->get_peers()) {
      size_t count = 0;
      while (count < payloads.size() && read_monotonic_clock() < deadline && send_payload(peer, payloads[count]))
        ++count;
      taken_count = std::max(taken_count, count);
    }
    return taken_count;
  }

  // A receiver discards what it has not released when the connection closes, so this also waits out its latency.
  Result<> finish() override {
    const Instant deadline = read_monotonic_clock() + kFinishTimeout;
    Duration latency{};
    for (const SRTSOCKET peer : connector_->get_peers()) {
      while (get_socket_value(peer, SRTO_SNDDATA) > 0 && read_monotonic_clock() < deadline)
        std::this_thread::sleep_for(10ms);
      latency = std::max<Duration>(latency, std::chrono::milliseconds(get_socket_value(peer, SRTO_PEERLATENCY)));
    }
    std::this_thread::sleep_for(std::min(latency, kFinishTimeout));
    return {};
  }

 private:
  // A payload above the message size is split. Once its first part is sent it counts as taken, so that none is
  // repeated.
  bool send_payload(SRTSOCKET peer, Bytes payload) const {
    for (size_t offset = 0; offset < payload.size();) {
      const size_t size = std::min(payload.size() - offset, connector_->get_options().max_message_bytes);
      if (srt_send(peer, reinterpret_cast<const char*>(&payload[offset]), static_cast<int>(size)) == SRT_ERROR)
        return offset > 0;
      offset += size;
    }
    return true;
  }

  std::unique_ptr<SrtConnector> connector_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<Input>> open_srt_input(Url& url, EventLoop& loop, InputListener& listener) {
  Result<std::unique_ptr<SrtConnector>> connector = SrtConnector::open(url, 1);
  if (!connector) return tl::unexpected(connector.error());
  return std::make_unique<SrtInput>(std::move(*connector), loop, listener);
}

Result<std::unique_ptr<Output>> open_srt_output(Url& url) {
  Result<std::unique_ptr<SrtConnector>> connector = SrtConnector::open(url, kMaxDecoderCount);
  if (!connector) return tl::unexpected(connector.error());
  return std::make_unique<SrtOutput>(std::move(*connector));
}

}  // namespace feedrelay
