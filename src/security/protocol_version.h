// The version of the messages on a connection, which the handshake negotiates by ALPN. Version 1 did not use ALPN.
#pragma once

#include <array>
#include <cstdint>

namespace feedrelay {

inline constexpr int kProtocolVersion = 2;
// A list of one name, in the format of RFC 7301.
inline constexpr std::array<uint8_t, 12> kAlpnList{11,  'f', 'e', 'e', 'd', 'r',
                                                   'e', 'l', 'a', 'y', '/', '0' + kProtocolVersion};

}  // namespace feedrelay
