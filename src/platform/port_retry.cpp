#include "platform/port_retry.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "platform/clock.h"
#include "platform/file_descriptor.h"
#include "platform/native_address.h"

namespace feedrelay {
namespace {

// A stopped publisher keeps its input ports for its receive delay, and its admin port until it exits.
constexpr Duration kPortTimeout = 10s;
constexpr Duration kPortRetryInterval = 20ms;

}  // namespace

Result<> retry_while_port_is_in_use(const std::function<Result<>()>& bind_port) {
  const Instant deadline = read_monotonic_clock() + kPortTimeout;
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    Result<> result = bind_port();
    if (result || !result.error().message.ends_with(describe_errno(EADDRINUSE)) || read_monotonic_clock() >= deadline)
      return result;
    if (is_first_attempt) spdlog::warn("{}; retrying for {} s", result.error().message, kPortTimeout / 1s);
    std::this_thread::sleep_for(kPortRetryInterval);
  }
}

bool is_tcp_port_in_use(const SocketAddress& address) {
  const NativeAddress native = NativeAddress::from_address(address);
  const FileDescriptor descriptor(socket(native.generic.sa_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!descriptor.is_open()) return false;
  // Connections in TIME_WAIT do not count.
  const int is_enabled = 1;
  setsockopt(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
  return bind(descriptor.get(), &native.generic, native.get_size()) != 0 && errno == EADDRINUSE;
}

}  // namespace feedrelay
