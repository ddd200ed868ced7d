// The distribution of an import's amendments to a network that is on air.
#include "core/security/revocation_list.h"
#include "lab/simulate/world.h"
#include "roles/operator/revocation_client.h"
#include "tests/lab/simulate/test_simulation.h"
#include "tests/support/test_revocation.h"

namespace feedrelay::lab {
namespace {

constexpr Duration kImportTime = 8s;
constexpr Duration kMaxDistributionTime = 10s;
constexpr uint64_t kVersion = 1;

// The links of scenarios/thousand-nodes.toml.
Plan make_import_plan(size_t venue_count, size_t edges_per_region, size_t subscription_count) {
  return make_test_plan(fmt::format(
      R"(name = "import"
duration_s = 22
topology = {{venues = {0}, ingests_per_venue = 2, regions = 3, gateways_per_region = 4, edges_per_region = {1}, archives = 2, edge_uplink_mbps = 30}}
feeds = {{count = {0}, bitrate_mbps = 0.5, gop_ms = 1000, keyframe_ratio = 8}}
paths = [{{rtt_ms = 148, jitter_ms = 3, loss_percent = 0.5}}, {{rtt_ms = 170, loss_percent = 3, loss_burst_packets = 10}}]
venue_links = {{rtt_ms = [4, 20], loss_percent = 0.3}}
access_links = {{rtt_ms = [5, 40], loss_percent = 3}}
subscribers = {{subscriptions = {2}}}
expect = {{max_missed_packets = 0, min_admitted_percent = 100}})",
      venue_count, edges_per_region, subscription_count));
}

std::vector<Revocation> sign_import(const Authority& authority, size_t holder_count) {
  std::vector<Revocation> entries;
  for (size_t holder = 0; holder < holder_count; ++holder) {
    Rights rights;
    for (size_t day = 0; day < 10; ++day) {
      const WallTime start = kScenarioWallTime + static_cast<int>(day) * 24h;
      rights.windows.push_back({{fmt::format("match-{}-*", (holder + day) % 64)}, start, start + 3h, true});
    }
    entries.push_back(sign_amendment_entry(fmt::format("{:016x}", holder), rights, kVersion, authority));
  }
  return entries;
}

// As `grant --import` does, the operator tells the gateways first, and then asks every node.
void run_import(const Plan& plan, size_t holder_count, const SimulationOptions& options) {
  Simulation simulation(plan, options);
  World& world = simulation.get_world();
  const WallTime expiry = kScenarioWallTime + 1000h;
  const Identity identity{.name = "operator", .expiry = expiry, .issue_time = expiry};
  ASSERT_TRUE(
      world.get_credentials(identity).get_revocations().add_entries(sign_import(world.get_authority(), holder_count)));
  const auto is_in_force = [&](const NodeConfig& node) {
    return world.get_credentials({.name = node.name}).get_revocations().count_amendments(kVersion).first ==
           holder_count;
  };
  simulation.run_until(kImportTime);
  Machine& machine = world.cluster.add_machine({Host::Kind::kViewer, 0}, "operator");
  Duration time = kImportTime;
  std::optional<Duration> in_force_time;
  for (const bool selects_gateways : {true, false}) {
    std::vector<NodeContact> contacts;
    for (const NodeConfig& node : world.config->nodes) {
      if (!selects_gateways || node.role == Role::kGateway)
        contacts.push_back({node.name, node.role == Role::kArchive ? node.bulk_addresses : node.addresses});
    }
    Socket& socket = machine.open_socket();
    RevocationClient client(world.make_environment(machine, socket, identity), contacts, {},
                            {{kVersion, holder_count}});
    socket.attach_node(client);
    while (!client.is_finished() && time < kImportTime + kMaxDistributionTime) {
      simulation.run_until(time += 100ms);
      if (!in_force_time && std::ranges::all_of(world.config->nodes, is_in_force)) in_force_time = time;
    }
    EXPECT_EQ(client.list_nodes(RevocationClient::Outcome::kConfirmed).size(), contacts.size());
    machine.close_sockets();
  }
  ASSERT_TRUE(in_force_time);
  const Report report = simulation.finish();
  EXPECT_EQ(report["failures"].dump(), "[]");
  fmt::print("{} nodes: in force after {:.1f} s, confirmed after {:.1f} s; packets: {}\n", plan.nodes.size(),
             to_seconds(*in_force_time - kImportTime), to_seconds(time - kImportTime), report["packets"].dump());
}

TEST(ImportTest, AnImportIsInForceEverywhereWithinTenSecondsAndCostsNoPacket) {
  run_import(make_import_plan(2, 4, 12), 200, {});
}

// Takes minutes, because each node checks each signature. Pass --gtest_also_run_disabled_tests.
TEST(ImportTest, DISABLED_TwoThousandHoldersAreInForceOnAThousandNodesWithinTenSeconds) {
  run_import(make_import_plan(16, 318, 1500), 2000, {.thread_count = 4, .min_sharded_deliveries = 0});
}

}  // namespace
}  // namespace feedrelay::lab
