// Fetches a part of a feed's recording from the archives, and delivers it in order.
#pragma once

#include <memory>
#include <vector>

#include "archive/replay/replay_listener.h"
#include "core/config/network_config.h"
#include "transport/connection/environment.h"

namespace feedrelay {

struct ReplayOptions {
  Selection selection;
  std::vector<NodeContact> archives;  // Nearest first.
  bool is_listing_only = false;
  // How long to wait for unreachable archives, and for a hole that may still be filled.
  Duration timeout = 15s;
};

class ReplayClient final : public Node {
 public:
  ReplayClient(const Environment& environment, ReplayOptions options, ReplayListener& listener);
  ~ReplayClient() override;

  void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) override;
  Instant poll(Instant now) override;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace feedrelay
