#include "platform/input_timestamps.h"

#include <algorithm>
#include <array>

#include "core/base/bytes.h"

namespace feedrelay {
namespace {

// The error of reading two clocks, and the usual time from a datagram's timestamp until it is in the socket.
constexpr Duration kTolerance = 1ms;

}  // namespace

void enable_input_timestamps(int descriptor) {
  const int is_on = 1;
  setsockopt(descriptor, SOL_SOCKET, SO_TIMESTAMPNS, &is_on, sizeof is_on);
}

std::optional<WallTime> parse_input_timestamp(const cmsghdr& control) {
  if (control.cmsg_level != SOL_SOCKET || control.cmsg_type != SCM_TIMESTAMPNS) return std::nullopt;
  const auto stamp = load_integer<timespec>(CMSG_DATA(&control));
  return WallTime{std::chrono::seconds(stamp.tv_sec) + Duration{stamp.tv_nsec}};
}

Duration compute_input_wait(WallTime timestamp, const ClockPair& empty_time, const ClockPair& now) {
  const Duration elapsed = now.monotonic_time - empty_time.monotonic_time;
  const bool has_stepped = std::chrono::abs(now.wall_time - empty_time.wall_time - elapsed) > kTolerance;
  const Duration wait = now.wall_time - timestamp;
  return has_stepped || wait < 0s || wait > elapsed + kTolerance ? 0s : wait;
}

std::optional<Duration> peek_input_wait(int descriptor) {
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec))> control{};
  msghdr header{.msg_control = control.data(), .msg_controllen = control.size()};
  if (recvmsg(descriptor, &header, MSG_PEEK | MSG_DONTWAIT) < 0) return std::nullopt;
  for (cmsghdr* message = CMSG_FIRSTHDR(&header); message != nullptr; message = CMSG_NXTHDR(&header, message)) {
    if (const auto arrival_time = parse_input_timestamp(*message))
      return std::max<Duration>(read_wall_clock() - *arrival_time, 0s);
  }
  return std::nullopt;
}

}  // namespace feedrelay
