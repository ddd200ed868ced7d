#include "media/udp_output.h"

#include "media/multicast.h"
#include "media/udp_options.h"
#include "media/write_deadline.h"
#include "runtime/native_address.h"
#include "runtime/udp_sender.h"

namespace feedrelay {
namespace {

// As in ffmpeg. The kernel's default of 1 would not cross a router.
constexpr int kDefaultMulticastTimeToLive = 16;
// The most payloads of the largest size, with RTP headers, that fit one GSO batch.
constexpr size_t kMaxBatchSize = 44;

class UdpOutput final : public Output {
 public:
  UdpOutput(UdpSocket socket, const SocketAddress& destination)
      : socket_(std::move(socket)), route_{.remote = destination} {}

  // Each call of the sender is one batch, which the kernel takes or refuses whole.
  Result<size_t> write(Instant /*now*/, Instant deadline, std::span<const Bytes> payloads) override {
    const WriteDeadline write_deadline(socket_.get_descriptor(), deadline);
    UdpSendCounters counters;
    while (counters.datagrams < payloads.size() && counters.failed_datagrams == 0 && !write_deadline.has_expired()) {
      batch_.clear();
      for (const Bytes payload : payloads.subspan(counters.datagrams)) {
        if (batch_.size() == kMaxBatchSize || (!batch_.empty() && payload.size() != batch_[0].get_size())) break;
        batch_.push_back({payload});
      }
      send_datagrams(socket_, route_, batch_, counters);
    }
    return counters.datagrams;
  }

 private:
  UdpSocket socket_;
  Route route_;
  std::vector<Datagram> batch_;
};

Result<> configure_socket(int descriptor, const UdpOptions& options) {
  const bool is_ipv4 = options.address.is_ipv4();
  const auto set_ip_option = [&](int ipv4_name, int ipv6_name, int value) {
    setsockopt(descriptor, is_ipv4 ? SOL_IP : SOL_IPV6, is_ipv4 ? ipv4_name : ipv6_name, &value, sizeof value);
  };
  const int allows_broadcast = options.allows_broadcast ? 1 : 0;
  setsockopt(descriptor, SOL_SOCKET, SO_BROADCAST, &allows_broadcast, sizeof allows_broadcast);
  if (options.type_of_service) set_ip_option(IP_TOS, IPV6_TCLASS, *options.type_of_service);
  if (options.time_to_live) set_ip_option(IP_TTL, IPV6_UNICAST_HOPS, *options.time_to_live);
  if (!is_multicast(options.address)) return {};
  set_ip_option(IP_MULTICAST_TTL, IPV6_MULTICAST_HOPS, options.time_to_live.value_or(kDefaultMulticastTimeToLive));
  return find_interface_index(options.interface).and_then([&](unsigned index) {
    return set_multicast_interface(descriptor, options.address, index);
  });
}

Result<SocketAddress> get_local_address(const UdpOptions& options) {
  const uint16_t port = options.local_port.value_or(0);
  if (!options.interface.empty()) {
    Result<SocketAddress> address = resolve_address(options.interface, port);
    if (address || !is_multicast(options.address)) return address;
  }
  return options.address.is_ipv4() ? SocketAddress::from_ipv4(INADDR_ANY, port) : SocketAddress{.port = port};
}

}  // namespace

Result<std::unique_ptr<Output>> open_udp_output(Url& url) {
  if (url.host.empty()) return make_error("an output needs the host to send to, as in udp://127.0.0.1:{}", url.port);
  const Result<UdpOptions> options = UdpOptions::read(url);
  if (!options) return tl::unexpected(options.error());
  Result<UdpSocket> socket = get_local_address(*options).and_then(
      [&](const SocketAddress& address) { return UdpSocket::open(address, options->socket); });
  if (!socket) return tl::unexpected(socket.error());
  if (Result<> configured = configure_socket(socket->get_descriptor(), *options); !configured) {
    return tl::unexpected(configured.error());
  }
  return std::make_unique<UdpOutput>(std::move(*socket), options->address);
}

}  // namespace feedrelay
