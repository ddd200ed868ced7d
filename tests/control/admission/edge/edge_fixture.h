// One edge and one gateway joined without delay, for clients whose messages the caller writes itself.
#pragma once

#include <deque>
#include <map>

#include "control/admission/protocol/admission_messages.h"
#include "control/admission/protocol/admission_service.h"
#include "tests/support/test_credentials.h"

namespace feedrelay {

class EdgeFixture {
 public:
  // The connection between the edge and the gateway, at both ends.
  static constexpr PeerId kNodePeer{1};

  struct Host final : RelayAdmissionHost {
    void send_message(PeerId peer, Bytes message) override {
      FEEDRELAY_CHECK(!message.empty() && message.size() <= kMaxMessageBytes);
      Buffer& copy = peer == kNodePeer ? node_messages.emplace_back() : last_messages[peer];
      copy.assign(message.begin(), message.end());
    }
    void set_service_terms(PeerId peer, const ServiceTerms& terms) override {
      permitted_feeds[peer] = terms.feed;
      service_terms[peer] = terms;
    }
    WorkerLoad get_load() const override {
      return {.cpu_utilization = utilization,
              .served_fraction = served_fraction,
              .has_gateway_shortage = has_gateway_shortage};
    }
    std::optional<double> find_payload_bytes(const std::string& /*feed*/) const override { return 1316; }

    bool has_gateway_shortage = false;
    double utilization = 0;
    double served_fraction = 1;
    std::deque<Buffer> node_messages;
    std::map<PeerId, Buffer> last_messages;
    std::map<PeerId, std::string> permitted_feeds;
    std::map<PeerId, ServiceTerms> service_terms;
  };

  // Feeds "a" and "b" have 10 Mbit/s each.
  explicit EdgeFixture(double uplink_mbps) {
    static const Credentials kEdge = issue_credentials(make_node_identity("edge"));
    static const Credentials kGateway = issue_credentials(make_node_identity("gateway"));
    config.nodes = {{.name = "edge", .role = Role::kEdge, .uplink_rate = DataRate::from_mbps(uplink_mbps)},
                    {.name = "gateway", .role = Role::kGateway},
                    {.name = "ingest", .role = Role::kIngest}};
    config.feeds = {{"a", "", DataRate::from_mbps(10)}, {"b", "", DataRate::from_mbps(10)}};
    const auto shared_config = std::make_shared<NetworkConfig>(config);
    edge = create_admission_control({nullptr, kEdge, 1, now, kTestStartWallTime}, shared_config, edge_host);
    directory = create_directory({nullptr, kGateway, 2, now, kTestStartWallTime}, shared_config, directory_host);
    edge->add_peer(now, kNodePeer, kGateway.get_identity());
    directory->add_peer(now, kNodePeer, kEdge.get_identity());
    advance_time(10ms);
  }

  void advance_time(Duration duration) {
    now += duration;
    edge->poll(now);
    directory->poll(now);
    for (const Buffer& message : std::exchange(edge_host.node_messages, {})) {
      directory->receive_message(now, kNodePeer, message);
    }
    for (const Buffer& message : std::exchange(directory_host.node_messages, {})) {
      edge->receive_message(now, kNodePeer, message);
    }
  }

  // Connects `identity` to both nodes.
  PeerId connect_peer(const Identity& identity) {
    const PeerId peer{++last_peer_};
    edge->add_peer(now, peer, identity);
    directory->add_peer(now, peer, identity);
    return peer;
  }

  Instant now;
  NetworkConfig config;
  Host edge_host;
  Host directory_host;
  std::unique_ptr<RelayAdmissionService> edge;
  std::unique_ptr<RelayAdmissionService> directory;

 private:
  uint64_t last_peer_ = 1;
};

}  // namespace feedrelay
