#include "media/rist/rist_context.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include "platform/clock.h"

namespace feedrelay {
namespace {

constexpr int kStatisticsIntervalMs = 100;
// A sender of librist sends 101 packets of a burst per interval. Its default of 5 ms allows only 210 Mbit/s.
constexpr int kSendIntervalMs = 1;
constexpr Duration kSilenceWarningTime = 2s;

int log_library_message(void* /*context*/, rist_log_level /*level*/, const char* message) {
  spdlog::debug("librist: {}", std::string(absl::StripAsciiWhitespace(message)));
  return 0;
}

rist_logging_settings* get_logging_settings() {
  static rist_logging_settings settings{.log_level = RIST_LOG_WARN, .log_cb = log_library_message, .log_socket = -1};
  return &settings;
}

// librist's clock is CLOCK_MONOTONIC in the format of NTP, plus the 70 years from 1900 to 1970.
uint64_t to_library_time(Instant time) {
  constexpr uint64_t kOffsetSeconds = 2'208'988'800;
  const Duration elapsed = time.time_since_epoch() - read_monotonic_clock_lead();
  const uint64_t fraction = (static_cast<uint64_t>((elapsed % 1s).count()) << 32) / 1'000'000'000;
  return (kOffsetSeconds + static_cast<uint64_t>(elapsed / 1s)) << 32 | fraction;
}

Result<> start_context(rist_ctx* context) {
  if (context != nullptr && rist_start(context) == 0) return {};
  return make_error("librist cannot start (--log-level debug shows the cause)");
}

}  // namespace

Result<RistContext> start_rist_receiver(const RistOptions& options, RistReceiverListener& listener) {
  rist_ctx* created_context = nullptr;
  rist_receiver_create(&created_context, RIST_PROFILE_MAIN, get_logging_settings());
  RistContext context(created_context);
  // librist frees a flow's output queue while another thread may read it, so the callback replaces that queue.
  rist_receiver_set_output_fifo_size(context.get(), 0);
  // A sender must support both formats, but GStreamer answers range NACKs for only one of its bonded links.
  if (options.profile == RIST_PROFILE_SIMPLE) rist_receiver_nack_type_set(context.get(), RIST_NACK_BITMASK);
  const auto pass_block = [](void* target, rist_data_block* block) {
    static_cast<RistReceiverListener*>(target)->on_block(*block);
    rist_receiver_data_block_free2(&block);
    return 0;
  };
  const auto pass_statistics = [](void* target, const rist_stats* statistics) {
    static_cast<RistReceiverListener*>(target)->on_statistics(statistics->stats.receiver_flow);
    return rist_stats_free(statistics);
  };
  rist_receiver_data_callback_set2(context.get(), pass_block, &listener);
  // This is librist's default. It abandons all repairs if more packets are missing than received in one interval.
  rist_stats_callback_set(context.get(), static_cast<int>(options.get_receive_delay() / 1ms), pass_statistics,
                          &listener);
  return start_context(context.get()).map([&] { return std::move(context); });
}

Result<> add_rist_peer(rist_ctx* context, const RistOptions& options, const SocketAddress& address) {
  rist_peer_config config = options.peer;
  fmt::format("rist://{}{}", options.is_listener ? "@" : "", address.to_string())
      .copy(config.address, sizeof config.address - 1);
  if (rist_peer* peer = nullptr; rist_peer_create(context, &peer, &config) == 0) return {};
  return make_error("librist cannot open the address; it may be in use (--log-level debug shows the cause)");
}

void RistSilenceReporter::update_state(Instant now, bool has_answer, const SocketAddress& address) {
  if (has_answer || !warning_time_) warning_time_ = now + kSilenceWarningTime;
  if (now < *warning_time_) return;
  warning_time_ = kNever;
  spdlog::warn("the RIST peer {} does not answer: it is down, or its secret or profile differs; still trying",
               address.to_string());
}

Result<std::unique_ptr<RistSender>> RistSender::start(const RistOptions& options, uint32_t flow_id) {
  std::unique_ptr<RistSender> sender(new RistSender);
  rist_ctx* context = nullptr;
  rist_sender_create(&context, options.profile, flow_id, get_logging_settings());
  sender->context_.reset(context);
  rist_jitter_max_set(context, kSendIntervalMs);
  // librist's connection callback never reports that a receiver that it calls has left.
  const auto read_statistics = [](void* self, const rist_stats* statistics) {
    if (statistics->stats.sender_peer.received > 0)
      static_cast<RistSender*>(self)->response_time_ = read_monotonic_clock();
    return rist_stats_free(statistics);
  };
  rist_stats_callback_set(context, kStatisticsIntervalMs, read_statistics, sender.get());
  return add_rist_peer(context, options, options.address).and_then([&] { return start_context(context); }).map([&] {
    return std::move(sender);
  });
}

bool RistSender::send_payload(uint64_t sequence, Instant release_time, Bytes payload) {
  const rist_data_block block{.payload = payload.data(),
                              .payload_len = payload.size(),
                              .ts_ntp = to_library_time(release_time),
                              .seq = sequence,
                              .flags = RIST_DATA_FLAGS_USE_SEQ};
  return payload.empty() || rist_sender_data_write(context_.get(), &block) >= 0;
}

}  // namespace feedrelay
