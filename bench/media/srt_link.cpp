// Debian's libsrt has no socket groups. One connection per path, merged by the caller, stands in for a broadcast group.
#include <srt/srt.h>

#include <cstring>
#include <stdexcept>

#include "bench/media/peer_link.h"
#include "platform/clock.h"
#include "platform/native_address.h"

namespace feedrelay::bench {
namespace {

// The default of 8,192 packets is barely 3 s of the stream.
constexpr int kBufferPackets = 32768;
// Longer than any cut, so that a path resumes without a handshake.
constexpr int kIdleTimeoutMs = 15'000;
constexpr Duration kAcceptInterval = 100ms;

void check_status(int status) {
  if (status == SRT_ERROR) throw std::runtime_error(srt_getlasterror_str());
}

template <class Value>
void set_option(SRTSOCKET socket, SRT_SOCKOPT id, Value value) {
  check_status(srt_setsockflag(socket, id, &value, sizeof value));
}

SRTSOCKET create_socket(const PeerSettings& settings) {
  srt_startup();
  srt_setloglevel(LOG_CRIT);
  const SRTSOCKET socket = srt_create_socket();
  set_option(socket, SRTO_LATENCY, settings.latency_ms);
  set_option(socket, SRTO_RETRANSMITALGO, settings.repairs_aggressively ? 0 : 1);
  set_option(socket, SRTO_PEERIDLETIMEO, kIdleTimeoutMs);
  set_option(socket, SRTO_CONNTIMEO, kIdleTimeoutMs);
  set_option(socket, SRTO_FC, kBufferPackets);
  for (const SRT_SOCKOPT id : {SRTO_RCVBUF, SRTO_SNDBUF}) set_option(socket, id, kBufferPackets * 1472);
  for (const SRT_SOCKOPT id : {SRTO_RCVSYN, SRTO_SNDSYN}) set_option(socket, id, false);
  check_status(
      srt_setsockflag(socket, SRTO_PASSPHRASE, kPeerPassphrase, static_cast<int>(std::strlen(kPeerPassphrase))));
  return socket;
}

}  // namespace

PeerSender open_srt_sender(const PeerSettings& settings) {
  const SRTSOCKET listener = create_socket(settings);
  const NativeAddress address = NativeAddress::from_address(settings.addresses.at(0));
  check_status(srt_bind(listener, &address.generic, static_cast<int>(address.get_size())));
  check_status(srt_listen(listener, 1000));
  return [listener, receivers = std::vector<SRTSOCKET>(),
          accept_time = kLongAgo](std::span<const Bytes> payloads) mutable {
    if (const Instant now = read_monotonic_clock(); now >= accept_time) {
      accept_time = now + kAcceptInterval;
      for (SRTSOCKET socket = 0; (socket = srt_accept(listener, nullptr, nullptr)) != SRT_INVALID_SOCK;)
        receivers.push_back(socket);
    }
    for (const SRTSOCKET receiver : receivers) {
      for (const Bytes payload : payloads)
        srt_send(receiver, reinterpret_cast<const char*>(payload.data()), static_cast<int>(payload.size()));
    }
  };
}

PeerReceiver open_srt_receiver(const PeerSettings& settings) {
  std::vector<SRTSOCKET> sockets;
  for (const SocketAddress& path : settings.addresses) {
    sockets.push_back(create_socket(settings));
    const NativeAddress address = NativeAddress::from_address(path);
    check_status(srt_connect(sockets.back(), &address.generic, static_cast<int>(address.get_size())));
  }
  return [sockets](const std::function<void(Bytes)>& on_payload) {
    std::array<char, SRT_LIVE_MAX_PLSIZE> message{};
    for (const SRTSOCKET socket : sockets) {
      for (int size = 0; (size = srt_recvmsg(socket, message.data(), message.size())) > 0;) {
        on_payload({reinterpret_cast<const uint8_t*>(message.data()), static_cast<size_t>(size)});
      }
    }
  };
}

}  // namespace feedrelay::bench
