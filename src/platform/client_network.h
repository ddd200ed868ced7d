// The sockets of a client: one that follows the host's routes, or one for each of its uplinks.
#pragma once

#include <string>
#include <thread>
#include <vector>

#include "platform/udp_network.h"
#include "transport/connection/environment.h"

namespace feedrelay {

// Fails unless `interfaces` are distinct network interfaces of this host, and at most kMaxPaths.
Result<> check_interfaces(const std::vector<std::string>& interfaces);

// An uplink's datagrams leave through its interface, by that interface's own best route, whatever the metrics of the
// others. This needs neither routing rules nor privileges. An interface may change its address, or vanish and return.
class ClientNetwork {
 public:
  static Result<std::unique_ptr<ClientNetwork>> open(const std::vector<std::string>& interfaces);

  UdpNetwork& get_udp_network() { return *network_; }
  // A host environment with this network and its uplinks.
  Environment create_environment(Credentials credentials);

 private:
  Result<> select_interfaces() const;

  std::vector<std::string> interfaces_;
  std::unique_ptr<UdpNetwork> network_;
  std::jthread refresh_thread_;
};

}  // namespace feedrelay
