// Waits for a port that a stopping process still holds.
#pragma once

#include <functional>

#include "core/base/address.h"
#include "core/base/error.h"

namespace feedrelay {

// Repeats `bind_port` for up to 10 s while its error ends with the text of EADDRINUSE, and returns its last result.
Result<> retry_while_port_is_in_use(const std::function<Result<>()>& bind_port);

// True if a TCP socket listens on `address`.
bool is_tcp_port_in_use(const SocketAddress& address);

}  // namespace feedrelay
