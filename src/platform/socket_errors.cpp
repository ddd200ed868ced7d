#include "platform/socket_errors.h"

#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
// It needs the timespec of the headers above.
#include <linux/errqueue.h>
#include <linux/sockios.h>

#include <array>

#include "core/base/bytes.h"

namespace feedrelay {
namespace {

// Under a flood of ICMP errors, the rest waits for the next iteration of the loop.
constexpr int kMaxDrainedErrors = 256;

}  // namespace

// A dual-stack socket needs the options of both families. An IPv4 socket refuses those of IPv6.
void enable_send_errors(int descriptor) {
  for (const auto& [level, name, value] :
       std::to_array<std::array<int, 3>>({{SOL_IP, IP_RECVERR, 1},
                                          {SOL_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE},
                                          {SOL_IPV6, IPV6_RECVERR, 1},
                                          {SOL_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_PROBE},
                                          {SOL_IPV6, IPV6_DONTFRAG, 1}})) {
    setsockopt(descriptor, level, name, &value, sizeof value);
  }
}

void allow_fragmentation(int descriptor) {
  for (const auto& [level, name, value] :
       std::to_array<std::array<int, 3>>({{SOL_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT},
                                          {SOL_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_WANT},
                                          {SOL_IPV6, IPV6_DONTFRAG, 0}})) {
    setsockopt(descriptor, level, name, &value, sizeof value);
  }
}

bool drain_error_queue(int descriptor) {
  bool has_icmp_error = false;
  for (int count = 0; count < kMaxDrainedErrors; ++count) {
    alignas(cmsghdr) std::array<uint8_t, 512> control;
    msghdr header{.msg_control = control.data(), .msg_controllen = control.size()};
    if (recvmsg(descriptor, &header, MSG_ERRQUEUE | MSG_DONTWAIT) < 0) break;
    for (cmsghdr* message = CMSG_FIRSTHDR(&header); message != nullptr; message = CMSG_NXTHDR(&header, message)) {
      const bool is_error = (message->cmsg_level == SOL_IP && message->cmsg_type == IP_RECVERR) ||
                            (message->cmsg_level == SOL_IPV6 && message->cmsg_type == IPV6_RECVERR);
      has_icmp_error |= is_error && load_integer<sock_extended_err>(CMSG_DATA(message)).ee_origin != SO_EE_ORIGIN_LOCAL;
    }
  }
  return has_icmp_error;
}

bool has_unsent_datagrams(int descriptor) {
  int byte_count = 0;
  return ioctl(descriptor, SIOCOUTQ, &byte_count) == 0 && byte_count > 0;
}

}  // namespace feedrelay
