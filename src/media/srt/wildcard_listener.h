// Lets libsrt listen on every address of the host.
//
// It does not reply from the address that a caller dialled if it is bound to the wildcard, and the caller ignores any
// other. So the library binds each local address by itself. The wildcard socket here receives only what is sent to the
// remaining addresses, and has those bound in time for the caller's next attempt.
#pragma once

#include <functional>
#include <set>

#include "platform/udp_socket.h"

namespace feedrelay {

class WildcardListener {
 public:
  // Binds `address` with SO_REUSEADDR.
  using BindCallback = std::function<Result<>(const SocketAddress& address)>;

  // Reserves the port of `wildcard`, and calls `bind_address` for the interfaces' addresses.
  static Result<WildcardListener> open(const SocketAddress& wildcard, BindCallback bind_address);

  // Calls the BindCallback for each address that was dialled for the first time. Does not block.
  void bind_dialled_addresses();

 private:
  void bind_interface_addresses();
  Result<> bind_once(SocketAddress address);

  BindCallback bind_address_;
  UdpSocket socket_;
  std::set<SocketAddress> addresses_;
};

}  // namespace feedrelay
