// The version of the messages on a connection, which the handshake negotiates by ALPN. Version 1 did not use ALPN.
#pragma once

#include <string_view>

namespace feedrelay {

inline constexpr int kProtocolVersion = 4;
// In the format of RFC 7301, newest first. The older names only serve to learn the version of a peer that is refused.
inline constexpr std::string_view kAlpnList =
    "\013feedrelay/4"
    "\013feedrelay/3"
    "\013feedrelay/2";

// `name` is the entry of kAlpnList that the handshake has selected, or empty.
constexpr int parse_protocol_version(std::string_view name) { return name.empty() ? 1 : name.back() - '0'; }

static_assert(parse_protocol_version(kAlpnList.substr(1, kAlpnList.front())) == kProtocolVersion);

}  // namespace feedrelay
