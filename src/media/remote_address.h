// The address of a host that is called by name, and may move.
#pragma once

#include <future>
#include <string>

#include "base/units.h"
#include "media/url.h"

namespace feedrelay {

class RemoteAddress {
 public:
  RemoteAddress(std::string host, const SocketAddress& address) : host_(std::move(host)), address_(address) {}

  // Resolves the name again in the background, at most once per second. Returns whether the address has changed.
  bool refresh(Instant now) {
    if (!lookup_.valid()) {
      if (now < next_lookup_time_) return false;
      next_lookup_time_ = now + 1s;
      lookup_ = std::async(std::launch::async, resolve_address, host_, address_.port);
    }
    if (lookup_.wait_for(0s) != std::future_status::ready) return false;
    const SocketAddress address = lookup_.get().value_or(address_);
    return address != std::exchange(address_, address);
  }

  const SocketAddress& get_address() const { return address_; }

 private:
  std::string host_;
  SocketAddress address_;
  Instant next_lookup_time_ = kLongAgo;
  std::future<Result<SocketAddress>> lookup_;
};

}  // namespace feedrelay
