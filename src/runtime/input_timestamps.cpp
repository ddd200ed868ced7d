#include "runtime/input_timestamps.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>

namespace feedrelay {

// The first SIOCGSTAMPNS turns the timestamps on, and fails with ENOENT.
void enable_input_timestamps(int descriptor) {
  timespec stamp{};
  ioctl(descriptor, SIOCGSTAMPNS, &stamp);
}

// socket(7): SIOCGSTAMPNS returns the arrival time of the last datagram that was passed to the user.
std::optional<Duration> peek_input_wait(int descriptor) {
  timespec stamp{};
  if (recv(descriptor, nullptr, 0, MSG_PEEK | MSG_DONTWAIT) < 0 || ioctl(descriptor, SIOCGSTAMPNS, &stamp) != 0)
    return std::nullopt;
  const Duration arrival_time = std::chrono::seconds(stamp.tv_sec) + Duration{stamp.tv_nsec};
  return std::max<Duration>(std::chrono::system_clock::now().time_since_epoch() - arrival_time, 0s);
}

}  // namespace feedrelay
