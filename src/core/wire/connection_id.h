// The identifier that control and handshake datagrams carry in bytes 2 to 9.
#pragma once

#include <cstddef>
#include <cstdint>

namespace feedrelay {

// The dialler draws the upper 63 bits. Bit 0 is set in datagrams to the dialler, and clear in those to the acceptor.
enum class ConnectionId : uint64_t {};

inline constexpr size_t kConnectionIdOffset = 2;

constexpr bool is_dialler_id(ConnectionId id) { return (static_cast<uint64_t>(id) & 1) != 0; }
// The ID of the same connection at its other end.
constexpr ConnectionId get_opposite_id(ConnectionId id) { return ConnectionId{static_cast<uint64_t>(id) ^ 1}; }

}  // namespace feedrelay
