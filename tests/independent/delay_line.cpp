// Delays the IP packets that are routed to a TUN device, for kernels without netem. verifier/namespaces.py runs it.
// Usage: verifier_delay_line DEVICE DELAY_MICROSECONDS. Prints an empty line once it is attached to the device.

#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdio>
#include <deque>
#include <string>

namespace verifier {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMtuBytes = 1500;
constexpr int kReadBatchSize = 64;
// Above the clients and the stall monitor: a link does not wait for a host's CPU.
constexpr int kRealTimePriority = 3;

struct Packet {
  Clock::time_point due_time;
  size_t size;
  std::array<char, kMtuBytes> data;
};

// Returns a non-blocking descriptor, or -1 with errno set.
int open_device(const std::string& name) {
  const int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  return device >= 0 && ioctl(device, TUNSETIFF, &request) == 0 ? device : -1;
}

// Returns false when standard input is closed.
bool wait_for_packet(int device, const std::deque<Packet>& queue) {
  const std::chrono::nanoseconds timeout =
      queue.empty() ? std::chrono::seconds(1) : std::max(queue.front().due_time - Clock::now(), Clock::duration{});
  const timespec limit{.tv_sec = timeout.count() / std::nano::den, .tv_nsec = timeout.count() % std::nano::den};
  std::array<pollfd, 2> descriptors{{{.fd = device, .events = POLLIN}, {.fd = STDIN_FILENO, .events = POLLIN}}};
  ppoll(descriptors.data(), descriptors.size(), &limit, nullptr);
  return descriptors[1].revents == 0;
}

// Returns the exit status.
int forward_packets(int device, Clock::duration delay) {
  std::deque<Packet> queue;
  Packet packet{};
  while (wait_for_packet(device, queue)) {
    for (int count = 0; count < kReadBatchSize; ++count) {
      const ssize_t size = read(device, packet.data.data(), packet.data.size());
      if (size <= 0) break;
      packet.due_time = Clock::now() + delay;
      packet.size = static_cast<size_t>(size);
      queue.push_back(packet);
    }
    for (const auto now = Clock::now(); !queue.empty() && queue.front().due_time <= now; queue.pop_front()) {
      if (write(device, queue.front().data.data(), queue.front().size) < 0) {
        std::perror("cannot write to the TUN device");
        return 1;
      }
    }
  }
  return 0;
}

}  // namespace
}  // namespace verifier

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    std::fputs("usage: verifier_delay_line DEVICE DELAY_MICROSECONDS\n", stderr);
    return 2;
  }
  const int device = verifier::open_device(arguments[1]);
  if (device < 0) {
    std::perror("cannot attach to the TUN device");
    return 1;
  }
  const sched_param priority{.sched_priority = verifier::kRealTimePriority};
  if (sched_setscheduler(0, SCHED_FIFO, &priority) != 0) std::perror("the delay line runs at normal priority");
  std::puts("");
  std::fflush(stdout);
  return verifier::forward_packets(device, std::chrono::microseconds(std::stol(arguments[2])));
}
