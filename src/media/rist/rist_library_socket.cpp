#include "media/rist/rist_library_socket.h"

#include <linux/filter.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <filesystem>

#include "platform/udp_sender.h"

namespace feedrelay {
namespace {

constexpr size_t kMaxEarlyDatagramCount = 4096;

// A context that calls has a wildcard socket, parses the datagrams of any host, and does not reveal its descriptor.
// Returns false unless this process has such a socket on `library_port`.
bool restrict_library_socket(uint16_t library_port, uint16_t source_port) {
  constexpr auto kSourceAddressOffset = static_cast<uint32_t>(SKF_NET_OFF + 12);
  std::array<sock_filter, 6> filter{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kSourceAddressOffset),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, INADDR_LOOPBACK, 0, 3),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, source_port, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
  const sock_fprog program{filter.size(), filter.data()};
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    const int descriptor = std::stoi(entry.path().filename());
    sockaddr_in address{};
    socklen_t size = sizeof address;
    if (getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size) == 0 && address.sin_family == AF_INET &&
        address.sin_addr.s_addr == INADDR_ANY && ntohs(address.sin_port) == library_port)
      return setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) == 0;
  }
  return false;
}

}  // namespace

RistLibrarySocket::RistLibrarySocket(EventLoop& loop, UdpSocket socket, ReceiveCallback on_receive)
    : socket_(std::move(socket)),
      on_receive_(std::move(on_receive)),
      watcher_(loop, socket_.get_descriptor(),
               [this](Instant) { socket_.receive(std::bind_front(&RistLibrarySocket::receive_datagrams, this)); }) {}

void RistLibrarySocket::send_to_library(const Datagram& datagram) {
  if (library_route_) {
    send_until_error(socket_, *library_route_, {&datagram, 1});
  } else if (early_datagrams_.size() < kMaxEarlyDatagramCount) {
    early_datagrams_.emplace_back(datagram.body.data(), datagram.body.data() + datagram.get_size());
  }
}

void RistLibrarySocket::receive_datagrams(Instant now, const Route& route, std::span<const Datagram> datagrams) {
  if (!library_route_ && restrict_library_socket(route.remote.port, socket_.get_address().port)) library_route_ = route;
  if (route != library_route_) return;
  library_time_ = now;
  on_receive_(now, datagrams);
  for (const Buffer& bytes : std::exchange(early_datagrams_, {})) send_to_library({bytes});
}

}  // namespace feedrelay
