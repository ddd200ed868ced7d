#include "platform/client_network.h"

#include <net/if.h>
#include <netinet/in.h>

#include <algorithm>
#include <condition_variable>

#include "platform/host_environment.h"
#include "platform/host_resolver.h"
#include "transport/connection/connection.h"

namespace feedrelay {
namespace {

// A modem that is plugged in again has the same name and a new index.
constexpr Duration kRefreshInterval = 500ms;

// Unlike SO_BINDTODEVICE, these options can be changed without CAP_NET_RAW. A dual-stack socket needs both.
bool set_unicast_interface(const UdpSocket& socket, unsigned interface_index) {
  const uint32_t value = htonl(interface_index);
  return setsockopt(socket.get_descriptor(), SOL_IP, IP_UNICAST_IF, &value, sizeof value) == 0 &&
         (socket.get_address().is_ipv4() ||
          setsockopt(socket.get_descriptor(), SOL_IPV6, IPV6_UNICAST_IF, &value, sizeof value) == 0);
}

// The socket reports its port in Route::local, by which a connection tells the uplinks apart.
Result<std::unique_ptr<UdpNetwork>> open_uplink_sockets(size_t count) {
  std::vector<UdpSocket> sockets;
  while (sockets.size() < count) {
    Result<UdpSocket> socket = UdpSocket::open({});
    if (!socket) socket = UdpSocket::open(SocketAddress::from_ipv4(0, 0));
    if (!socket) return tl::unexpected(socket.error());
    sockets.push_back(std::move(*socket));
  }
  return std::make_unique<UdpNetwork>(std::move(sockets));
}

}  // namespace

Result<> check_interfaces(const std::vector<std::string>& interfaces) {
  if (interfaces.size() > kMaxPaths)
    return make_error("--interface is given {} times, and the limit is {}", interfaces.size(), kMaxPaths);
  for (const std::string& name : interfaces) {
    if (std::ranges::count(interfaces, name) > 1) return make_error("--interface {} is given twice", quote_text(name));
    if (if_nametoindex(name.c_str()) != 0) continue;
    const bool is_transient = !name.empty() && name.size() < IFNAMSIZ && !parse_numeric_host(name);
    return tl::unexpected(Error{"--interface: this host has no network interface " + quote_text(name), is_transient});
  }
  return {};
}

Result<std::unique_ptr<ClientNetwork>> ClientNetwork::open(const std::vector<std::string>& interfaces) {
  Result<std::unique_ptr<UdpNetwork>> network =
      interfaces.empty() ? UdpNetwork::open_client() : open_uplink_sockets(interfaces.size());
  if (!network) return tl::unexpected(network.error());
  auto client = std::make_unique<ClientNetwork>();
  client->interfaces_ = interfaces;
  client->network_ = std::move(*network);
  if (interfaces.empty()) return client;
  if (const Result<> selected = client->select_interfaces(); !selected) return tl::unexpected(selected.error());
  client->refresh_thread_ = std::jthread([&self = *client](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any condition;
    // The socket of an interface that is gone keeps the old index, so its sends fail.
    while (!condition.wait_for(lock, stop, kRefreshInterval, [&] { return stop.stop_requested(); }))
      std::ignore = self.select_interfaces();
  });
  return client;
}

Environment ClientNetwork::create_environment(Credentials credentials) {
  Environment environment = create_host_environment(*network_, std::move(credentials));
  for (size_t index = 0; index < interfaces_.size(); ++index)
    environment.uplinks.push_back(network_->get_sockets()[index].get_address());
  return environment;
}

Result<> ClientNetwork::select_interfaces() const {
  Result<> result;
  for (size_t index = 0; index < interfaces_.size(); ++index) {
    const unsigned interface_index = if_nametoindex(interfaces_[index].c_str());
    if (interface_index == 0 || !set_unicast_interface(network_->get_sockets()[index], interface_index))
      result = make_error("cannot send through interface {}: {}", quote_text(interfaces_[index]), describe_errno());
  }
  return result;
}

}  // namespace feedrelay
