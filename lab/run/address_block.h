// The loopback addresses of one run.
#pragma once

#include "core/base/address.h"
#include "platform/udp_socket.h"

namespace feedrelay::lab {

// A run owns 127.N.0.0/16, and each of its hosts has an IP address there. Nodes listen on fixed ports below the
// ephemeral range, so nothing can take a port while its node is down, and concurrent runs never collide.
class AddressBlock {
 public:
  // Finds a block that no other run holds, and ports that no wildcard socket uses.
  static Result<AddressBlock> claim();

  SocketAddress get_node_address(size_t node_index, size_t path_index) const;
  SocketAddress get_bulk_address(size_t node_index, size_t path_index) const;
  SocketAddress get_srt_address(size_t node_index) const { return get_bulk_address(node_index, 0); }  // Of an edge.
  SocketAddress get_admin_address(size_t node_index) const;
  // These have port 0.
  SocketAddress get_subscriber_address(size_t subscription_index) const;
  SocketAddress get_emulator_address(size_t forwarding_index) const;
  SocketAddress get_launcher_address() const { return make_address(1, 0); }

 private:
  SocketAddress make_address(size_t host_number, size_t port) const;
  SocketAddress make_node_address(size_t node_index, size_t port_offset) const;
  bool are_ports_free() const;

  uint32_t network_ = 0;
  size_t first_port_ = 0;
  UdpSocket lock_;
};

}  // namespace feedrelay::lab
