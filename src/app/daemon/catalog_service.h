// Answers `feedrelay feeds` at a gateway, on the control loop.
#pragma once

#include <atomic>

#include "app/daemon/telemetry_service.h"
#include "roles/protocol/catalog_messages.h"

namespace feedrelay {

// Create it before the workers start, and destroy it after they have stopped.
class CatalogService {
 public:
  CatalogService(Credentials credentials, Relay& relay, Executor& workers, EventLoop& control_loop,
                 TelemetryService& telemetry);

 private:
  void answer_request(Instant now, PeerId peer, Identity client, const CatalogRequest& request);

  const Credentials credentials_;
  Relay& relay_;
  Executor& workers_;
  TelemetryService& telemetry_;
  std::atomic<size_t> pending_count_ = 0;
  DeliveryView view_;
  Instant view_time_ = kLongAgo;
};

}  // namespace feedrelay
