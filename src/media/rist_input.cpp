#include "media/rist_input.h"

#include <spdlog/spdlog.h>

#include <map>
#include <thread>

#include "media/remote_address.h"
#include "media/rist_context.h"
#include "media/wildcard_listener.h"
#include "runtime/clock.h"
#include "runtime/native_address.h"

namespace feedrelay {
namespace {

constexpr int kReadTimeoutMs = 100;
// Saves a wake-up per packet.
constexpr Duration kReadInterval = 1ms;
constexpr size_t kMaxBlocksPerRead = 256;
constexpr size_t kMaxFlowCount = 64;

// A packet's arrival time is when librist releases it from its recovery buffer.
class RistInput final : public Input {
 public:
  RistInput(const RistOptions& options, const Url& url, EventLoop& loop, InputListener& listener)
      : options_(options), remote_(url.host, options.address), poster_(loop, listener) {}

  Result<> start_receiving() {
    return open_context().map([this] {
      thread_ = std::jthread([this](const std::stop_token& stop) {
        while (!stop.stop_requested()) forward_packets();
      });
    });
  }

 private:
  // Keeps the previous context if it fails to start another.
  Result<> open_context() {
    Result<RistContext> context = start_rist_receiver(options_);
    if (!context) return tl::unexpected(context.error());
    context_ = std::move(*context);
    has_session_ = false;
    const auto note_session = [](void* self, rist_peer* /*peer*/, rist_connection_status /*status*/) {
      static_cast<RistInput*>(self)->has_session_ = true;
    };
    rist_connection_status_callback_set(context_.get(), note_session, this);
    const auto add_peer = [this](const SocketAddress& address) {
      return add_rist_peer(context_.get(), options_, address);
    };
    if (!options_.is_listener || !is_wildcard(options_.address)) return add_peer(remote_.get_address());
    // The simple profile has its RTCP on the next port.
    return WildcardListener::open(options_.address, options_.profile == RIST_PROFILE_SIMPLE ? 2 : 1, add_peer)
        .map([this](WildcardListener listener) { wildcard_ = std::move(listener); });
  }

  void forward_packets() {
    InputPackets packets = read_blocks();
    const bool is_drained = packets.size() < kMaxBlocksPerRead;
    if (!packets.empty()) arrival_time_ = packets.back().arrival_time;
    poster_.post_packets(std::move(packets));
    if (!is_drained) return;
    if (wildcard_) wildcard_->bind_dialled_addresses();
    if (!options_.is_listener) follow_sender(read_monotonic_clock());
    std::this_thread::sleep_for(kReadInterval);
  }

  void follow_sender(Instant now) {
    silence_reporter_.update_state(now, has_session_, remote_.get_address());
    if (now < arrival_time_ + options_.get_response_timeout() || !remote_.refresh(now)) return;
    arrival_time_ = now;
    if (const Result<> opened = open_context(); !opened)
      spdlog::error("cannot call {}: {}", remote_.get_address().to_string(), opened.error().message);
  }

  InputPackets read_blocks() {
    InputPackets packets;
    while (packets.size() < kMaxBlocksPerRead) {
      rist_data_block* block = nullptr;
      if (rist_receiver_data_read2(context_.get(), &block, packets.empty() ? kReadTimeoutMs : 0) <= 0 ||
          block == nullptr)
        break;
      const auto* payload = static_cast<const uint8_t*>(block->payload);
      packets.push_back({.arrival_time = read_monotonic_clock(),
                         .payload = Buffer(payload, payload + block->payload_len),
                         .source = {.stream_id = block->flow_id},
                         .lost_count = count_skipped_packets(*block)});
      rist_receiver_data_block_free2(&block);
    }
    return packets;
  }

  // Unlike librist's statistics, the sequence numbers also show what it dropped as too old or for a full queue.
  uint32_t count_skipped_packets(const rist_data_block& block) {
    if (sequences_.size() > kMaxFlowCount) sequences_.clear();
    const auto sequence = static_cast<uint16_t>(block.seq);
    uint16_t& previous_sequence = sequences_.try_emplace(block.flow_id, sequence).first->second;
    const auto step = static_cast<int16_t>(sequence - std::exchange(previous_sequence, sequence));
    return step > 1 ? static_cast<uint32_t>(step - 1) : 0;
  }

  RistOptions options_;
  RemoteAddress remote_;
  PacketPoster poster_;
  std::atomic<bool> has_session_ = false;  // A sender has answered this context.
  RistSilenceReporter silence_reporter_;
  RistContext context_;
  std::optional<WildcardListener> wildcard_;
  Instant arrival_time_ = kLongAgo;
  std::map<uint32_t, uint16_t> sequences_;  // The last of each flow.
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<Input>> open_rist_input(Url& url, EventLoop& loop, InputListener& listener) {
  const Result<RistOptions> options = RistOptions::read(url);
  if (!options) return tl::unexpected(options.error());
  auto input = std::make_unique<RistInput>(*options, url, loop, listener);
  if (Result<> started = input->start_receiving(); !started) return tl::unexpected(started.error());
  return input;
}

}  // namespace feedrelay
