#include "media/rist_options.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <span>

namespace feedrelay {
namespace {

// librist's default of 100 Mbit/s would stop retransmissions on a faster feed.
constexpr uint32_t kDefaultBandwidthKbps = 1'000'000;
// Five of the longest RTCP intervals that RIST allows.
constexpr Duration kMinResponseTimeout = 500ms;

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

}  // namespace

// The options are not left to librist's URL parser, which ignores wrong ones and logs the URL with its secret.
Result<RistOptions> RistOptions::read(Url& url) {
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
  result.is_listener = url.has_at_sign || url.host.empty();
  return options.finish()
      .and_then([&] { return resolve_address(url.host, url.port); })
      .map([&](const SocketAddress& address) {
        result.address = address;
        return result;
      });
}

Duration RistOptions::get_response_timeout() const {
  return std::max<Duration>(kMinResponseTimeout,
                            std::chrono::milliseconds(std::max(peer.recovery_length_max, peer.session_timeout)));
}

}  // namespace feedrelay
