#include <gtest/gtest.h>

#include <list>

#include "control/membership/edge_registry.h"
#include "control/membership/enrollment_client.h"
#include "tests/support/test_join_token.h"
#include "tests/support/test_network.h"
#include "tests/support/test_revocation.h"

namespace feedrelay {
namespace {

// A gateway's registry behind a real endpoint. Messages between gateways take one `one_way_delay`.
class TestGateway final : public Node {
 public:
  using Peers = std::map<std::string, std::unique_ptr<TestGateway>>;
  using Link = std::function<void(const std::string& receiver, Buffer message)>;

  TestGateway(const Environment& environment, Link send_to_gateway, std::set<std::string>* stored_names)
      : registry(environment, {[this](PeerId peer, const Buffer& message) { send_to_edge(peer, message); },
                               std::move(send_to_gateway), [this](const auto& changed) { edges = changed; },
                               [stored_names](const Identity& edge) {
                                 if (stored_names != nullptr) stored_names->insert(edge.name);
                               },
                               [stored_names](const Identity& edge) {
                                 return stored_names != nullptr && stored_names->contains(edge.name);
                               }}),
        endpoint_(environment, [this](Instant /*now*/, Connection& connection) {
          return &sessions_.emplace_back(*this, PeerId{sessions_.size()}, connection);
        }) {}

  void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) override {
    endpoint_.receive(now, route, datagrams);
  }
  Instant poll(Instant now) override {
    for (; !inbox.empty() && inbox.begin()->first <= now; inbox.erase(inbox.begin()))
      registry.receive_gateway_message(now, inbox.begin()->second.first, inbox.begin()->second.second);
    const Instant deadline = endpoint_.poll(now);
    // A sibling that is polled later may still add to the inbox.
    return std::min({deadline, registry.poll(now), now + 10ms});
  }

  EdgeRegistry registry;
  std::vector<NodeConfig> edges;
  std::multimap<Instant, std::pair<std::string, Buffer>> inbox;

 private:
  struct Session final : ConnectionHandler {
    Session(TestGateway& owner, PeerId peer_id, Connection& accepted)
        : gateway(owner), peer(peer_id), connection(&accepted) {}
    void on_message(Instant now, size_t /*path_index*/, Bytes message) override {
      gateway.registry.receive_edge_message(now, peer, connection->get_peer(), message);
    }
    void on_closed(Instant /*now*/, CloseReason /*reason*/) override { connection = nullptr; }

    TestGateway& gateway;
    PeerId peer;
    Connection* connection;
  };

  void send_to_edge(PeerId peer, Bytes message) {
    if (Connection* connection = sessions_.at(static_cast<size_t>(peer)).connection)
      connection->send_on_all_paths(message);
  }

  std::deque<Session> sessions_;
  Endpoint endpoint_;
};

// Behaves as the daemon does: it runs once it is accepted, and stops once it is refused.
struct TestEdge final : Node {
  void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) override {
    client->receive(now, route, datagrams);
  }
  Instant poll(Instant now) override {
    client->poll(now);
    if (auto text = client->take_config_text()) config_text = *text;
    if (const std::optional<Error> error = client->find_refusal(now); error && state != EdgeState::kStopped) {
      refusal = error->message;
      stop_running();
    } else if (state == EdgeState::kEnrolling && client->is_accepted(now) && !config_text.empty()) {
      state = EdgeState::kRunning;
      has_run = true;
      client->start_running(DataRate::from_mbps(100));
    }
    return client->poll(now);
  }
  void stop_running() {
    state = EdgeState::kStopped;
    client->stop_running();
  }
  bool is_running() const { return state == EdgeState::kRunning; }

  TestNetwork::Host* host = nullptr;
  std::string key;
  std::string name;
  std::unique_ptr<EnrollmentClient> client;
  EdgeState state = EdgeState::kEnrolling;
  bool has_run = false;
  std::string config_text;
  std::string refusal;
};

struct EdgeOptions {
  std::optional<SocketAddress> address;
  const TestEdge* predecessor = nullptr;  // Its state directory is used.
  bool keeps_receipts = true;
  std::vector<std::string> gateways{"eu-1", "eu-2"};
};

class EnrollmentTest : public testing::Test {
 protected:
  EnrollmentTest() {
    NetworkConfig config;
    for (const std::string name : {"eu-1", "eu-2", "us-1"}) {
      const SocketAddress address = make_test_address(static_cast<uint8_t>(config.nodes.size() + 1));
      config.nodes.push_back(
          {.name = name, .role = Role::kGateway, .region = name.substr(0, 2), .addresses = {address}});
      hosts_[name] = &network_.add_host({address});
      credentials_.emplace(name, issue_credentials(make_node_identity(name)));
    }
    config_ = std::make_shared<const NetworkConfig>(config);
    for (const NodeConfig& node : config.nodes) start_gateway(node.name);
    network_.run_for(EdgeRegistry::kRecoveryTime);
  }

  Environment create_environment(Network& network, const Credentials& credentials) {
    Environment environment = make_environment(network, credentials, ++start_count_);
    environment.start_time = network_.get_time();
    environment.start_wall_time += network_.get_time().time_since_epoch();
    return environment;
  }

  void start_gateway(const std::string& name) {
    const auto send = [this, name](const std::string& receiver, const Buffer& message) {
      if (!is_partitioned_ && cut_link_ != std::set{name, receiver} && hosts_.at(receiver)->node != nullptr &&
          random_.draw_fraction() >= loss_fraction_)
        gateways_.at(receiver)->inbox.emplace(network_.get_time() + network_.one_way_delay, std::pair(name, message));
    };
    gateways_[name] = std::make_unique<TestGateway>(create_environment(*hosts_.at(name), credentials_.at(name)), send,
                                                    has_state_directories_ ? &stored_names_[name] : nullptr);
    gateways_[name]->registry.set_config(config_, config_text_);
    hosts_.at(name)->node = gateways_[name].get();
  }

  TestEdge& start_edge(const JoinToken& token, const EdgeOptions& options = {}) {
    TestEdge& edge = edges_.emplace_back();
    const auto host_number = static_cast<uint8_t>(10 + edges_.size());
    edge.host = &network_.add_host({make_test_address(host_number, 40000)});
    edge.key = options.predecessor != nullptr ? options.predecessor->key : generate_edge_key();
    const Credentials credentials = certify_edge(token, edge.key, false).value();
    edge.name = credentials.get_identity().name;
    const bool has_receipts = options.predecessor != nullptr && options.keeps_receipts;
    edge.client = std::make_unique<EnrollmentClient>(
        create_environment(*edge.host, credentials),
        std::vector{options.address.value_or(make_test_address(host_number))},
        has_receipts ? options.predecessor->client->get_receipts() : EnrollmentReceipts{});
    std::vector<NodeContact> contacts;
    contacts.reserve(options.gateways.size());
    for (const std::string& name : options.gateways) contacts.push_back({name, config_->find_node(name)->addresses});
    edge.client->set_gateways(contacts);
    edge.host->node = &edge;
    return edge;
  }

  TestEdge& join_edge(const JoinToken& token, const EdgeOptions& options = {}) {
    TestEdge& edge = start_edge(token, options);
    EXPECT_TRUE(network_.run_until([&] { return is_listed(edge, options.gateways.front()); }, 4500ms)) << edge.refusal;
    return edge;
  }

  bool is_refused(const TestEdge& edge, std::string_view cause) {
    network_.run_until([&] { return !edge.refusal.empty(); }, 8s);
    EXPECT_NE(edge.refusal.find(cause), std::string::npos) << edge.refusal;
    return !edge.refusal.empty();
  }

  bool is_listed(const TestEdge& edge, const std::string& gateway) const {
    return std::ranges::count(gateways_.at(gateway)->edges, edge.name, &NodeConfig::name) == 1;
  }
  bool lists_everywhere(size_t edge_count) const {
    return std::ranges::all_of(gateways_, [&](const auto& named) { return named.second->edges.size() == edge_count; });
  }

  TestNetwork network_;
  std::shared_ptr<const NetworkConfig> config_;
  std::string config_text_ = "first";
  std::map<std::string, TestNetwork::Host*> hosts_;
  std::map<std::string, Credentials> credentials_;
  TestGateway::Peers gateways_;
  std::list<TestEdge> edges_;
  bool has_state_directories_ = false;  // Of the gateways that start from now on.
  std::map<std::string, std::set<std::string>> stored_names_;
  bool is_partitioned_ = false;  // No gateway reaches another.
  std::set<std::string> cut_link_;
  double loss_fraction_ = 0;
  Random random_{1};
  uint64_t start_count_ = 0;
};

TEST_F(EnrollmentTest, AllRegionsListAnEdgeUntilItStops) {
  TestEdge& edge = start_edge(issue_test_token(1));
  ASSERT_TRUE(network_.run_until([&] { return lists_everywhere(1); }, 600ms));
  const NodeConfig& node = gateways_.at("us-1")->edges.front();
  EXPECT_EQ(std::tie(node.name, node.role, node.region), std::tuple(edge.name, Role::kEdge, "eu"));
  EXPECT_EQ(node.uplink_rate, DataRate::from_mbps(100));
  EXPECT_FALSE(network_.run_until([&] { return !lists_everywhere(1); }, 2 * EdgeRegistry::kRetentionTime));
  edge.stop_running();
  EXPECT_TRUE(network_.run_until([&] { return edge.client->is_forgotten() && lists_everywhere(0); }, 300ms));
}

TEST_F(EnrollmentTest, ARaceUnderLossStartsExactlyTheCount) {
  loss_fraction_ = 0.1;
  network_.filter = [this](SentDatagram& datagram) {
    datagram.delay = random_.draw_duration(1ms, 80ms);
    return random_.draw_fraction() >= loss_fraction_;
  };
  const JoinToken token = issue_test_token(5);
  for (int index = 0; index < 20; ++index) start_edge(token);
  network_.run_for(10s);
  EXPECT_EQ(std::ranges::count_if(edges_, &TestEdge::has_run), 5);
  EXPECT_EQ(std::ranges::count_if(edges_, &TestEdge::is_running), 5);
  EXPECT_TRUE(lists_everywhere(5));
  for (const TestEdge& edge : edges_) EXPECT_TRUE(edge.is_running() || is_refused(edge, "exhausted"));
}

TEST_F(EnrollmentTest, AStoppedOrCrashedEdgeFreesItsShareAndItsAddress) {
  const JoinToken token = issue_test_token(1);
  const EdgeOptions options{.address = make_test_address(200)};
  join_edge(token, options).stop_running();
  TestEdge& second = join_edge(token, options);
  second.host->node = nullptr;
  join_edge(token, options);
  network_.run_for(1s);
  EXPECT_TRUE(lists_everywhere(1));
}

TEST_F(EnrollmentTest, ACrashedEdgeIsListedForTheRetentionTime) {
  join_edge(issue_test_token(1)).host->node = nullptr;
  network_.run_for(EdgeRegistry::kRetentionTime - 1s);
  EXPECT_TRUE(lists_everywhere(1));
  EXPECT_TRUE(network_.run_until([&] { return lists_everywhere(0); }, 3s));
}

TEST_F(EnrollmentTest, TheCountHoldsThroughARestartOfAllGateways) {
  const JoinToken token = issue_test_token(1);
  const TestEdge& running = join_edge(token);
  for (const std::string name : {"eu-1", "eu-2"}) start_gateway(name);
  const TestEdge& newcomer = start_edge(token);
  EXPECT_TRUE(network_.run_until([&] { return is_listed(running, "eu-1") && is_listed(running, "eu-2"); }, 1300ms));
  EXPECT_TRUE(is_refused(newcomer, "exhausted"));
  EXPECT_FALSE(newcomer.has_run);
  EXPECT_TRUE(running.is_running());
}

TEST_F(EnrollmentTest, TheCountHoldsIfEitherTheGatewaysOrTheEdgesSpanAPartition) {
  const JoinToken token = issue_test_token(1);
  join_edge(token, {.gateways = {"eu-1"}});
  network_.run_for(1s);
  const TestEdge& at_sibling = start_edge(token, {.gateways = {"eu-2"}});
  EXPECT_TRUE(is_refused(at_sibling, "exhausted"));
  is_partitioned_ = true;
  network_.run_for(10s);
  const TestEdge& at_both = start_edge(token);
  EXPECT_TRUE(is_refused(at_both, "exhausted"));
  EXPECT_FALSE(at_sibling.has_run || at_both.has_run);
}

TEST_F(EnrollmentTest, RostersPassThroughAThirdGatewayWhileALinkIsCut) {
  const JoinToken token = issue_test_token(1);
  cut_link_ = {"eu-1", "eu-2"};
  network_.run_for(10s);
  TestEdge& edge = join_edge(token, {.gateways = {"eu-1"}});
  EXPECT_TRUE(network_.run_until([&] { return lists_everywhere(1); }, 1500ms));
  EXPECT_TRUE(is_refused(start_edge(token, {.gateways = {"eu-2"}}), "exhausted"));
  // No gateway keeps the roster of a failed one alive.
  hosts_.at("eu-1")->node = edge.host->node = nullptr;
  EXPECT_TRUE(network_.run_until([&] { return !is_listed(edge, "eu-2") && !is_listed(edge, "us-1"); }, 9s));
}

TEST_F(EnrollmentTest, TheNewestEdgeAboveTheCountEndsWithAPartition) {
  const JoinToken token = issue_test_token(1);
  is_partitioned_ = true;
  const TestEdge& older = join_edge(token, {.gateways = {"eu-2"}});
  const TestEdge& newer = join_edge(token, {.gateways = {"eu-1"}});
  is_partitioned_ = false;
  EXPECT_TRUE(is_refused(newer, "exhausted"));
  EXPECT_TRUE(older.is_running() && lists_everywhere(1));
}

TEST_F(EnrollmentTest, OnlyEdgesThatJoinedInTimeOutlastTheExpiry) {
  const JoinToken token = issue_test_token(5, 5s);
  TestEdge& first = join_edge(token);
  network_.run_for(5s);
  EXPECT_TRUE(first.is_running());
  EXPECT_TRUE(is_refused(start_edge(token), "expired"));
  first.host->node = nullptr;
  for (const std::string name : {"eu-1", "eu-2"}) start_gateway(name);
  EXPECT_TRUE(is_refused(start_edge(token, {.predecessor = &first, .keeps_receipts = false}), "expired"));
  TestEdge& stranger = start_edge(token);
  stranger.host->node = nullptr;
  stranger.client.swap(first.client);
  EXPECT_TRUE(is_refused(start_edge(token, {.predecessor = &stranger}), "expired"));
  stranger.client.swap(first.client);
  EXPECT_EQ(join_edge(token, {.predecessor = &first}).name, first.name);
}

TEST_F(EnrollmentTest, AGatewayThatWasDownUntilTheExpiryTrustsItsSibling) {
  hosts_.at("eu-2")->node = nullptr;
  const TestEdge& edge = join_edge(issue_test_token(1, 5s));
  network_.run_for(5s);
  start_gateway("eu-2");
  network_.run_for(3s);
  hosts_.at("eu-1")->node = nullptr;
  network_.run_for(2 * EdgeRegistry::kRetentionTime);
  EXPECT_TRUE(edge.is_running() && is_listed(edge, "eu-2"));
}

TEST_F(EnrollmentTest, EdgesOutlastTheExpiryAndNewKeysOfAllGateways) {
  has_state_directories_ = true;
  for (const std::string name : {"eu-1", "eu-2"}) start_gateway(name);
  const JoinToken token = issue_test_token(5, 15s);
  const TestEdge& running_edge = join_edge(token);
  TestEdge& stopped_edge = join_edge(token);
  network_.run_for(15s);
  stopped_edge.host->node = nullptr;
  for (const std::string name : {"eu-1", "eu-2"}) {
    credentials_.at(name) = issue_credentials(make_node_identity(name));
    start_gateway(name);
  }
  network_.run_for(10s);
  EXPECT_TRUE(running_edge.is_running() && is_listed(running_edge, "eu-1")) << running_edge.refusal;
  EXPECT_EQ(join_edge(token, {.predecessor = &stopped_edge}).name, stopped_edge.name);
  EXPECT_TRUE(is_refused(start_edge(token), "expired"));
}

TEST_F(EnrollmentTest, AnEdgeWithReceiptsWaitsForTheGatewayThatKnowsIt) {
  hosts_.at("eu-2")->node = nullptr;
  const TestEdge& edge = join_edge(issue_test_token(1, 5s));
  network_.run_for(5s);
  hosts_.at("eu-1")->node = nullptr;
  start_gateway("eu-2");
  network_.run_for(20s);
  start_gateway("eu-1");
  network_.run_for(5s);
  EXPECT_TRUE(edge.is_running() && is_listed(edge, "eu-2")) << edge.refusal;
}

TEST_F(EnrollmentTest, TheReplacementOfACrashedEdgeEnrollsWheneverAGatewayCrashesToo) {
  const JoinToken token = issue_test_token(1);
  TestEdge* edge = &join_edge(token);
  for (Duration crash_delay = 0s; crash_delay < 4s; crash_delay += 270ms) {
    network_.run_for(3s);
    edge->host->node = nullptr;
    edge = &start_edge(token);
    network_.run_for(crash_delay);
    hosts_.at("eu-2")->node = nullptr;
    network_.run_for(8s);
    ASSERT_TRUE(edge->is_running()) << to_seconds(crash_delay) << " s: " << edge->refusal;
    start_gateway("eu-2");
  }
}

TEST_F(EnrollmentTest, APausedGatewayForgetsNoEdge) {
  const TestEdge& edge = join_edge(issue_test_token(1), {.gateways = {"eu-1"}});
  hosts_.at("eu-1")->node = nullptr;
  network_.run_for(2 * EdgeRegistry::kRetentionTime);
  hosts_.at("eu-1")->node = gateways_.at("eu-1").get();
  EXPECT_FALSE(network_.run_until([&] { return !is_listed(edge, "eu-1") || !edge.is_running(); }, 10s));
}

TEST_F(EnrollmentTest, ARevokedTokenEndsItsEdgesAndEnrollsNoOther) {
  const JoinToken token = issue_test_token(2);
  const TestEdge& edge = join_edge(token);
  const Revocation entry = sign_revocation({.serial = verify_join_token(token)->serial, .concerns_node = true});
  for (const auto& [name, credentials] : credentials_)
    ASSERT_TRUE(credentials.get_revocations().add_entries({&entry, 1}));
  EXPECT_TRUE(is_refused(edge, "revoked"));
  EXPECT_TRUE(is_refused(start_edge(token), "revoked"));
  EXPECT_TRUE(network_.run_until([&] { return lists_everywhere(0); }, 1s));
}

TEST_F(EnrollmentTest, EachRefusalNamesItsCause) {
  const JoinToken token = issue_test_token(9);
  const TestEdge& edge = join_edge(token, {.address = make_test_address(200)});
  EXPECT_TRUE(is_refused(start_edge(token, {.gateways = {"us-1"}}), "is for region eu"));
  EXPECT_TRUE(is_refused(start_edge(token, {.address = make_test_address(200)}), "already uses an address"));
  EXPECT_TRUE(is_refused(start_edge(token, {.address = make_test_address(3)}), "already uses an address"));
  EXPECT_TRUE(is_refused(start_edge(token, {.address = SocketAddress::from_ipv4(0, 7000)}), "cannot dial"));
  EXPECT_TRUE(is_refused(start_edge(token, {.predecessor = &edge}), "already runs at another address"));
  EXPECT_TRUE(is_refused(start_edge(issue_test_token(1, 1h, "eu", Authority::generate())), "another network"));
  EXPECT_TRUE(edge.is_running() && lists_everywhere(1));
}

TEST_F(EnrollmentTest, ALargeConfigurationOfTheLastReloadArrivesThroughLoss) {
  const TestEdge& edge = join_edge(issue_test_token(1));
  EXPECT_EQ(edge.config_text, "first");
  network_.filter = [this](SentDatagram& /*datagram*/) { return random_.draw_fraction() >= 0.05; };
  std::string text;
  while (text.size() < 120'000) text += std::to_string(text.size());
  gateways_.at("eu-2")->registry.set_config(config_, text);
  EXPECT_TRUE(network_.run_until([&] { return edge.config_text == text; }, 4s));
  EXPECT_FALSE(network_.run_until([&] { return edge.config_text != text; }, 10s));
}

TEST_F(EnrollmentTest, AnEdgeDoesNotRevertToTheConfigurationOfAGatewayThatMissedAReload) {
  const auto reload_gateway = [this](const std::string& name, uint64_t version) {
    const auto config = std::make_shared<NetworkConfig>(*config_);
    config->version = version;
    gateways_.at(name)->registry.set_config(config, std::to_string(version));
  };
  reload_gateway("eu-1", 1);
  reload_gateway("eu-2", 2);
  const TestEdge& edge = join_edge(issue_test_token(1));
  network_.run_for(2s);
  EXPECT_EQ(edge.config_text, "2");
  hosts_.at("eu-2")->node = nullptr;
  EXPECT_FALSE(network_.run_until([&] { return edge.config_text != "2"; }, 10s));
  reload_gateway("eu-1", 3);
  EXPECT_TRUE(network_.run_until([&] { return edge.config_text == "3"; }, 4s));
  start_gateway("eu-2");
  reload_gateway("eu-2", 1);
  EXPECT_FALSE(network_.run_until([&] { return edge.config_text != "3"; }, 10s));
}

}  // namespace
}  // namespace feedrelay
