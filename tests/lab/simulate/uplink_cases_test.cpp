// Publishers and subscribers that bond several uplinks.
#include "tests/lab/simulate/test_simulation.h"
#include "transport/connection/dial_options.h"

namespace feedrelay::lab {
namespace {

constexpr const char* kFiberAndCellular = "uplinks = [{rtt_ms = 4}, {rtt_ms = 70, jitter_ms = 15, loss_percent = 1}]";

std::string format_cut(size_t uplink_index, double start_s, double duration_s) {
  return fmt::format(R"({{at_s = {}, action = "cut", target = "uplink:{}", duration_s = {}}})", start_s, uplink_index,
                     duration_s);
}

TEST(UplinkTest, MissesNothingWhileTheUplinksFailInTurn) {
  expect_pass(SmallNetwork{.top_level = kFiberAndCellular, .events = format_cut(0, 3, 5) + "," + format_cut(1, 12, 5)}
                  .simulate());
}

TEST(UplinkTest, MissesPacketsWhileBothUplinksAreCut) {
  const Report report =
      SmallNetwork{.top_level = kFiberAndCellular, .events = format_cut(0, 3, 5) + "," + format_cut(1, 3, 5)}
          .simulate();
  EXPECT_GT(report["packets"]["missed"], 0);
}

// The subscribers connect at time zero, and so does the publisher that is restarted then.
TEST(UplinkTest, UsesAnUplinkThatWasDownWhenTheConnectionsWereMade) {
  const std::string restart = R"({at_s = 0, action = "kill", target = "publisher:0", duration_s = 0.1})";
  const Plan plan =
      SmallNetwork{.top_level = kFiberAndCellular, .events = restart + "," + format_cut(1, 0, 4)}.make_plan();
  Simulation simulation(plan);
  simulation.run_until(8s);
  for (const char* name : {"ingest:0:0", "ingest:0:1", "edge:0:0", "edge:0:1"}) {
    for (const LinkStatus& link : simulation.get_status(find_node(plan, name)).links) {
      if (link.peer.starts_with("gateway")) continue;
      ASSERT_EQ(link.paths.size(), 2) << name << " and " << link.peer;
      EXPECT_NE(link.paths[1].state, PathState::kDown) << name << " and " << link.peer;
    }
  }
}

TEST(UplinkTest, AddsUpUplinksThatAreEachTooSlow) {
  for (const char* uplinks : {"{rtt_ms = 10, rate_mbps = 7}, {rtt_ms = 60, rate_mbps = 6, queue_ms = 200}",
                              "{rtt_ms = 10, rate_mbps = 4}, {rtt_ms = 20, rate_mbps = 3}, "
                              "{rtt_ms = 50, rate_mbps = 4}, {rtt_ms = 60, rate_mbps = 4.5}"}) {
    SCOPED_TRACE(uplinks);
    SmallNetwork network{.top_level = fmt::format("uplinks = [{}]", uplinks),
                         .feed = "bitrate_mbps = 8, gop_ms = 1000, keyframe_ratio = 4"};
    network.topology += ", archives = 2";
    expect_pass(network.simulate());
  }
}

TEST(DialOptionsTest, PairsEachUplinkWithDistinctAddresses) {
  for (uint16_t uplink_count = 1; uplink_count <= kMaxPaths; ++uplink_count) {
    for (uint16_t address_count = 1; address_count <= kMaxPaths; ++address_count) {
      std::vector<SocketAddress> uplinks;
      uplinks.reserve(uplink_count);
      for (uint16_t index = 0; index < uplink_count; ++index) uplinks.push_back({.port = index});
      NodeContact node;
      for (uint16_t index = 0; index < address_count; ++index) node.addresses.push_back({.port = index});
      const std::vector<Route> routes = make_dial_options(node, 0, uplinks).routes;
      EXPECT_EQ(std::set(routes.begin(), routes.end()).size(),
                std::min<size_t>(kMaxPaths, uplink_count * address_count));
      for (size_t index = 0; index < routes.size(); ++index)
        EXPECT_EQ(routes[index].local, uplinks[index % uplink_count]);
      for (const SocketAddress& address : node.addresses)
        EXPECT_GT(std::ranges::count(routes, address, &Route::remote), 0);
      std::set<Route> all_routes;
      for (size_t index = 0; index < uplinks.size() * address_count; index += kMaxPaths) {
        const DialOptions options = make_dial_options(node, 0, uplinks, index);
        all_routes.insert(options.routes.begin(), options.routes.end());
      }
      EXPECT_EQ(all_routes.size(), uplinks.size() * address_count);
    }
  }
}

}  // namespace
}  // namespace feedrelay::lab
