#include "media/rist_endpoint.h"

#include <absl/strings/ascii.h>
#include <librist/librist.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <thread>

#include "runtime/clock.h"

namespace feedrelay {
namespace {

constexpr int kReadTimeoutMs = 100;
// Saves a wake-up per packet.
constexpr Duration kReadInterval = 1ms;
constexpr size_t kMaxBlocksPerRead = 256;
// Over a second at 200 Mbit/s. librist needs a power of two.
constexpr uint32_t kReceiveQueueSize = 32768;
// librist's default of 100 Mbit/s would stop retransmissions on a faster feed.
constexpr uint32_t kDefaultBandwidthKbps = 1'000'000;

struct RistOptions {
  rist_profile profile = RIST_PROFILE_MAIN;
  rist_peer_config peer{};
};

struct ContextDeleter {
  void operator()(rist_ctx* context) const { rist_destroy(context); }
};
using RistContext = std::unique_ptr<rist_ctx, ContextDeleter>;

template <class Field>
void read_number(UrlOptions& options, UrlOptions::Names names, int64_t maximum, Field& field) {
  if (const std::optional<int64_t> value = options.take_integer(names, 0, maximum)) field = static_cast<Field>(*value);
}

void read_text(UrlOptions& options, UrlOptions::Names names, std::span<char> field) {
  const std::string value = options.take_text(names).value_or("");
  if (value.size() >= field.size()) {
    options.add_error(
        fmt::format("URL option \"{}\" must have at most {} characters", *names.begin(), field.size() - 1));
  }
  value.copy(field.data(), field.size() - 1);
}

void read_recovery_options(UrlOptions& options, rist_peer_config& peer) {
  constexpr int64_t kMaxMilliseconds = 60'000;
  read_number(options, {"buffer", "buffer_size"}, kMaxMilliseconds, peer.recovery_length_max);
  peer.recovery_length_min = peer.recovery_length_max;
  read_number(options, {"buffer-min"}, kMaxMilliseconds, peer.recovery_length_min);
  read_number(options, {"buffer-max"}, kMaxMilliseconds, peer.recovery_length_max);
  if (const std::optional<int64_t> round_trip = options.take_integer({"rtt"}, 0, kMaxMilliseconds)) {
    peer.recovery_rtt_min = peer.recovery_rtt_max = static_cast<uint32_t>(*round_trip);
  }
  read_number(options, {"rtt-min"}, kMaxMilliseconds, peer.recovery_rtt_min);
  read_number(options, {"rtt-max"}, kMaxMilliseconds, peer.recovery_rtt_max);
  read_number(options, {"reorder-buffer"}, kMaxMilliseconds, peer.recovery_reorder_buffer);
  read_number(options, {"session-timeout"}, kMaxMilliseconds, peer.session_timeout);
  read_number(options, {"keepalive-interval"}, kMaxMilliseconds, peer.keepalive_interval);
  peer.recovery_maxbitrate = kDefaultBandwidthKbps;
  read_number(options, {"bandwidth"}, INT32_MAX, peer.recovery_maxbitrate);
  read_number(options, {"return-bandwidth"}, INT32_MAX, peer.recovery_maxbitrate_return);
  read_number(options, {"congestion-control"}, RIST_CONGESTION_CONTROL_MODE_AGGRESSIVE, peer.congestion_control_mode);
  read_number(options, {"min-retries"}, 255, peer.min_retries);
  read_number(options, {"max-retries"}, 255, peer.max_retries);
  read_number(options, {"timing-mode"}, RIST_TIMING_MODE_RTC, peer.timing_mode);
}

void read_encryption_options(UrlOptions& options, RistOptions& result) {
  rist_peer_config& peer = result.peer;
  read_text(options, {"secret"}, peer.secret);
  const bool has_secret = peer.secret[0] != '\0';
  peer.key_size = has_secret ? 128 : 0;
  read_number(options, {"aes-type", "encryption"}, 256, peer.key_size);
  read_number(options, {"key-rotation"}, INT32_MAX, peer.key_rotation);
  if (has_secret ? peer.key_size != 128 && peer.key_size != 192 && peer.key_size != 256 : peer.key_size != 0) {
    options.add_error("URL option \"aes-type\" must be 128, 192 or 256, and needs \"secret\"");
  }
  if (has_secret && result.profile == RIST_PROFILE_SIMPLE) options.add_error("RIST's simple profile has no encryption");
}

// The options are not left to librist's URL parser, which ignores wrong ones and logs the URL with its secret.
Result<RistOptions> read_rist_options(Url& url) {
  RistOptions result;
  rist_peer_config_defaults_set(&result.peer);
  UrlOptions& options = url.options;
  const std::string profile = absl::AsciiStrToLower(options.take_text({"profile", "rist_profile"}).value_or("main"));
  if (profile == "simple" || profile == "0") {
    result.profile = RIST_PROFILE_SIMPLE;
    if (url.port % 2 != 0) options.add_error("RIST's simple profile needs an even port");
  } else if (profile != "main" && profile != "1") {
    options.add_error("URL option \"profile\" must be simple (0) or main (1)");
  }
  read_recovery_options(options, result.peer);
  read_encryption_options(options, result);
  read_text(options, {"cname"}, result.peer.cname);
  read_text(options, {"miface"}, result.peer.miface);
  read_number(options, {"virt-dst-port"}, UINT16_MAX, result.peer.virt_dst_port);
  read_number(options, {"weight"}, INT32_MAX, result.peer.weight);
  options.ignore_options({"verbose-level", "log_level", "fifo_size", "overrun_nonfatal", "pkt_size"});
  if (url.host.empty()) {
    url.host = "0.0.0.0";
    url.has_at_sign = true;
  }
  url.to_string().copy(result.peer.address, sizeof result.peer.address - 1);
  return options.finish().map([&] { return result; });
}

rist_logging_settings* get_logging_settings() {
  static rist_logging_settings settings{.log_level = RIST_LOG_WARN,
                                        .log_cb =
                                            [](void* /*context*/, rist_log_level /*level*/, const char* message) {
                                              spdlog::debug("librist: {}",
                                                            std::string(absl::StripAsciiWhitespace(message)));
                                              return 0;
                                            },
                                        .log_socket = -1};
  return &settings;
}

Result<> start_context(rist_ctx* context, const RistOptions& options) {
  rist_peer* peer = nullptr;
  if (context != nullptr && rist_peer_create(context, &peer, &options.peer) == 0 && rist_start(context) == 0) return {};
  return make_error("librist cannot open the address; it may be in use or unknown (--log-level debug shows the cause)");
}

// A packet's arrival time is when librist releases it from its recovery buffer.
class RistInput final : public Input {
 public:
  RistInput(RistContext context, EventLoop& loop, InputListener& listener)
      : poster_(loop, listener), context_(std::move(context)), thread_([this](const std::stop_token& stop) {
          while (!stop.stop_requested()) {
            InputPackets packets = read_blocks();
            const bool is_drained = packets.size() < kMaxBlocksPerRead;
            poster_.post_packets(std::move(packets));
            if (is_drained) std::this_thread::sleep_for(kReadInterval);
          }
        }) {}

 private:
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
                         .source = {.stream_id = block->flow_id}});
      rist_receiver_data_block_free2(&block);
    }
    return packets;
  }

  PacketPoster poster_;
  RistContext context_;
  std::jthread thread_;
};

class RistOutput final : public Output {
 public:
  Result<> start(const RistOptions& options) {
    rist_ctx* context = nullptr;
    rist_sender_create(&context, options.profile, 0, get_logging_settings());
    context_.reset(context);
    // The simple profile has no session, and its receivers need not answer.
    peer_count_ = options.profile == RIST_PROFILE_SIMPLE ? 1 : 0;
    if (peer_count_ == 0) rist_connection_status_callback_set(context, count_peers, this);
    return start_context(context, options);
  }

  bool is_connected(Instant /*now*/) override { return peer_count_ > 0; }

  Result<size_t> write(Instant /*now*/, Instant deadline, std::span<const Bytes> payloads) override {
    size_t count = 0;
    for (const Bytes payload : payloads) {
      if (read_monotonic_clock() >= deadline) break;
      const rist_data_block block{.payload = payload.data(), .payload_len = payload.size()};
      if (!payload.empty() && rist_sender_data_write(context_.get(), &block) < 0) break;
      ++count;
    }
    return count;
  }

  // librist cannot be asked whether its queue is sent. This leaves time for that, and for a round of repair.
  Result<> finish() override {
    std::this_thread::sleep_for(300ms);
    return {};
  }

 private:
  static void count_peers(void* output, rist_peer* /*peer*/, rist_connection_status status) {
    std::atomic<int>& peer_count = static_cast<RistOutput*>(output)->peer_count_;
    const bool is_new = status == RIST_CONNECTION_ESTABLISHED || status == RIST_CLIENT_CONNECTED;
    peer_count = std::max(0, peer_count + (is_new ? 1 : -1));
  }

  std::atomic<int> peer_count_ = 0;
  RistContext context_;
};

}  // namespace

Result<std::unique_ptr<Input>> open_rist_input(Url& url, EventLoop& loop, InputListener& listener) {
  const Result<RistOptions> options = read_rist_options(url);
  if (!options) return tl::unexpected(options.error());
  rist_ctx* created_context = nullptr;
  rist_receiver_create(&created_context, options->profile, get_logging_settings());
  RistContext context(created_context);
  rist_receiver_set_output_fifo_size(context.get(), kReceiveQueueSize);
  if (Result<> started = start_context(context.get(), *options); !started) return tl::unexpected(started.error());
  return std::make_unique<RistInput>(std::move(context), loop, listener);
}

Result<std::unique_ptr<Output>> open_rist_output(Url& url) {
  auto output = std::make_unique<RistOutput>();
  const Result<> started =
      read_rist_options(url).and_then([&](const RistOptions& options) { return output->start(options); });
  if (!started) return tl::unexpected(started.error());
  return output;
}

}  // namespace feedrelay
