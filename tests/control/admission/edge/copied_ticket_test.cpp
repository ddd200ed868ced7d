// A modified subscriber that presents its tickets at several edges, or after its subscriptions have ended.
#include <gtest/gtest.h>

#include "tests/control/admission/edge/edge_fixture.h"

namespace feedrelay {
namespace {

// Edges and one gateway, joined without delay. The client has one connection to each edge.
class CopiedTicketTest : public testing::Test {
 protected:
  static constexpr size_t kEdgeCount = 6;
  static constexpr Duration kStep = 10ms;

  struct Edge {
    Credentials credentials;
    EdgeFixture::Host host;
    std::unique_ptr<RelayAdmissionService> service;
  };

  CopiedTicketTest() {
    config->nodes = {{.name = "gateway", .role = Role::kGateway}};
    config->feeds = {{"a", "", DataRate::from_mbps(10)}};
    for (size_t index = 0; index < kEdgeCount; ++index) {
      config->nodes.push_back(
          {.name = "edge-" + std::to_string(index), .role = Role::kEdge, .uplink_rate = DataRate::from_mbps(1000)});
      Edge& edge = edges.emplace_back(Edge{issue_credentials(make_node_identity(config->nodes.back().name))});
      edge.service = create_admission_control({nullptr, edge.credentials, index, now, kTestStartWallTime}, config,  //
                                              edge.host);
    }
    start_gateway();
    run_for(4s);
  }

  PeerId get_edge_peer(size_t index) { return edge_peers.try_emplace(index, PeerId{10 + index}).first->second; }
  static PeerId get_client_peer(const Claim& claim) { return PeerId{100 + claim.subscription_id}; }

  void start_gateway() {
    const WallTime wall_time = kTestStartWallTime + now.time_since_epoch();
    directory = create_directory({nullptr, gateway_credentials, 1, now, wall_time}, config, directory_host);
    for (size_t index = 0; index < kEdgeCount; ++index) {
      edges[index].service->add_peer(now, EdgeFixture::kNodePeer, gateway_credentials.get_identity());
      directory->add_peer(now, get_edge_peer(index), edges[index].credentials.get_identity());
    }
  }

  void stop_gateway() {
    directory.reset();
    for (Edge& edge : edges) edge.service->remove_peer(now, EdgeFixture::kNodePeer, CloseReason::kIdleTimeout);
  }

  void run_for(Duration duration) {
    for (const Instant end_time = now + duration; now < end_time;) {
      now += kStep;
      for (size_t index = 0; index < kEdgeCount; ++index) {
        edges[index].service->poll(now);
        for (const Buffer& message : std::exchange(edges[index].host.node_messages, {}))
          directory->receive_message(now, get_edge_peer(index), message);
      }
      for (const auto& [peer, message] : std::exchange(directory_host.messages, {}))
        edges[(static_cast<size_t>(peer) - 10) % kEdgeCount].service->receive_message(now, EdgeFixture::kNodePeer,
                                                                                      message);
    }
  }

  void send_claim(size_t edge_index, const Claim& claim) {
    Edge& edge = edges[edge_index];
    if (!edge.host.last_messages.contains(get_client_peer(claim)))
      edge.service->add_peer(now, get_client_peer(claim), holder);
    edge.service->receive_message(now, get_client_peer(claim), encode_message(claim));
  }

  // Returns a claim with the ticket of a new subscription at the first edge.
  Claim subscribe(uint64_t subscription_id) {
    Claim claim{1, ClaimKind::kPrimary, "a", subscription_id};
    send_claim(0, claim);
    run_for(100ms);
    const auto reply = decode_message<ClaimReply>(edges[0].host.last_messages.at(get_client_peer(claim))).value();
    claim.ticket = reply.ticket;
    claim.ticket_expiry = reply.ticket_expiry;
    EXPECT_FALSE(claim.ticket.empty());
    return claim;
  }

  std::vector<Claim> collect_tickets(size_t count) {
    std::vector<Claim> claims;
    while (claims.size() < count) {
      claims.push_back(subscribe(claims.size()));
      edges[0].service->remove_peer(now, get_client_peer(claims.back()), CloseReason::kClosedByPeer);
      run_for(100ms);
    }
    return claims;
  }

  // Those that have not been admitted as new subscriptions.
  size_t count_honoured_tickets(size_t edge_index) const {
    const AdmissionStatus status = edges[edge_index].service->get_status(now);
    return status.edges[0].subscription_count - status.accepted_requests;
  }

  size_t count_guaranteed_claims() const {
    size_t count = 0;
    for (const Edge& edge : edges) {
      for (const auto& [peer, terms] : edge.host.service_terms) count += terms.is_guaranteed ? 1 : 0;
    }
    return count;
  }

  struct DirectoryHost final : RelayAdmissionHost {
    void send_message(PeerId peer, Bytes message) override {
      messages.emplace_back(peer, Buffer(message.begin(), message.end()));
    }
    void set_service_terms(PeerId /*peer*/, const ServiceTerms& /*terms*/) override {}
    WorkerLoad get_load() const override { return {}; }
    std::optional<double> find_payload_bytes(const std::string& /*feed*/) const override { return {}; }

    std::vector<std::pair<PeerId, Buffer>> messages;
  };

  Instant now;
  const Identity holder{"alice", false, {.subscribe_feeds = {"*"}}, "serial"};
  const Credentials gateway_credentials = issue_credentials(make_node_identity("gateway"));
  const std::shared_ptr<NetworkConfig> config = std::make_shared<NetworkConfig>();
  std::deque<Edge> edges;
  std::map<size_t, PeerId> edge_peers;  // By index.
  DirectoryHost directory_host;
  std::unique_ptr<RelayAdmissionService> directory;
};

TEST_F(CopiedTicketTest, OnlyOneEdgeGuaranteesASubscription) {
  const Claim claim = subscribe(0);
  for (int round = 0; round < 20; ++round) {
    for (size_t index = 0; index < 2; ++index) send_claim(index, claim);
    run_for(100ms);
    EXPECT_EQ(count_guaranteed_claims(), 1) << "round " << round;
    run_for(900ms);
  }
}

TEST_F(CopiedTicketTest, ClaimingEveryEdgeInTurnGainsAlmostNoGuaranteedCapacity) {
  Claim claim = subscribe(0);
  size_t guaranteed_count = 0;
  constexpr int kStepCount = 2000;
  for (int step = -100; step < kStepCount; ++step) {
    for (size_t index = 0; index < kEdgeCount; ++index) {
      ++claim.generation;
      send_claim(index, claim);
    }
    if (step >= 0) guaranteed_count += count_guaranteed_claims();
    run_for(kStep);
  }
  EXPECT_LT(static_cast<double>(guaranteed_count) / kStepCount, 1.2);
}

TEST_F(CopiedTicketTest, RestartOfTheGatewayRestoresNoEndedTicket) {
  const std::vector<Claim> claims = collect_tickets(20);
  stop_gateway();
  start_gateway();
  run_for(4s);
  for (const Claim& claim : claims) send_claim(1, claim);
  run_for(500ms);
  EXPECT_EQ(count_honoured_tickets(1), 1);
}

TEST_F(CopiedTicketTest, EndedTicketsThatArePresentedWhileNoGatewayRunsAreRevokedAfterwards) {
  const std::vector<Claim> claims = collect_tickets(20);
  stop_gateway();
  for (const Claim& claim : claims) send_claim(1, claim);
  start_gateway();
  for (int round = 0; round < 6; ++round) {
    for (const Claim& claim : claims) send_claim(1, claim);
    run_for(1s);
  }
  EXPECT_EQ(count_honoured_tickets(1), 1);
}

TEST_F(CopiedTicketTest, RestartOfTheGatewayAndTheEdgeRestoresNoEndedTicket) {
  const std::vector<Claim> claims = collect_tickets(20);
  stop_gateway();
  edges[0].service =
      create_admission_control({nullptr, edges[0].credentials, 0, now, kTestStartWallTime}, config, edges[0].host);
  start_gateway();
  run_for(4s);
  for (const Claim& claim : claims) send_claim(1, claim);
  run_for(500ms);
  EXPECT_EQ(count_honoured_tickets(1), 1);
}

TEST_F(CopiedTicketTest, ARollingRestartOfAllNodesRestoresNoEndedTicket) {
  const std::vector<Claim> claims = collect_tickets(20);
  for (size_t round = 1; round <= 2; ++round) {
    for (size_t index = 0; index < kEdgeCount; ++index) {
      Edge& edge = edges[index];
      directory->remove_peer(now, get_edge_peer(index), CloseReason::kClosedByPeer);
      edge_peers[index] = PeerId{10 + round * kEdgeCount + index};
      edge.host = {};
      edge.service =
          create_admission_control({nullptr, edge.credentials, index, now, kTestStartWallTime}, config, edge.host);
      edge.service->add_peer(now, EdgeFixture::kNodePeer, gateway_credentials.get_identity());
      directory->add_peer(now, get_edge_peer(index), edge.credentials.get_identity());
      run_for(1s);
    }
    stop_gateway();
    start_gateway();
    run_for(4s);
  }
  for (const Claim& claim : claims) send_claim(1, claim);
  run_for(500ms);
  EXPECT_EQ(count_honoured_tickets(1), 1);
}

}  // namespace
}  // namespace feedrelay
