#include "media/common/remote_address.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

namespace feedrelay {
namespace {

constexpr Duration kLookupInterval = 1s;
// libsrt's default connection timeout.
constexpr Duration kAttemptTimeout = 3s;
// A longer interval between calls of refresh means that the host has answered meanwhile.
constexpr Duration kMaxRefreshInterval = 1s;

}  // namespace

RemoteAddress::RemoteAddress(std::string host, uint16_t port, Resolver resolve)
    : host_(std::move(host)), port_(port), resolve_(std::move(resolve)) {
  if (const std::optional<SocketAddress> address = parse_numeric_host(host_)) {
    is_numeric_ = true;
    addresses_.push_back(*address);
  }
}

bool RemoteAddress::refresh(Instant now) {
  if (is_numeric_) return false;
  if (now > std::exchange(refresh_time_, now) + kMaxRefreshInterval) attempt_time_ = now;
  const std::optional<SocketAddress> previous_address = get_address();
  if (addresses_.size() > 1 && now >= attempt_time_ + kAttemptTimeout)
    std::rotate(addresses_.begin(), addresses_.begin() + 1, addresses_.end());
  poll_lookup(now);
  if (get_address() == previous_address) return false;
  attempt_time_ = now;
  return true;
}

std::optional<SocketAddress> RemoteAddress::get_address() const {
  if (addresses_.empty()) return std::nullopt;
  return SocketAddress{addresses_.front().ip, port_};
}

void RemoteAddress::poll_lookup(Instant now) {
  if (!lookup_.valid()) {
    if (now < next_lookup_time_) return;
    next_lookup_time_ = now + kLookupInterval;
    // Unlike that of std::async, this future does not join its thread when it is destroyed.
    std::promise<std::vector<SocketAddress>> promise;
    lookup_ = promise.get_future();
    try {
      std::thread([promise = std::move(promise), resolve = resolve_, host = host_]() mutable {
        promise.set_value(resolve(host).value_or(std::vector<SocketAddress>()));
      }).detach();
    } catch (const std::system_error& error) {
      lookup_ = {};
      if (!std::exchange(has_lookup_failed_, true))
        spdlog::warn("cannot create a thread to resolve host \"{}\": {}; still trying", host_, error.what());
      return;
    }
  }
  if (lookup_.wait_for(0s) != std::future_status::ready) return;
  const std::vector<SocketAddress> answer = lookup_.get();
  if (!std::exchange(has_lookup_failed_, answer.empty()) && answer.empty())
    spdlog::warn("cannot resolve host \"{}\"; still trying", host_);
  if (answer.empty()) return;
  // Known addresses keep their order, because round-robin DNS changes it in every answer.
  std::erase_if(addresses_, [&](const SocketAddress& address) { return std::ranges::count(answer, address) == 0; });
  for (const SocketAddress& address : answer) {
    if (std::ranges::count(addresses_, address) == 0) addresses_.push_back(address);
  }
}

}  // namespace feedrelay
