#include "media/srt/srt_options.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include "platform/host_resolver.h"
#include "platform/native_address.h"
#include "transport/srt/srt_packet.h"

namespace feedrelay {
namespace {

// A latency of 20 s at 35 Mbit/s. libsrt's default holds 2.4 s. It allocates packets only as they are queued.
constexpr int32_t kBufferPackets = 65536;
constexpr int32_t kBufferBytesPerPacket = 1472;
// libsrt's default of 64 KiB is less than what Linux queues for one unresolved ARP entry.
constexpr int32_t kUdpSendBufferBytes = 4 << 20;
// libsrt does not fragment a handshake, which has up to this many bytes beside the stream ID.
constexpr int64_t kMaxHandshakeBytes = 400;
// libsrt accepts a larger option, and then rejects the handshake if both ends have one.
constexpr int64_t kMaxMssBytes = 1500;
// libsrt rounds the send buffer down to whole packets, and accepts a size of none.
constexpr int64_t kMinSendBufferBytes = int64_t{32} * kBufferBytesPerPacket;
// libsrt multiplies a rate by its overhead in percent.
constexpr int64_t kMaxBytesPerSecond = int64_t{1} << 40;
constexpr int64_t kMinKeyRefreshPackets = 16;
// libsrt creates the next key only at an acknowledgement within this many packets before the switch. Without one, it
// switches to a key that does not exist.
constexpr int32_t kMinKeyAnnouncementPackets = kBufferPackets;

// Moves URL options into a list of socket options.
class SocketOptionReader {
 public:
  SocketOptionReader(UrlOptions& options, std::vector<SrtSocketOption>& list) : options_(options), list_(list) {}

  template <class Value>
  void add_value(std::string_view name, SRT_SOCKOPT id, Value value) {
    list_.push_back({std::string(name), id, std::string(reinterpret_cast<const char*>(&value), sizeof value)});
  }
  template <class Integer = int32_t>
  std::optional<int64_t> read_integer(UrlOptions::Names names, SRT_SOCKOPT id, int64_t minimum = -1,
                                      int64_t maximum = INT32_MAX) {
    const std::optional<int64_t> value = options_.take_integer(names, minimum, maximum);
    if (value) add_value(*names.begin(), id, static_cast<Integer>(*value));
    return value;
  }
  // Raises a positive value to `safe_count`. Returns the URL's value, or 0.
  int64_t read_packet_count(std::string_view name, SRT_SOCKOPT id, int32_t safe_count, int64_t minimum = 0) {
    const int64_t count = options_.take_integer({name}, minimum, INT32_MAX).value_or(0);
    if (count <= 0) return 0;
    if (count < safe_count)
      spdlog::warn("URL option \"{}\" is raised from {} to {}, which libsrt needs", name, count, safe_count);
    add_value(name, id, std::max(static_cast<int32_t>(count), safe_count));
    return count;
  }
  void read_latency(UrlOptions::Names names, SRT_SOCKOPT id) {
    const std::optional<int64_t> value = options_.take_integer(names, -1, 60'000'000);
    if (value) add_value(*names.begin(), id, static_cast<int32_t>(parse_srt_latency(*value) / 1ms));
  }
  void read_boolean(UrlOptions::Names names, SRT_SOCKOPT id) {
    if (const std::optional<bool> value = options_.take_boolean(names)) add_value(*names.begin(), id, *value);
  }
  void read_text(UrlOptions::Names names, SRT_SOCKOPT id, size_t min_size, size_t max_size) {
    const std::string value = options_.take_text(names).value_or("");
    if (value.empty()) return;
    if (value.size() < min_size || value.size() > max_size) {
      options_.add_error(
          fmt::format("URL option \"{}\" must have {} to {} characters", *names.begin(), min_size, max_size));
    }
    list_.push_back({std::string(*names.begin()), id, value});
  }

 private:
  UrlOptions& options_;
  std::vector<SrtSocketOption>& list_;
};

// libsrt's buffer sizes depend on mss and fc, so the order matters.
void read_socket_options(SocketOptionReader& reader, UrlOptions& options, size_t stream_id_bytes) {
  if (const std::optional<int64_t> mss =
          options.take_integer({"mss"}, kMaxHandshakeBytes + static_cast<int64_t>(stream_id_bytes), UINT16_MAX)) {
    reader.add_value("mss", SRTO_MSS, static_cast<int32_t>(std::min(*mss, kMaxMssBytes)));
  }
  reader.read_integer({"fc", "ffs"}, SRTO_FC, 32, kMaxFlowWindowPackets);
  reader.read_integer({"sndbuf"}, SRTO_SNDBUF, kMinSendBufferBytes);
  reader.read_integer({"rcvbuf"}, SRTO_RCVBUF);
  reader.read_integer({"send_buffer_size"}, SRTO_UDP_SNDBUF);
  reader.read_integer({"recv_buffer_size"}, SRTO_UDP_RCVBUF);
  reader.read_latency({"latency", "tsbpddelay"}, SRTO_LATENCY);
  reader.read_latency({"rcvlatency"}, SRTO_RCVLATENCY);
  reader.read_latency({"peerlatency"}, SRTO_PEERLATENCY);
  reader.read_latency({"snddropdelay"}, SRTO_SNDDROPDELAY);
  reader.read_text({"passphrase"}, SRTO_PASSPHRASE, kSrtMinPassphraseBytes, kSrtMaxPassphraseBytes);
  reader.read_integer({"pbkeylen"}, SRTO_PBKEYLEN);
  reader.read_boolean({"enforcedencryption", "enforced_encryption"}, SRTO_ENFORCEDENCRYPTION);
  if (const int64_t rate =
          reader.read_packet_count("kmrefreshrate", SRTO_KMREFRESHRATE, 2 * kMinKeyAnnouncementPackets + 1);
      rate > 0 && rate < kMinKeyRefreshPackets) {
    options.add_error(fmt::format("URL option \"kmrefreshrate\" must be 0 or at least {}", kMinKeyRefreshPackets));
  }
  reader.read_packet_count("kmpreannounce", SRTO_KMPREANNOUNCE, kMinKeyAnnouncementPackets, -1);
  reader.read_integer<int64_t>({"maxbw"}, SRTO_MAXBW, -1, kMaxBytesPerSecond);
  reader.read_integer<int64_t>({"inputbw"}, SRTO_INPUTBW, 0, kMaxBytesPerSecond);
  reader.read_integer<int64_t>({"mininputbw"}, SRTO_MININPUTBW, 0, kMaxBytesPerSecond);
  reader.read_integer({"oheadbw"}, SRTO_OHEADBW);
  reader.read_integer({"ipttl"}, SRTO_IPTTL);
  reader.read_integer({"iptos"}, SRTO_IPTOS, -1, 255);
  reader.read_integer({"conntimeo", "connect_timeout"}, SRTO_CONNTIMEO, 10);
  reader.read_integer({"peeridletimeo"}, SRTO_PEERIDLETIMEO);
  reader.read_integer({"lossmaxttl"}, SRTO_LOSSMAXTTL);
  reader.read_integer({"minversion"}, SRTO_MINVERSION);
  reader.read_integer({"retransmitalgo"}, SRTO_RETRANSMITALGO);
  reader.read_boolean({"tsbpdmode", "tsbpd"}, SRTO_TSBPDMODE);
  reader.read_boolean({"tlpktdrop"}, SRTO_TLPKTDROP);
  reader.read_boolean({"nakreport"}, SRTO_NAKREPORT);
  reader.read_boolean({"drifttracer"}, SRTO_DRIFTTRACER);
  reader.read_text({"packetfilter"}, SRTO_PACKETFILTER, 1, 512);
}

void require_live_mode(UrlOptions& options) {
  const bool is_live =
      absl::AsciiStrToLower(options.take_text({"transtype"}).value_or("live")) == "live" &&
      absl::AsciiStrToLower(options.take_text({"congestion", "smoother"}).value_or("live")) == "live" &&
      options.take_boolean({"messageapi"}).value_or(true);
  if (!is_live) options.add_error("SRT is supported in live mode only; remove transtype, congestion and messageapi");
}

SrtMode read_mode(Url& url, bool is_wildcard_host) {
  const std::string mode =
      absl::AsciiStrToLower(url.options.take_text({"mode"}).value_or(is_wildcard_host ? "listener" : "caller"));
  if (mode == "listener" || mode == "server") return SrtMode::kListener;
  if (mode != "caller" && mode != "client" && mode != "rendezvous") {
    url.options.add_error("URL option \"mode\" must be caller, listener or rendezvous");
  } else if (url.host.empty()) {
    url.options.add_error(fmt::format("SRT mode {} needs a host", mode));
  }
  return mode == "rendezvous" ? SrtMode::kRendezvous : SrtMode::kCaller;
}

Result<> read_local_address(Url& url, SrtOptions& result) {
  const std::optional<std::string> adapter = url.options.take_text({"adapter", "localip"});
  result.local_port = static_cast<uint16_t>(url.options.take_integer({"port", "localport"}, 0, UINT16_MAX)
                                                .value_or(result.mode == SrtMode::kCaller ? 0 : url.port));
  if (!adapter && result.mode != SrtMode::kListener) return {};
  return resolve_address(adapter.value_or(url.host), result.local_port).map([&](const SocketAddress& address) {
    result.local_address = address;
    result.is_ipv6_only &= !address.is_ipv4();
  });
}

}  // namespace

Result<SrtOptions> SrtOptions::read(Url& url, SrtRole role) {
  const std::optional<SocketAddress> numeric_host = parse_numeric_host(url.host);
  SrtOptions result{.mode = read_mode(url, url.host.empty() || (numeric_host && is_wildcard(*numeric_host)))};
  UrlOptions& options = url.options;
  result.stream_id = options.take_text({"streamid", "srt_streamid"}).value_or("");
  if (result.stream_id.size() > kSrtMaxStreamIdBytes) {
    options.add_error(fmt::format("URL option \"streamid\" must have at most {} characters", kSrtMaxStreamIdBytes));
  }
  const int64_t message_bytes =
      options.take_integer({"payloadsize", "payload_size", "pkt_size"}, 188, SRT_LIVE_MAX_PLSIZE)
          .value_or(SRT_LIVE_DEF_PLSIZE);

  SocketOptionReader reader(options, result.socket_options);
  reader.add_value("mode", SRTO_RENDEZVOUS, result.mode == SrtMode::kRendezvous);
  reader.add_value("mode", SRTO_RCVSYN, false);
  reader.add_value("mode", SRTO_SNDSYN, false);
  // A receiver's FEC buffers have this size, and libsrt writes larger packets past their end.
  reader.add_value("payloadsize", SRTO_PAYLOADSIZE,
                   static_cast<int32_t>(role == SrtRole::kInput ? SRT_LIVE_MAX_PLSIZE : message_bytes));
  reader.add_value("send_buffer_size", SRTO_UDP_SNDBUF, kUdpSendBufferBytes);
  reader.add_value("fc", SRTO_FC, kBufferPackets);
  reader.add_value("rcvbuf", SRTO_RCVBUF, kBufferPackets * kBufferBytesPerPacket);
  reader.add_value("sndbuf", SRTO_SNDBUF, kBufferPackets * kBufferBytesPerPacket);
  result.is_ipv6_only = options.take_integer({"ipv6only"}, -1, 1) == 1;
  read_socket_options(reader, options, result.stream_id.size());
  if (result.mode != SrtMode::kListener && !result.stream_id.empty()) {
    result.socket_options.push_back({"streamid", SRTO_STREAMID, result.stream_id});
  }
  require_live_mode(options);
  options.ignore_options({"timeout", "listen_timeout", "linger", "blocking"});
  return read_local_address(url, result).and_then([&] { return options.finish(); }).map([&] { return result; });
}

}  // namespace feedrelay
