#include "media/rist/rist_options.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <span>

#include "media/common/multicast.h"
#include "platform/host_resolver.h"

namespace feedrelay {
namespace {

// librist's default of 100 Mbit/s would stop retransmissions on a faster feed.
constexpr uint32_t kDefaultBandwidthKbps = 1'000'000;
// Five of the longest RTCP intervals that RIST allows.
constexpr Duration kMinResponseTimeout = 500ms;
constexpr int64_t kMaxMilliseconds = 60'000;
// librist divides by the buffer's length. It discards a packet after twice that time, and looks every 5 ms.
constexpr int64_t kMinBufferMs = 20;
// librist converts it to bit/s in 32 bits.
constexpr int64_t kMaxBandwidthKbps = 4'000'000;

template <class Field>
void read_number(UrlOptions& options, UrlOptions::Names names, int64_t minimum, int64_t maximum, Field& field) {
  if (const std::optional<int64_t> value = options.take_integer(names, minimum, maximum))
    field = static_cast<Field>(*value);
}

// Reads `names`, which sets both bounds, and NAME-min and NAME-max. A default bound yields to the other one.
void read_interval(UrlOptions& options, UrlOptions::Names names, int64_t minimum, uint32_t& lower, uint32_t& upper) {
  const std::string lower_name = fmt::format("{}-min", *names.begin());
  const std::string upper_name = fmt::format("{}-max", *names.begin());
  if (const std::optional<int64_t> value = options.take_integer(names, minimum, kMaxMilliseconds))
    lower = upper = static_cast<uint32_t>(*value);
  const std::optional<int64_t> lower_value = options.take_integer({lower_name}, 0, kMaxMilliseconds);
  const std::optional<int64_t> upper_value = options.take_integer({upper_name}, minimum, kMaxMilliseconds);
  upper = static_cast<uint32_t>(upper_value.value_or(std::max<int64_t>(upper, lower_value.value_or(0))));
  lower = static_cast<uint32_t>(lower_value.value_or(std::min(lower, upper)));
  if (lower > upper) options.add_error(fmt::format("URL option \"{}\" exceeds \"{}\"", lower_name, upper_name));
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
  read_interval(options, {"buffer", "buffer_size"}, kMinBufferMs, peer.recovery_length_min, peer.recovery_length_max);
  read_interval(options, {"rtt"}, 0, peer.recovery_rtt_min, peer.recovery_rtt_max);
  read_number(options, {"reorder-buffer"}, 0, kMaxMilliseconds, peer.recovery_reorder_buffer);
  read_number(options, {"session-timeout"}, 0, kMaxMilliseconds, peer.session_timeout);
  read_number(options, {"keepalive-interval"}, 0, kMaxMilliseconds, peer.keepalive_interval);
  peer.recovery_maxbitrate = kDefaultBandwidthKbps;
  read_number(options, {"bandwidth"}, 1, kMaxBandwidthKbps, peer.recovery_maxbitrate);
  read_number(options, {"congestion-control"}, 0, RIST_CONGESTION_CONTROL_MODE_AGGRESSIVE,
              peer.congestion_control_mode);
  // librist replaces other counts with its defaults.
  read_number(options, {"min-retries"}, 2, 100, peer.min_retries);
  read_number(options, {"max-retries"}, 2, 100, peer.max_retries);
  read_number(options, {"timing-mode"}, 0, RIST_TIMING_MODE_RTC, peer.timing_mode);
}

void read_encryption_options(UrlOptions& options, RistOptions& result) {
  rist_peer_config& peer = result.peer;
  read_text(options, {"secret"}, peer.secret);
  const bool has_secret = peer.secret[0] != '\0';
  peer.key_size = has_secret ? 128 : 0;
  read_number(options, {"aes-type", "encryption"}, 0, 256, peer.key_size);
  read_number(options, {"key-rotation"}, 0, INT32_MAX, peer.key_rotation);
  // The header of a RIST packet has one bit for the key's size.
  if (has_secret ? peer.key_size != 128 && peer.key_size != 256 : peer.key_size != 0) {
    options.add_error("URL option \"aes-type\" must be 128 or 256, and needs \"secret\"");
  }
  if (has_secret && result.profile == RIST_PROFILE_SIMPLE) options.add_error("RIST's simple profile has no encryption");
}

void check_role(UrlOptions& options, const RistOptions& result, RistRole role) {
  if (result.profile == RIST_PROFILE_SIMPLE && result.is_listener != (role == RistRole::kInput))
    options.add_error("with RIST's simple profile, an input must listen and an output must call");
  // In mode 1, librist aborts on a retransmission after reordering. In mode 2, it compares two different clocks.
  if (role == RistRole::kInput && result.peer.timing_mode != RIST_TIMING_MODE_SOURCE)
    options.add_error("URL option \"timing-mode\" must be 0 for an input");
}

// librist ignores miface when it sends.
void check_multicast_route(Url& url, const std::string& interface_name) {
  const std::optional<SocketAddress> host = parse_numeric_host(url.host);
  if (interface_name.empty() || !host || !is_multicast(*host)) return;
  const Result<MulticastInterface> interface = MulticastInterface::find({host->ip, url.port}, interface_name);
  if (!interface) return url.options.add_error(interface.error().message, interface.error().is_transient);
  if (!interface->is_route_elsewhere()) return;
  url.options.add_error(
      "librist sends by the host's routes, and the route to the multicast group does not "
      "lead over the interface of URL option \"miface\"; add such a route");
}

}  // namespace

// The options are not left to librist's URL parser, which ignores wrong ones and logs the URL with its secret.
Result<RistOptions> RistOptions::read(Url& url, RistRole role) {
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
  result.interface = options.take_text({"miface"}).value_or("");
  // RTCP has the next port, and librist aborts if that is 0.
  read_number(options, {"virt-dst-port"}, 0, UINT16_MAX - 1, result.virtual_port);
  if (result.virtual_port != 0) result.peer.virt_dst_port = result.virtual_port;
  if (result.profile == RIST_PROFILE_SIMPLE) result.virtual_port = 0;
  // A context has one peer, so there is nothing to balance. With a weight, librist omits the first packet.
  options.take_integer({"weight"}, 0, INT32_MAX);
  options.ignore_options(
      {"verbose-level", "log_level", "fifo_size", "overrun_nonfatal", "pkt_size", "return-bandwidth"});
  result.is_listener = url.has_at_sign || url.host.empty();
  check_role(options, result, role);
  if (!result.is_listener) check_multicast_route(url, result.interface);
  if (!result.is_listener) return options.finish().map([&] { return result; });
  return options.finish()
      .and_then([&] { return resolve_address(url.host, url.port); })
      .map([&](const SocketAddress& address) {
        result.address = address;
        return result;
      });
}

Duration RistOptions::get_receive_delay() const {
  return std::chrono::milliseconds((peer.recovery_length_min + peer.recovery_length_max) / 2);
}

Duration RistOptions::get_response_timeout() const {
  return std::max<Duration>(kMinResponseTimeout,
                            std::chrono::milliseconds(std::max(peer.recovery_length_max, peer.session_timeout)));
}

}  // namespace feedrelay
