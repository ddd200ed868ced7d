// Reads and binds the sockets of libsrt.
#pragma once

#include <srt/srt.h>

#include "core/base/address.h"

namespace feedrelay {

// The IP, UDP and SRT headers of a data packet. libsrt includes them in its byte counts and in the MSS.
inline constexpr int32_t kSrtOverheadBytes = 44;

// Returns 0 if the socket is closed.
int32_t get_srt_socket_value(SRTSOCKET socket, SRT_SOCKOPT id);
Result<SocketAddress> get_srt_local_address(SRTSOCKET socket);

// Shares the UDP socket of another SRT socket that is bound to `address`, if there is one.
Result<> bind_srt_socket(SRTSOCKET socket, const SocketAddress& address);
// Gives `socket` a new UDP socket whose sends time out. libsrt's own would block for as long as a link is down, while
// its threads hold locks that every SRT socket of the process needs. It ignores handshakes with a flow window above
// kMaxFlowWindowPackets.
Result<> bind_with_send_timeout(SRTSOCKET socket, const SocketAddress& address, bool reuses_address);

}  // namespace feedrelay
