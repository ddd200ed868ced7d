// The URL options that udp:// and rtp:// inputs and outputs share, in ffmpeg's and srt-live-transmit's spellings.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "media/common/url.h"
#include "platform/udp_socket.h"

namespace feedrelay {

struct UdpOptions {
  SocketAddress address;
  std::string interface;  // A name or an address.
  std::optional<uint16_t> local_port;
  UdpSocketOptions socket;
  std::optional<int> time_to_live;
  std::optional<int> type_of_service;
  bool allows_broadcast = false;
  std::vector<SocketAddress> allowed_sources;  // Empty: all. Ports are 0.
  std::vector<SocketAddress> blocked_sources;

  // Fails if `url` has any other option left.
  static Result<UdpOptions> read(Url& url);
  // The same, with `address` in place of the host and port of `url`.
  static Result<UdpOptions> read(Url& url, const SocketAddress& address);
};

}  // namespace feedrelay
