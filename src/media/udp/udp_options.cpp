#include "media/udp/udp_options.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <iterator>

#include "media/common/multicast.h"
#include "platform/host_resolver.h"

namespace feedrelay {
namespace {

std::vector<SocketAddress> take_addresses(UrlOptions& options, UrlOptions::Names names, const SocketAddress& local) {
  std::vector<SocketAddress> addresses;
  const std::vector<std::string> hosts = absl::StrSplit(options.take_text(names).value_or(""), ',', absl::SkipEmpty());
  for (const std::string& host : hosts) {
    const Result<std::vector<SocketAddress>> resolved = resolve_host(host);
    if (!resolved) {
      options.add_error(resolved.error().message, resolved.error().is_transient);
      continue;
    }
    // A source-specific membership needs addresses of the group's family.
    const auto has_family = [&](const SocketAddress& address) { return address.is_ipv4() == local.is_ipv4(); };
    const bool needs_filter = is_multicast(local) && std::ranges::any_of(*resolved, has_family);
    std::ranges::copy_if(*resolved, std::back_inserter(addresses),
                         [&](const SocketAddress& address) { return !needs_filter || has_family(address); });
  }
  return addresses;
}

}  // namespace

Result<UdpOptions> UdpOptions::read(Url& url) {
  return resolve_address(url.host, url.port).and_then([&](const SocketAddress& address) { return read(url, address); });
}

Result<UdpOptions> UdpOptions::read(Url& url, const SocketAddress& address) {
  UrlOptions& options = url.options;
  UdpOptions result{.address = address};
  result.interface = options.take_text({"localaddr", "adapter", "miface"}).value_or("");
  result.local_port = options.take_integer({"localport", "local_port", "localrtpport", "local_rtpport"}, 0, UINT16_MAX);
  result.socket.buffer_bytes = static_cast<int>(
      options.take_integer({"buffer_size", "rcvbuf", "sndbuf"}, 4096, 1 << 29).value_or(kDefaultSocketBufferBytes));
  result.socket.reuses_address = options.take_boolean({"reuse", "reuse_socket"}).value_or(is_multicast(address));
  result.socket.reports_local_address = false;
  result.time_to_live = options.take_integer({"ttl"}, 0, 255);
  result.type_of_service = options.take_integer({"iptos"}, 0, 255);
  if (const std::optional<int64_t> dscp = options.take_integer({"dscp"}, 0, 63)) result.type_of_service = *dscp << 2;
  result.allows_broadcast = options.take_boolean({"broadcast"}).value_or(false);
  result.allowed_sources = take_addresses(options, {"sources", "source"}, address);
  result.blocked_sources = take_addresses(options, {"block"}, address);
  options.ignore_options(
      {"pkt_size", "fifo_size", "overrun_nonfatal", "timeout", "connect", "bitrate", "burst_bits", "multicast"});
  return options.finish().map([&] { return result; });
}

}  // namespace feedrelay
