// The address of a host that is called by name. The name may not resolve yet, have several addresses, or move.
#pragma once

#include <functional>
#include <future>
#include <optional>
#include <string>
#include <vector>

#include "core/base/units.h"
#include "platform/host_resolver.h"

namespace feedrelay {

// No call waits for the resolver, including the destructor.
class RemoteAddress {
 public:
  using Resolver = std::function<Result<std::vector<SocketAddress>>(const std::string& host)>;

  RemoteAddress(std::string host, uint16_t port, Resolver resolve = resolve_routed_host);

  // Call it repeatedly while the host does not answer. Resolves the name at most once per second, and selects the
  // name's next address every 3 s. Returns whether get_address has changed.
  bool refresh(Instant now);
  // Empty until the name has resolved once.
  std::optional<SocketAddress> get_address() const;
  // All of the last answer, with port 0.
  const std::vector<SocketAddress>& get_addresses() const { return addresses_; }

 private:
  void poll_lookup(Instant now);

  std::string host_;
  uint16_t port_;
  Resolver resolve_;
  bool is_numeric_ = false;
  std::vector<SocketAddress> addresses_;  // In the order of attempts, starting with the selected one. Ports are 0.
  Instant attempt_time_ = kLongAgo;       // Since when the selected address has not answered.
  Instant refresh_time_ = kLongAgo;
  Instant next_lookup_time_ = kLongAgo;
  std::future<std::vector<SocketAddress>> lookup_;  // Empty if it fails.
  bool has_lookup_failed_ = false;
};

}  // namespace feedrelay
