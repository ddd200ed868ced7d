// Connects Telemetry and the delivery records to a running relay and to the admin server.
#pragma once

#include <memory>
#include <mutex>
#include <string>

#include "app/daemon/record_service.h"
#include "operations/monitoring/telemetry.h"
#include "platform/event_loop.h"
#include "roles/relay/relay.h"

namespace feedrelay {

// The result may be called on any thread.
SendToNode make_node_sender(Relay& relay, Executor& workers);

// Worker 0 only passes messages on; everything else runs on `control_loop` or on the caller of format_network_view.
// Create it before the workers start, and destroy it after they have stopped.
class TelemetryService {
 public:
  TelemetryService(std::string node_name, std::shared_ptr<const NetworkConfig> config, Relay& relay, Executor& workers,
                   EventLoop& control_loop, std::function<NodeSummary()> summarize);

  void set_config(std::shared_ptr<const NetworkConfig> config);
  // Callable from any thread.
  std::shared_ptr<const NetworkConfig> get_config();
  // Returns the latest view as JSON, and requests the next. Callable from any thread.
  std::string format_network_view();
  std::string format_version_view();
  // It is called on the control loop, with the messages of the membership range.
  void set_membership_handler(Relay::TelemetryHandler handler) { membership_handler_ = std::move(handler); }
  RecordService& get_records() { return records_; }

 private:
  std::string node_name_;
  std::mutex mutex_;  // Guards config_ and telemetry_.
  std::shared_ptr<const NetworkConfig> config_;
  Telemetry telemetry_;
  RecordService records_;
  Relay::TelemetryHandler membership_handler_;
  Poller poller_;
};

}  // namespace feedrelay
