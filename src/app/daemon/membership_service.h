// Connects an EdgeRegistry to a running gateway.
#pragma once

#include "app/daemon/enrollment_file.h"
#include "app/daemon/telemetry_service.h"
#include "control/membership/edge_registry.h"

namespace feedrelay {

// Worker 0 only passes messages on; everything else runs on `control_loop`. Create it before the workers start, and
// destroy it after they have stopped.
class MembershipService {
 public:
  MembershipService(const Credentials& credentials, const std::shared_ptr<const NetworkConfig>& config, Relay& relay,
                    Executor& workers, TelemetryService& telemetry, EventLoop& control_loop,
                    std::filesystem::path enrollment_path,
                    std::function<void(const std::vector<NodeConfig>& edges)> on_edges_changed);

  // `config` has no joined edges.
  void set_config(const std::shared_ptr<const NetworkConfig>& config);

 private:
  std::string node_name_;
  EnrollmentFile enrollment_file_;
  EdgeRegistry registry_;
  Poller poller_;
};

}  // namespace feedrelay
