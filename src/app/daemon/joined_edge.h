// Runs an edge that network.toml does not list: enrollment with a join token, the relay, and the departure.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "app/daemon/relay_host.h"
#include "control/membership/enrollment_client.h"
#include "operations/admin/join_files.h"
#include "platform/udp_network.h"

namespace feedrelay {

struct JoinOptions {
  std::filesystem::path token_path;
  std::filesystem::path state_directory;
  NodeConfig node;                      // Its name, region and uplink rate are ignored.
  std::optional<DataRate> uplink_rate;  // Default: the lowest of the region's listed edges.
  bool uses_on_demand_memory = false;
};

class JoinedEdge {
 public:
  // Reads the token and the state directory, and contacts nobody.
  static Result<std::unique_ptr<JoinedEdge>> open(JoinOptions options);

  // Returns after a stop signal, a refusal or a failure. A running edge drains first. While no gateway answers, it
  // waits.
  Result<> run();
  // Whether run has failed because the network does not admit this edge.
  bool is_refused() const { return refusal_.has_value(); }

 private:
  JoinedEdge(JoinOptions options, EdgeStateDirectory directory, Credentials credentials, Credentials client_credentials,
             EnrollmentState state, std::unique_ptr<UdpNetwork> network);

  Result<std::shared_ptr<const NetworkConfig>> wait_for_enrollment();
  Result<> run_relay(std::shared_ptr<const NetworkConfig> config);
  void review_enrollment(Instant now, RelayHost& host);
  // Also follows the gateways that `text` lists.
  Result<std::shared_ptr<const NetworkConfig>> apply_config_text(const std::string& text);
  void save_state();
  void leave_network();

  JoinOptions options_;
  EdgeStateDirectory directory_;
  Credentials credentials_;  // The relay's.
  JoinTerms terms_;
  EnrollmentState state_;
  std::unique_ptr<UdpNetwork> network_;
  EnrollmentClient client_;
  std::optional<Error> refusal_;
};

}  // namespace feedrelay
