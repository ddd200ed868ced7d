// Publishing, link state and the other messages between relays: no change to those of one connection crashes a node.
#include <spdlog/spdlog.h>

#include "roles/publisher/publisher.h"
#include "roles/relay/relay.h"
#include "tests/support/tampering_proxy.h"

namespace feedrelay {
namespace {

// The two publishers follow the nodes in the list of credentials.
enum Index : uint8_t { kIngest, kGateway, kRemoteGateway, kRemoteEdge, kPublisher, kStandby };

NetworkConfig make_config() {
  return {.nodes = {{"ingest", Role::kIngest, "a", "venue", {make_test_address(kIngest)}},
                    {"gateway-a", Role::kGateway, "a", "", {make_test_address(kGateway)}},
                    {"gateway-b", Role::kGateway, "b", "", {make_test_address(kRemoteGateway)}},
                    {"edge", Role::kEdge, "b", "", {make_test_address(kRemoteEdge)}}},
          .feeds = {{"feed", "venue", DataRate::from_mbps(1)}}};
}

std::vector<Credentials> issue_all_credentials() {
  std::vector<Credentials> credentials;
  for (const NodeConfig& node : make_config().nodes)
    credentials.push_back(issue_credentials(make_node_identity(node.name)));
  for (const char* name : {"publisher", "standby"})
    credentials.push_back(issue_credentials(make_client_identity(name)));
  return credentials;
}

struct DiscardingTap final : FeedTap {
  void on_packets(Instant, const std::string&, std::span<const Packet* const>, const MediaKey&) override {}
  void on_cut(const std::string&, EpochId, const EpochCut&) override {}
  void on_epoch_start(const std::string&, EpochId, Sequence) override {}
};

void run_network(FuzzedDataProvider& input) {
  static const std::vector<Credentials> kCredentials = issue_all_credentials();
  const auto [dialler, acceptor] = input.PickValueInArray<std::pair<Index, Index>>({{kPublisher, kIngest},
                                                                                    {kStandby, kIngest},
                                                                                    {kGateway, kIngest},
                                                                                    {kRemoteGateway, kGateway},
                                                                                    {kRemoteEdge, kRemoteGateway}});
  TestNetwork network;
  network.one_way_delay = 2ms;
  const TamperingProxy proxy(network, input, kCredentials[dialler], kCredentials[acceptor],
                             make_test_address(acceptor));
  DiscardingTap tap;
  std::deque<Relay> relays;
  std::deque<Publisher> publishers;
  // Handshakes take most of the time, so only the nodes that the connection needs are started.
  for (uint8_t index = 0; index <= kStandby; ++index) {
    if (index < kPublisher && index > (dialler < kPublisher ? dialler : kIngest)) continue;
    const auto config = std::make_shared<NetworkConfig>(make_config());
    if (index == dialler) config->nodes[acceptor].addresses = {TamperingProxy::get_address()};
    TestNetwork::Host& host = network.add_host({make_test_address(index)});
    const Environment environment = make_environment(host, kCredentials[index]);
    if (index < kPublisher) {
      host.node = &relays.emplace_back(std::vector{environment}, config, nullptr).get_worker(0);
    } else {
      host.node = &publishers.emplace_back(environment,
                                           PublisherOptions{.feed = "feed",
                                                            .ingests = {{"ingest", config->nodes[kIngest].addresses}},
                                                            .is_standby = index == kStandby});
    }
  }
  if (relays.size() > 1) relays.back().set_tap(network.get_time(), {"feed"}, &tap);
  for (uint8_t step = 0; step < 20; ++step) {
    const Instant now = network.get_time();
    // The standby takes over after the main encoder's last packet.
    for (size_t index = step < 8 ? 0 : 1; index < publishers.size(); ++index)
      publishers[index].publish(now, now, Buffer(100, step), true);
    network.run_for(100ms);
  }
  for (const Relay& relay : relays) relay.get_status(network.get_time(), 0);
}

}  // namespace
}  // namespace feedrelay

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  FuzzedDataProvider input(data, size);
  feedrelay::run_network(input);
  return 0;
}
