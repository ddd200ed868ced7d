#include "media/udp/udp_output.h"

#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include "media/common/multicast.h"
#include "media/common/remote_address.h"
#include "media/common/write_deadline.h"
#include "media/udp/udp_options.h"
#include "platform/native_address.h"
#include "platform/udp_sender.h"

namespace feedrelay {
namespace {

// As in ffmpeg. The kernel's default of 1 would not cross a router.
constexpr int kDefaultMulticastTimeToLive = 16;
// The most payloads of the largest size, with RTP headers, that fit one GSO batch.
constexpr size_t kMaxBatchSize = 44;
// For one datagram, after errors that concern earlier ones.
constexpr int kMaxRetryCount = 64;

class UdpOutput final : public Output {
 public:
  UdpOutput(UdpSocket socket, const SocketAddress& destination, std::optional<MulticastInterface> interface)
      : socket_(std::move(socket)), route_{.remote = destination}, interface_(std::move(interface)) {}

  Result<size_t> write(Instant now, Instant deadline, std::span<const Bytes> payloads) override {
    const UdpSendResult result = send_payloads(deadline, payloads);
    if (result.error != 0) warn_of_send_error(route_, result.error);
    if (result.error != 0 && interface_ && now >= next_check_time_) {
      next_check_time_ = now + kInterfaceCheckInterval;
      // If this fails, so does the next send.
      if (interface_->refresh())
        std::ignore = set_multicast_interface(socket_.get_descriptor(), route_.remote, interface_->get_index());
    }
    return result.sent_count;
  }

 private:
  UdpSendResult send_payloads(Instant deadline, std::span<const Bytes> payloads) {
    // A queueing discipline that takes a part of a GSO batch reports success, so a backlog gets single datagrams.
    int unsent_bytes = 0;
    ioctl(socket_.get_descriptor(), SIOCOUTQ, &unsent_bytes);
    const WriteDeadline write_deadline(socket_.get_descriptor(), deadline);
    size_t count = 0;
    for (int retry_count = 0; count < payloads.size() && !write_deadline.has_expired();) {
      batch_.clear();
      for (const Bytes payload : payloads.subspan(count)) {
        if (batch_.size() == kMaxBatchSize || (!batch_.empty() && payload.size() != batch_[0].get_size())) break;
        batch_.push_back({payload});
      }
      const UdpSendResult result = send_until_error(socket_, route_, batch_, unsent_bytes == 0);
      count += result.sent_count;
      if (result.sent_count > 0) retry_count = 0;
      if (result.error != 0 && (!discard_queued_errors() || ++retry_count > kMaxRetryCount))
        return {count, result.error};
    }
    return {count};
  }

  // With IP_RECVERR, an ICMP error for an earlier datagram fails one send. Returns whether there was such an error.
  bool discard_queued_errors() const {
    bool has_error = false;
    for (msghdr header{}; recvmsg(socket_.get_descriptor(), &header, MSG_ERRQUEUE) >= 0;) has_error = true;
    return has_error;
  }

  UdpSocket socket_;
  Route route_;
  std::optional<MulticastInterface> interface_;
  Instant next_check_time_ = kLongAgo;
  std::vector<Datagram> batch_;
};

// Returns the interface of a multicast output that names one. Otherwise the kernel routes each datagram.
Result<std::optional<MulticastInterface>> configure_socket(const UdpSocket& socket, const UdpOptions& options) {
  const int descriptor = socket.get_descriptor();
  const bool is_ipv4 = options.address.is_ipv4();
  const auto set_ip_option = [&](int ipv4_name, int ipv6_name, int value) {
    setsockopt(descriptor, is_ipv4 ? SOL_IP : SOL_IPV6, is_ipv4 ? ipv4_name : ipv6_name, &value, sizeof value);
  };
  const int allows_broadcast = options.allows_broadcast ? 1 : 0;
  setsockopt(descriptor, SOL_SOCKET, SO_BROADCAST, &allows_broadcast, sizeof allows_broadcast);
  // Otherwise Linux reports success for a datagram that the interface's queue drops.
  set_ip_option(IP_RECVERR, IPV6_RECVERR, 1);
  if (options.type_of_service) socket.set_type_of_service(*options.type_of_service);
  if (options.time_to_live) socket.set_time_to_live(*options.time_to_live);
  if (!is_multicast(options.address)) return std::nullopt;
  set_ip_option(IP_MULTICAST_TTL, IPV6_MULTICAST_HOPS, options.time_to_live.value_or(kDefaultMulticastTimeToLive));
  return MulticastInterface::find(options.address, options.interface)
      .and_then([&](const MulticastInterface& interface) -> Result<std::optional<MulticastInterface>> {
        if (interface.is_routed()) return std::nullopt;
        return set_multicast_interface(descriptor, options.address, interface.get_index()).map([&] {
          return std::optional(interface);
        });
      });
}

Result<SocketAddress> get_local_address(const UdpOptions& options) {
  const uint16_t port = options.local_port.value_or(0);
  // The name of an interface is not looked up in DNS.
  const bool is_interface_name = is_multicast(options.address) && if_nametoindex(options.interface.c_str()) != 0;
  if (!options.interface.empty() && !is_interface_name) {
    Result<SocketAddress> address = resolve_address(options.interface, port);
    if (address || !is_multicast(options.address)) return address;
  }
  return options.address.is_ipv4() ? SocketAddress::from_ipv4(INADDR_ANY, port) : SocketAddress{.port = port};
}

Result<std::unique_ptr<Output>> open_resolved_output(const UdpOptions& options) {
  Result<UdpSocket> socket = get_local_address(options).and_then(
      [&](const SocketAddress& address) { return UdpSocket::open(address, options.socket); });
  if (!socket) return tl::unexpected(socket.error());
  Result<std::optional<MulticastInterface>> interface = configure_socket(*socket, options);
  if (!interface) return tl::unexpected(interface.error());
  return std::make_unique<UdpOutput>(std::move(*socket), options.address, std::move(*interface));
}

// For a host name. It has no receiver until the name resolves, and keeps that answer. UDP does not show where a decoder
// listens, so it sends to the first address that has a route.
class NamedUdpOutput final : public Output {
 public:
  NamedUdpOutput(const Url& url, UdpOptions options)
      : remote_(url.host, url.port, resolve_host), port_(url.port), options_(std::move(options)) {}

  Result<> open_first_address(std::vector<SocketAddress> addresses) {
    addresses_ = std::move(addresses);
    if (const std::optional<SocketAddress> local = parse_numeric_host(options_.interface)) {
      const auto has_other_family = [&](const SocketAddress& other) { return other.is_ipv4() != local->is_ipv4(); };
      if (!std::ranges::all_of(addresses_, has_other_family)) std::erase_if(addresses_, has_other_family);
    }
    open_address(find_routed_address().value_or(addresses_.front()));
    return output_.map([](const std::unique_ptr<Output>&) {});
  }

  bool is_connected(Instant now) override {
    if (addresses_.empty() && remote_.refresh(now)) std::ignore = open_first_address(remote_.get_addresses());
    if (addresses_.size() > 1 && now >= next_check_time_) {
      next_check_time_ = now + kInterfaceCheckInterval;
      if (const auto address = find_routed_address(); address && address->ip != options_.address.ip)
        open_address(*address);
    }
    return !addresses_.empty();
  }

  Result<size_t> write(Instant now, Instant deadline, std::span<const Bytes> payloads) override {
    if (addresses_.empty()) return 0;
    return output_.and_then(
        [&](const std::unique_ptr<Output>& output) { return output->write(now, deadline, payloads); });
  }

 private:
  std::optional<SocketAddress> find_routed_address() const {
    const auto address = std::ranges::find_if(addresses_, has_route);
    return address != addresses_.end() ? std::optional(*address) : std::nullopt;
  }

  void open_address(const SocketAddress& address) {
    options_.address = {address.ip, port_};
    output_ = nullptr;  // Frees the local port.
    output_ = open_resolved_output(options_);
  }

  RemoteAddress remote_;
  uint16_t port_;
  UdpOptions options_;
  std::vector<SocketAddress> addresses_;
  Result<std::unique_ptr<Output>> output_;
  Instant next_check_time_ = kLongAgo;
};

}  // namespace

Result<std::unique_ptr<Output>> open_udp_output(Url& url) {
  if (url.host.empty()) return make_error("an output needs the host to send to, as in udp://127.0.0.1:{}", url.port);
  const Result<std::vector<SocketAddress>> addresses = resolve_host(url.host);
  const Result<UdpOptions> options =
      UdpOptions::read(url, addresses ? SocketAddress{addresses->front().ip, url.port} : SocketAddress{});
  if (!options) return tl::unexpected(options.error());
  if (addresses && addresses->size() == 1) return open_resolved_output(*options);
  auto output = std::make_unique<NamedUdpOutput>(url, *options);
  if (const Result<> opened = addresses ? output->open_first_address(*addresses) : Result<>(); !opened)
    return tl::unexpected(opened.error());
  return output;
}

}  // namespace feedrelay
