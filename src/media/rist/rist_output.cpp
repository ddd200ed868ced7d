#include "media/rist/rist_output.h"

#include <spdlog/spdlog.h>

#include <mutex>
#include <thread>

#include "core/base/random.h"
#include "media/common/fan_out_output.h"
#include "media/common/remote_address.h"
#include "media/common/silence_timer.h"
#include "media/rist/rist_decoder_proxy.h"
#include "platform/clock.h"

namespace feedrelay {
namespace {

constexpr Duration kUpdateInterval = 20ms;
// For librist's queue, and a round of repair.
constexpr Duration kLiveFinishTime = 300ms;
constexpr int kLastPacketCopyCount = 3;
// A later copy could arrive after a decoder with the shortest buffer has released the packet.
constexpr Duration kMaxCopyDelay = 10ms;

// All senders share the flow ID and the sequence numbers, so a decoder that calls two addresses can bond them.
class RistTransport final : public DecoderTransport {
 public:
  explicit RistTransport(const RistOptions& options) : options_(options) {}

  Result<> start(const Url& url) {
    if (options_.is_listener) {
      return UdpSocket::open(options_.address).map([this](UdpSocket socket) {
        proxy_.emplace(options_, flow_id_, std::move(socket),
                       [this](RistSenders senders) { set_senders(std::move(senders)); });
      });
    }
    remote_.emplace(url.host, url.port);
    return start_sender().map(
        [this] { thread_ = std::jthread([this](const std::stop_token& stop) { follow_receiver(stop); }); });
  }

  std::vector<DecoderId> list_decoders() const override {
    const std::lock_guard lock(mutex_);
    std::vector<DecoderId> decoders;
    for (const auto& [id, sender] : senders_) decoders.push_back(id);
    return decoders;
  }

  std::optional<Duration> get_max_send_delay() const override { return get_buffer_time(); }

  SendResult send_payload(DecoderId decoder, const Payload& payload) override {
    const std::shared_ptr<RistSender> sender = find_sender(decoder);
    if (!sender) return SendResult::kDisconnected;
    const Instant now = read_monotonic_clock();
    if (now - get_buffer_time() > payload.deadline) return SendResult::kExpired;
    // A librist receiver of the simple profile discards a sender's first datagram. Any other discards the copy.
    if (options_.profile == RIST_PROFILE_SIMPLE && !has_sent_)
      sender->send_payload(payload.sequence, payload.release_time, payload.bytes);
    has_sent_ |= !payload.bytes.empty();
    if (payload.deadline == kNever && !payload.bytes.empty())
      last_packet_ = {Buffer(payload.bytes.begin(), payload.bytes.end()), payload.sequence, payload.release_time};
    return sender->send_payload(payload.sequence, payload.release_time, payload.bytes) ? SendResult::kSent
                                                                                       : SendResult::kExpired;
  }

  // librist cannot be asked whether its queue is sent. Without a deadline, this stays for as long as a decoder can ask
  // for repairs.
  std::vector<DecoderId> finish() override {
    std::vector<DecoderId> decoders = list_decoders();
    if (!last_packet_) {
      std::this_thread::sleep_for(kLiveFinishTime);
      return decoders;
    }
    repeat_last_packet();
    const Instant end_time = read_monotonic_clock() + std::max(kLiveFinishTime, options_.get_receive_delay());
    std::this_thread::sleep_for(end_time - read_monotonic_clock());
    std::erase_if(decoders, [&](DecoderId decoder) { return !wait_for_response(decoder, end_time); });
    return decoders;
  }

 private:
  struct SentPacket {
    Buffer bytes;
    uint64_t sequence = 0;
    Instant release_time;
  };

  Duration get_buffer_time() const { return std::chrono::milliseconds(options_.peer.recovery_length_max); }

  // A receiver notices a loss only by a later packet.
  void repeat_last_packet() const {
    for (const DecoderId decoder : list_decoders()) {
      const std::shared_ptr<RistSender> sender = find_sender(decoder);
      for (int count = 0; sender && count < kLastPacketCopyCount; ++count) {
        if (read_monotonic_clock() < last_packet_->release_time + kMaxCopyDelay)
          sender->send_payload(last_packet_->sequence, last_packet_->release_time, last_packet_->bytes);
      }
    }
  }

  // Returns whether `decoder` answers after `earliest_time`. A receiver of the simple profile need not answer at all.
  bool wait_for_response(DecoderId decoder, Instant earliest_time) const {
    for (SilenceTimer timer; const std::shared_ptr<RistSender> sender = find_sender(decoder);
         std::this_thread::sleep_for(kUpdateInterval)) {
      const Instant response_time = sender->get_response_time();
      if (response_time == kLongAgo || response_time > earliest_time) return true;
      timer.update_silence(read_monotonic_clock(), response_time);
      if (timer.has_expired(options_.get_response_timeout())) break;
    }
    return false;
  }

  // Does nothing until the receiver's name has resolved.
  Result<> start_sender() {
    const std::optional<SocketAddress> address = remote_->get_address();
    if (!address) return {};
    RistOptions options = options_;
    options.address = *address;
    return RistSender::start(options, flow_id_).map([this](std::shared_ptr<RistSender> sender) {
      calling_sender_ = std::move(sender);
      if (options_.profile == RIST_PROFILE_SIMPLE) set_senders({{0, calling_sender_}});
    });
  }

  // Lists calling_sender_ while its receiver answers. Replaces it if another address of the receiver is selected.
  void follow_receiver(const std::stop_token& stop) {
    RistSilenceReporter silence_reporter;
    SilenceTimer silence_timer;
    for (DecoderId id = 0; !stop.stop_requested(); std::this_thread::sleep_for(kUpdateInterval)) {
      // The simple profile has no session, and its receivers need not answer.
      if (calling_sender_ && options_.profile == RIST_PROFILE_SIMPLE) return;
      const Instant now = read_monotonic_clock();
      if (calling_sender_) silence_timer.update_silence(now, calling_sender_->get_response_time());
      const bool has_answer = !silence_timer.has_expired(options_.get_response_timeout());
      if (const std::optional<SocketAddress> address = remote_->get_address())
        silence_reporter.update_state(now, has_answer, *address);
      if (has_answer) {
        set_senders({{id, calling_sender_}});
        continue;
      }
      if (!list_decoders().empty()) ++id;
      set_senders({});
      if (!remote_->refresh(now)) continue;
      silence_timer = {};
      if (const Result<> started = start_sender(); !started)
        spdlog::error("cannot call the RIST receiver: {}", started.error().message);
    }
  }

  void set_senders(RistSenders senders) {
    const std::lock_guard lock(mutex_);
    senders_.swap(senders);
  }

  std::shared_ptr<RistSender> find_sender(DecoderId decoder) const {
    const std::lock_guard lock(mutex_);
    const auto entry = senders_.find(decoder);
    return entry != senders_.end() ? entry->second : nullptr;
  }

  const RistOptions options_;
  const uint32_t flow_id_ = static_cast<uint32_t>(Random::draw_system_seed() << 2) | 2;
  mutable std::mutex mutex_;  // Is never held during a call of librist.
  RistSenders senders_;
  bool has_sent_ = false;
  std::optional<SentPacket> last_packet_;  // Of those without a deadline.
  std::optional<RistDecoderProxy> proxy_;
  std::optional<RemoteAddress> remote_;
  std::shared_ptr<RistSender> calling_sender_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<Output>> open_rist_output(Url& url) {
  const Result<RistOptions> options = RistOptions::read(url, RistRole::kOutput);
  if (!options) return tl::unexpected(options.error());
  auto transport = std::make_unique<RistTransport>(*options);
  if (Result<> started = transport->start(url); !started) return tl::unexpected(started.error());
  return std::make_unique<FanOutOutput>(std::move(transport));
}

}  // namespace feedrelay
