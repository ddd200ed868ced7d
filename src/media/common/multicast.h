// IPv4 and IPv6 multicast on UDP sockets.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/base/address.h"
#include "platform/udp_socket.h"

namespace feedrelay {

// Between the calls of MulticastInterface::refresh.
inline constexpr Duration kInterfaceCheckInterval = 250ms;

bool is_multicast(const SocketAddress& address);

// The interface of a group. Its index changes when it is deleted and created again.
class MulticastInterface {
 public:
  // `interface` is an interface's name or one of its addresses. Empty leaves the choice to the routes.
  static Result<MulticastInterface> find(const SocketAddress& group, const std::string& interface);

  // 0 leaves the choice to the kernel.
  unsigned get_index() const { return is_routed_ && group_.is_ipv4() ? 0 : index_; }
  // Whether the routes choose the interface.
  bool is_routed() const { return is_routed_; }
  // Whether the group has a route, and it leads over another interface.
  bool is_route_elsewhere() const;
  // Returns true if the interface exists with another index than before. Resolves no name.
  bool refresh();

 private:
  SocketAddress group_;
  std::string name_;
  std::optional<SocketAddress> address_;
  bool is_routed_ = false;
  unsigned index_ = 0;
};

// By default, Linux also gives a socket the groups that other sockets have joined, on any interface.
void ignore_other_memberships(int descriptor);
// Opens a socket that receives `group` from one interface. With `sources`, the join is source-specific.
Result<UdpSocket> open_multicast_socket(const SocketAddress& group, unsigned interface_index, UdpSocketOptions options,
                                        const std::vector<SocketAddress>& sources = {});
Result<> set_multicast_interface(int descriptor, const SocketAddress& group, unsigned interface_index);

}  // namespace feedrelay
