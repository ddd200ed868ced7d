// Format of handshake and cookie datagrams, and the fragmentation of TLS flights. See journal/connections.md.
#pragma once

#include <optional>
#include <vector>

#include "core/wire/connection_id.h"
#include "core/wire/datagram.h"
#include "core/wire/datagram_sizes.h"

namespace feedrelay {

inline constexpr size_t kMaxHandshakeDatagramBytes = 900;
inline constexpr size_t kHandshakeHeaderBytes = 37;
inline constexpr size_t kMaxFragmentBytes = kMaxHandshakeDatagramBytes - kHandshakeHeaderBytes;
inline constexpr size_t kSmallFragmentBytes = kMinPathDatagramBytes - kHandshakeHeaderBytes;
inline constexpr size_t kMaxFragmentCount = 16;
inline constexpr size_t kMaxFlightBytes = kMaxFragmentCount * kSmallFragmentBytes;

// The dialler sends the odd ones.
enum class Flight : uint8_t { kCookie, kClientHello, kServerHello, kClientFinished, kAlert };

struct HandshakeHeader {
  uint8_t worker_index = 0;
  ConnectionId connection_id{};
  uint8_t path_index = 0;
  uint8_t path_count = 1;
  Flight flight = Flight::kCookie;
  uint8_t fragment_index = 0;
  uint8_t fragment_count = 1;
  // Drawn by the acceptor for each TLS session, so that the fragments of two sessions with one connection ID never mix.
  uint32_t session_id = 0;
  Block cookie{};
  // The datagrams have at most kMinPathDatagramBytes. Only the padding of a kClientHello shows this to the receiver.
  bool is_small = false;
  // Only in a kCookie: the acceptor has no CPU time for a handshake.
  bool is_busy = false;

  bool operator==(const HandshakeHeader&) const = default;
};

struct HandshakeDatagram {
  HandshakeHeader header;
  Buffer fragment;

  // Returns nullopt if `datagram` is malformed, which includes a kClientHello that is fragmented or not padded.
  static std::optional<HandshakeDatagram> parse(const Datagram& datagram);
};

// Sends `copy_count` copies of `flight`, which has at most kMaxFlightBytes. Ignores the fragment fields of `header`.
void send_flight(Network& network, const Route& route, HandshakeHeader header, Bytes flight, size_t copy_count);

class FlightAssembler {
 public:
  // Returns the flight when `datagram` completes it. A datagram of another flight or session discards the fragments.
  std::optional<Buffer> add_fragment(const HandshakeDatagram& datagram);

 private:
  Flight flight_{};
  uint32_t session_id_ = 0;
  std::vector<Buffer> fragments_;
};

}  // namespace feedrelay
