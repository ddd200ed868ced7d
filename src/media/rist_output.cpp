#include "media/rist_output.h"

#include <spdlog/spdlog.h>

#include <mutex>
#include <thread>

#include "base/random.h"
#include "media/fan_out_output.h"
#include "media/remote_address.h"
#include "media/rist_decoder_proxy.h"
#include "runtime/clock.h"

namespace feedrelay {
namespace {

constexpr Duration kUpdateInterval = 20ms;

// All senders share the flow ID and the sequence numbers, so a decoder that calls two addresses can bond them.
class RistOutput final : public FanOutOutput {
 public:
  explicit RistOutput(const RistOptions& options) : options_(options) {}

  Result<> start(const Url& url) {
    if (options_.is_listener && options_.profile != RIST_PROFILE_SIMPLE) {
      return UdpSocket::open(options_.address).map([this](UdpSocket socket) {
        proxy_.emplace(options_, flow_id_, std::move(socket),
                       [this](RistSenders senders) { set_senders(std::move(senders)); });
      });
    }
    return RistSender::start(options_, flow_id_).map([&](std::shared_ptr<RistSender> sender) {
      // The simple profile has no session, and its receivers need not answer.
      if (options_.profile == RIST_PROFILE_SIMPLE) return set_senders({{0, std::move(sender)}});
      thread_ = std::jthread([this, host = url.host, sender = std::move(sender)](const std::stop_token& stop) mutable {
        follow_receiver(stop, RemoteAddress(host, options_.address), std::move(sender));
      });
    });
  }

  // librist cannot be asked whether its queue is sent. This leaves time for that, and for a round of repair.
  Result<> finish() override {
    std::this_thread::sleep_for(300ms);
    return {};
  }

 private:
  // Lists `sender` while its receiver answers. Replaces it if the receiver's name resolves to another address.
  void follow_receiver(const std::stop_token& stop, RemoteAddress remote, std::shared_ptr<RistSender> sender) {
    RistSilenceReporter silence_reporter;
    for (DecoderId id = 0; !stop.stop_requested(); std::this_thread::sleep_for(kUpdateInterval)) {
      const Instant now = read_monotonic_clock();
      const bool has_answer = now <= sender->get_response_time() + options_.get_response_timeout();
      silence_reporter.update_state(now, has_answer, remote.get_address());
      if (has_answer) {
        set_senders({{id, sender}});
        continue;
      }
      if (!list_decoders(now).empty()) ++id;
      set_senders({});
      if (!remote.refresh(now)) continue;
      RistOptions options = options_;
      options.address = remote.get_address();
      if (Result<std::unique_ptr<RistSender>> started = RistSender::start(options, flow_id_)) {
        sender = std::move(*started);
      } else {
        spdlog::error("cannot call {}: {}", options.address.to_string(), started.error().message);
      }
    }
  }

  void set_senders(RistSenders senders) {
    const std::lock_guard lock(mutex_);
    senders_.swap(senders);
  }

  std::vector<DecoderId> list_decoders(Instant /*now*/) override {
    const std::lock_guard lock(mutex_);
    std::vector<DecoderId> decoders;
    for (const auto& [id, sender] : senders_) decoders.push_back(id);
    return decoders;
  }

  bool send_payload(DecoderId decoder, uint64_t sequence, Bytes payload) override {
    const std::lock_guard lock(mutex_);
    const auto entry = senders_.find(decoder);
    return entry != senders_.end() && entry->second->send_payload(sequence, payload);
  }

  const RistOptions options_;
  const uint32_t flow_id_ = static_cast<uint32_t>(Random::draw_system_seed() << 2) | 2;
  std::mutex mutex_;
  RistSenders senders_;
  std::optional<RistDecoderProxy> proxy_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<Output>> open_rist_output(Url& url) {
  const Result<RistOptions> options = RistOptions::read(url);
  if (!options) return tl::unexpected(options.error());
  auto output = std::make_unique<RistOutput>(*options);
  if (Result<> started = output->start(url); !started) return tl::unexpected(started.error());
  return output;
}

}  // namespace feedrelay
