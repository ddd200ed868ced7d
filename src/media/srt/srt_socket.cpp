#include "media/srt/srt_socket.h"

#include <linux/filter.h>

#include <array>

#include "media/srt/srt_options.h"
#include "platform/file_descriptor.h"
#include "platform/native_address.h"

namespace feedrelay {
namespace {

// libsrt's receive thread would spin on a non-blocking socket.
constexpr timeval kSendTimeout{.tv_usec = 5000};

// libsrt allocates its loss list for the flow window that a handshake states, before it checks the passphrase.
bool attach_handshake_filter(int descriptor) {
  constexpr uint32_t kTypeOffset = 8;  // Behind the UDP header.
  constexpr uint32_t kHandshakeType = 0x8000;
  constexpr uint32_t kFlowWindowOffset = kTypeOffset + 32;
  std::array<sock_filter, 6> filter{{
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, kTypeOffset),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kHandshakeType, 0, 2),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kFlowWindowOffset),
      BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, kMaxFlowWindowPackets, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
  const sock_fprog program{filter.size(), filter.data()};
  return setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) == 0;
}

}  // namespace

int32_t get_srt_socket_value(SRTSOCKET socket, SRT_SOCKOPT id) {
  int32_t value = 0;
  int size = sizeof value;
  srt_getsockflag(socket, id, &value, &size);
  return value;
}

Result<SocketAddress> get_srt_local_address(SRTSOCKET socket) {
  NativeAddress address;
  int size = sizeof address;
  if (srt_getsockname(socket, &address.generic, &size) != 0) return make_error("{}", srt_getlasterror_str());
  return address.to_address();
}

Result<> bind_srt_socket(SRTSOCKET socket, const SocketAddress& address) {
  const NativeAddress local = NativeAddress::from_address(address);
  if (srt_bind(socket, &local.generic, static_cast<int>(local.get_size())) == 0) return {};
  srt_getlasterror(&errno);
  if (errno == EADDRNOTAVAIL || errno == EADDRINUSE)
    return make_system_error("cannot bind SRT address " + address.to_string());
  return make_error("cannot bind SRT address {}: {}", address.to_string(), srt_getlasterror_str());
}

// libsrt owns the descriptor if this succeeds.
Result<> bind_with_send_timeout(SRTSOCKET socket, const SocketAddress& address, bool reuses_address) {
  const NativeAddress local = NativeAddress::from_address(address);
  const int descriptor = ::socket(local.generic.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  const int reuse_value = reuses_address ? 1 : 0;
  if (setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &reuse_value, sizeof reuse_value) == 0 &&
      setsockopt(descriptor, SOL_SOCKET, SO_SNDTIMEO, &kSendTimeout, sizeof kSendTimeout) == 0 &&
      attach_handshake_filter(descriptor) && bind(descriptor, &local.generic, local.get_size()) == 0 &&
      srt_bind_acquire(socket, descriptor) == 0) {
    return {};
  }
  const FileDescriptor unused_descriptor(descriptor);
  return make_system_error(fmt::format("cannot bind SRT address {}", address.to_string()));
}

}  // namespace feedrelay
