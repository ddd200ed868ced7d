#include "app/daemon/membership_service.h"

#include "operations/admin/join_files.h"
#include "platform/host_environment.h"

namespace feedrelay {

MembershipService::MembershipService(const Credentials& credentials, const std::shared_ptr<const NetworkConfig>& config,
                                     Relay& relay, Executor& workers, TelemetryService& telemetry,
                                     EventLoop& control_loop, std::filesystem::path enrollment_path,
                                     std::function<void(const std::vector<NodeConfig>& edges)> on_edges_changed)
    : node_name_(credentials.get_identity().name),
      enrollment_file_(std::move(enrollment_path)),
      registry_(create_host_environment(credentials), {[&relay, &workers](PeerId peer, Buffer message) {
                                                         workers.post(
                                                             0, [&relay, peer, message = std::move(message)](Instant) {
                                                               relay.send_to_client(peer, message);
                                                             });
                                                       },
                                                       make_node_sender(relay, workers), std::move(on_edges_changed),
                                                       std::bind_front(&EnrollmentFile::add_edge, &enrollment_file_),
                                                       std::bind_front(&EnrollmentFile::has_edge, &enrollment_file_)}),
      poller_(control_loop, [this](Instant now) { return registry_.poll(now); }) {
  set_config(config);
  relay.set_enrollment_handler([this, &control_loop](PeerId peer, const Identity& identity, Bytes message) {
    control_loop.post([this, peer, identity, copy = Buffer(message.begin(), message.end())](Instant now) {
      registry_.receive_edge_message(now, peer, identity, copy);
    });
  });
  telemetry.set_membership_handler(std::bind_front(&EdgeRegistry::receive_gateway_message, &registry_));
}

void MembershipService::set_config(const std::shared_ptr<const NetworkConfig>& config) {
  registry_.set_config(config, format_edge_config(*config, config->find_node(node_name_)->region));
}

}  // namespace feedrelay
