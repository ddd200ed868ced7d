#include "media/rist/rist_library_output.h"

#include <spdlog/spdlog.h>

#include <future>
#include <mutex>
#include <thread>

#include "media/common/fan_out_output.h"
#include "media/common/remote_address.h"
#include "media/common/silence_timer.h"
#include "media/rist/rist_decoder_proxy.h"
#include "media/rist/rist_output_proxy.h"
#include "platform/clock.h"

namespace feedrelay {
namespace {

constexpr Duration kUpdateInterval = 20ms;
// For librist's queue, and a round of repair.
constexpr Duration kLiveFinishTime = 300ms;
constexpr int kLastPacketCopyCount = 3;
// A later copy could arrive after a decoder with the shortest buffer has released the packet.
constexpr Duration kMaxCopyDelay = 10ms;
// A sender that runs has sent a packet this long after it has taken it.
constexpr Duration kHandoverTime = 10ms;

// All senders share the flow ID and the sequence numbers, so a decoder that calls two addresses can bond them.
class RistTransport final : public DecoderTransport {
 public:
  RistTransport(const RistOptions& options, uint32_t flow_id) : options_(options), flow_id_(flow_id) {}

  Result<> start(const Url& url) {
    if (options_.is_listener) {
      return UdpSocket::open(options_.address).map([this](UdpSocket socket) {
        proxy_.emplace(options_, flow_id_, std::move(socket), [this](RistSenders senders, Instant library_time) {
          set_senders(std::move(senders));
          library_time_ = library_time;
        });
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

  // Every sender has sent a datagram at this time or later.
  Instant get_library_time() const { return library_time_; }

  SendResult send_payload(DecoderId decoder, const Payload& payload) override {
    const std::shared_ptr<RistSender> sender = find_sender(decoder);
    if (!sender) return SendResult::kDisconnected;
    const Instant now = read_monotonic_clock();
    if (now - options_.get_max_buffer_time() > payload.deadline) return SendResult::kExpired;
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
    return RistOutputProxy::open(*address, options_, flow_id_).map([this](std::unique_ptr<RistOutputProxy> proxy) {
      calling_sender_ = proxy->get_sender();
      calling_proxy_ = std::move(proxy);
      if (options_.profile == RIST_PROFILE_SIMPLE) set_senders({{0, calling_sender_}});
    });
  }

  // Lists calling_sender_ while its receiver answers. Replaces it if another address of the receiver is selected.
  void follow_receiver(const std::stop_token& stop) {
    RistSilenceReporter silence_reporter;
    SilenceTimer silence_timer;
    for (DecoderId id = 0; !stop.stop_requested(); std::this_thread::sleep_for(kUpdateInterval)) {
      const Instant now = read_monotonic_clock();
      library_time_ = calling_proxy_ ? calling_proxy_->get_library_time() : now;
      // The simple profile has no session, and its receivers need not answer.
      if (calling_sender_ && options_.profile == RIST_PROFILE_SIMPLE) continue;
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
  const uint32_t flow_id_;
  std::atomic<Instant> library_time_ = read_monotonic_clock();
  mutable std::mutex mutex_;  // Is never held during a call of librist.
  RistSenders senders_;
  bool has_sent_ = false;
  std::optional<SentPacket> last_packet_;  // Of those without a deadline.
  std::optional<RistDecoderProxy> proxy_;
  std::optional<RemoteAddress> remote_;
  std::unique_ptr<RistOutputProxy> calling_proxy_;
  std::shared_ptr<RistSender> calling_sender_;
  std::jthread thread_;
};

// Passes the parent's requests to a RistTransport, and reports its state.
class RistOutputServer {
 public:
  RistOutputServer(const RistOptions& options, RistTransport& transport, WorkerChannel& channel)
      : options_(options), transport_(transport), channel_(channel) {}

  // Returns only with an error.
  Error run() {
    SilenceTimer library_silence;
    for (Instant status_time = kLongAgo;;) {
      const Instant now = read_monotonic_clock();
      if (now >= status_time) {
        status_time = now + kRistHeartbeatInterval;
        library_silence.update_silence(now, transport_.get_library_time());
        if (library_silence.has_expired(options_.get_keepalive_interval() + kRistStallTimeout))
          return {"librist has stopped sending"};
        send_status(now);
      }
      const std::optional<Bytes> message =
          channel_.receive_message(std::chrono::ceil<std::chrono::milliseconds>(status_time - now));
      if (!message) return {"the parent process has ended"};
      handle_request(*message);
    }
  }

 private:
  void handle_request(Bytes message) {
    if (const auto request = take_rist_message<RistPayloadRequest>(message)) {
      const DecoderTransport::Payload payload{message, request->sequence, from_message_time(request->release_time),
                                              from_message_time(request->deadline)};
      ++request_count_;
      if (transport_.send_payload(request->decoder, payload) == DecoderTransport::SendResult::kExpired)
        ++status_.expired_count;
    } else if (take_rist_message<RistFinishRequest>(message) && !final_decoders_.valid()) {
      final_decoders_ = std::async(std::launch::async, [this] { return transport_.finish(); });
    }
  }

  void send_status(Instant now) {
    request_counts_.emplace_back(now, request_count_);
    for (; request_counts_.front().first + kHandoverTime < std::min(now, transport_.get_library_time());
         request_counts_.pop_front())
      status_.settled_count = request_counts_.front().second;
    const bool is_finished = final_decoders_.valid() && final_decoders_.wait_for(0s) == std::future_status::ready;
    status_.is_finished = is_finished ? 1 : 0;
    const std::vector<DecoderId> decoders = is_finished ? final_decoders_.get() : transport_.list_decoders();
    send_rist_message(channel_, status_,
                      {reinterpret_cast<const uint8_t*>(decoders.data()), decoders.size() * sizeof(DecoderId)});
  }

  const RistOptions& options_;
  RistTransport& transport_;
  WorkerChannel& channel_;
  uint64_t request_count_ = 0;
  std::deque<std::pair<Instant, uint64_t>> request_counts_;  // At each status that is not settled yet.
  RistOutputStatus status_;
  std::shared_future<std::vector<DecoderId>> final_decoders_;
};

}  // namespace

void run_rist_output(const Url& url, const RistOptions& options, uint32_t flow_id, WorkerChannel& channel) {
  RistTransport transport(options, flow_id);
  if (const Result<> started = transport.start(url); !started) exit_rist_worker(channel, started.error());
  RistOutputServer server(options, transport, channel);
  exit_rist_worker(channel, server.run());
}

}  // namespace feedrelay
