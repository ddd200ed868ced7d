#include "media/rist_input.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "media/remote_address.h"
#include "media/rist_context.h"
#include "media/wildcard_listener.h"
#include "runtime/clock.h"
#include "runtime/native_address.h"

namespace feedrelay {
namespace {

constexpr Duration kReadTimeout = 20ms;
// Saves a wake-up per packet.
constexpr Duration kReadInterval = 1ms;
// How late librist's statistics may be.
constexpr Duration kStatisticsTimeout = 500ms;
constexpr size_t kMaxFlowCount = 64;

// A packet's arrival time is when librist releases it from its recovery buffer.
class RistInput final : public Input, private RistReceiverListener {
 public:
  RistInput(const RistOptions& options, const Url& url, EventLoop& loop, InputListener& listener)
      : options_(options), remote_(url.host, url.port), poster_(loop, listener) {}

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
    const std::optional<SocketAddress> address = options_.is_listener ? options_.address : remote_.get_address();
    if (!address) return {};
    Result<RistContext> context = start_rist_receiver(options_, *this);
    if (!context) return tl::unexpected(context.error());
    context_ = std::move(*context);
    const auto add_peer = [this](const SocketAddress& peer_address) {
      return add_rist_peer(context_.get(), options_, peer_address);
    };
    if (!options_.is_listener || !is_wildcard(options_.address)) return add_peer(*address);
    // The simple profile has its RTCP on the next port.
    return WildcardListener::open(options_.address, options_.profile == RIST_PROFILE_SIMPLE ? 2 : 1, add_peer)
        .map([this](WildcardListener listener) { wildcard_ = std::move(listener); });
  }

  void forward_packets() {
    poster_.post_packets(take_packets());
    if (wildcard_) wildcard_->bind_dialled_addresses();
    if (!options_.is_listener) follow_sender(read_monotonic_clock());
    std::this_thread::sleep_for(kReadInterval);
  }

  void follow_sender(Instant now) {
    const bool has_answer = now <= session_time_.load() + options_.get_receive_delay() + kStatisticsTimeout;
    if (const std::optional<SocketAddress> address = remote_.get_address())
      silence_reporter_.update_state(now, has_answer, *address);
    if (has_answer || !remote_.refresh(now)) return;
    if (const Result<> opened = open_context(); !opened)
      spdlog::error("cannot call the RIST sender: {}", opened.error().message);
  }

  InputPackets take_packets() {
    std::unique_lock lock(mutex_);
    has_packets_.wait_for(lock, kReadTimeout, [this] { return !packets_.empty(); });
    return std::exchange(packets_, {});
  }

  void on_block(const rist_data_block& block) override {
    const auto* payload = static_cast<const uint8_t*>(block.payload);
    const std::lock_guard lock(mutex_);
    packets_.push_back({.arrival_time = read_monotonic_clock(),
                        .payload = Buffer(payload, payload + block.payload_len),
                        .source = {.stream_id = block.flow_id},
                        .lost_count = count_skipped_packets(block)});
    has_packets_.notify_one();
  }

  void on_statistics(const rist_stats_receiver_flow& /*statistics*/) override {
    session_time_ = read_monotonic_clock();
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
  std::atomic<Instant> session_time_ = kLongAgo;  // When librist last had a sender's session.
  RistSilenceReporter silence_reporter_;
  std::mutex mutex_;  // For packets_ and sequences_.
  std::condition_variable has_packets_;
  InputPackets packets_;
  std::map<uint32_t, uint16_t> sequences_;  // The last of each flow.
  RistContext context_;
  std::optional<WildcardListener> wildcard_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<Input>> open_rist_input(Url& url, EventLoop& loop, InputListener& listener) {
  const Result<RistOptions> options = RistOptions::read(url, RistRole::kInput);
  if (!options) return tl::unexpected(options.error());
  auto input = std::make_unique<RistInput>(*options, url, loop, listener);
  if (Result<> started = input->start_receiving(); !started) return tl::unexpected(started.error());
  return input;
}

}  // namespace feedrelay
