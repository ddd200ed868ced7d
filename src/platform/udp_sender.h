// Batched, non-blocking UDP sending.
#pragma once

#include <span>

#include "platform/udp_socket.h"

namespace feedrelay {

struct UdpSendCounters {
  uint64_t datagrams = 0;
  uint64_t bytes = 0;     // Of UDP payload.
  uint64_t messages = 0;  // A GSO batch is one message.
  uint64_t zero_copy_messages = 0;
  uint64_t failed_datagrams = 0;
  uint64_t oversized_datagrams = 0;  // Above the MTU of the interface, as MTU probes may be.
  uint64_t refused_gso_batches = 0;  // Their datagrams were then sent one by one.
};

// Sends `datagrams` to route.remote in order, with runs of equal size as GSO batches. A wildcard socket sends from the
// IP address of route.local unless that is unspecified. Datagrams that the kernel refuses are dropped and counted.
void send_datagrams(const UdpSocket& socket, const Route& route, std::span<const Datagram> datagrams,
                    UdpSendCounters& counters);

struct UdpSendResult {
  size_t sent_count = 0;
  int error = 0;  // The errno value for the datagram after those.
};

// As send_datagrams, on a socket with enable_send_errors, but stops when the send buffer (EAGAIN) or the queueing
// discipline (ENOBUFS) is full. `sent_count` includes the datagrams that were dropped for other errors.
UdpSendResult send_until_full(const UdpSocket& socket, const Route& route, std::span<const Datagram> datagrams,
                              UdpSendCounters& counters);
// As send_datagrams, but sends nothing after the first datagram that the kernel refuses, and does not log that error.
UdpSendResult send_until_error(const UdpSocket& socket, const Route& route, std::span<const Datagram> datagrams,
                               bool uses_gso = true);
// Logs at most one error per minute and thread.
void warn_of_send_error(const Route& route, int error);

}  // namespace feedrelay
