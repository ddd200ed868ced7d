// Faults of paths and links that users of comparable systems have reported.
#include "tests/lab/simulate/test_simulation.h"

namespace feedrelay::lab {
namespace {

class BondingCaseTest : public testing::TestWithParam<const char*> {
 protected:
  SmallNetwork network_{.top_level = fmt::format("bonding = \"{}\"", GetParam())};
};

INSTANTIATE_TEST_SUITE_P(Modes, BondingCaseTest, testing::Values("auto", "broadcast", "backup"),
                         [](const auto& mode) { return mode.param; });

TEST_P(BondingCaseTest, HasNoGapBesideAVeryLossyPathWhicheverIsFaster) {
  for (const int lossy_rtt_ms : {100, 200}) {
    network_.paths = fmt::format("{{rtt_ms = {}, loss_percent = 40}}, {{rtt_ms = 150}}", lossy_rtt_ms);
    expect_pass(network_.simulate());
  }
}

TEST_P(BondingCaseTest, HasNoGapWhenThePreferredPathReturnsSlowerThanTheBackup) {
  network_.duration_s = 60;
  network_.events = R"({at_s = 5, action = "cut", target = "path:0", duration_s = 10},
                       {at_s = 15, action = "impair", target = "path:0", rtt_ms = 320})";
  expect_pass(network_.simulate());
}

TEST_P(BondingCaseTest, NeverReleasesStragglersThatArriveAfterTheirSlots) {
  network_.events = R"({at_s = 5, action = "impair", target = "path:0", duration_s = 3, rtt_ms = 7000})";
  expect_pass(network_.simulate());

  network_.events =
      R"({at_s = 5, action = "impair", target = "path:*", duration_s = 5, rtt_ms = 7000, gaps_allowed = true})";
  const Report report = network_.simulate();
  expect_pass(report);
  EXPECT_GT(report["packets"]["excused"], 0);
}

TEST_P(BondingCaseTest, ResumesAfterAllPathsWentDownHundredsOfTimes) {
  network_.duration_s = 90;
  network_.events =
      R"({at_s = 5, action = "flap", target = "path:0", duration_s = 70, period_ms = 230, gaps_allowed = true},
                       {at_s = 5, action = "flap", target = "path:1", duration_s = 70, period_ms = 310, gaps_allowed = true},
                       {at_s = 30, action = "flap", target = "path:*", duration_s = 45, period_ms = 9000, gaps_allowed = true})";
  expect_pass(network_.simulate());
}

// The links of gateway:1:0 to the gateways of the other region.
std::vector<LinkStatus> get_backbone_links(const Plan& plan, Simulation& simulation, Duration time) {
  simulation.run_until(time);
  std::vector<LinkStatus> links = simulation.get_status(find_node(plan, "gateway:1:0")).links;
  std::erase_if(links, [](const LinkStatus& link) { return !link.peer.starts_with("gateway-0"); });
  EXPECT_FALSE(links.empty());
  return links;
}

// The link of a slow feed is probed rarely, so its sender notices a cut only after the receiver's failure timeout.
TEST(PathCaseTest, TheCutOfOnePathStartsNoSearch) {
  const auto measure_overhead = [](const std::string& events) {
    const Report report =
        SmallNetwork{.duration_s = 12,
                     .topology = "ingests_per_venue = 2, gateways_per_region = 4, edges_per_region = 2",
                     .feed = "bitrate_mbps = 1, gop_ms = 1000",
                     .paths = "{rtt_ms = 148}, {rtt_ms = 170}",
                     .events = events}
            .simulate();
    expect_pass(report);
    return report["backbone_overhead_by_second"][8].get<double>();
  };
  EXPECT_LT(measure_overhead(R"({at_s = 8, action = "cut", target = "path:0", duration_s = 3})"),
            measure_overhead("") + 0.5);
}

TEST(PathCaseTest, ShowsNoLinkAsHealthyWhileNothingFlows) {
  const Plan plan =
      SmallNetwork{.events = R"({at_s = 5, action = "cut", target = "path:*", duration_s = 8, gaps_allowed = true})"}
          .make_plan();
  Simulation simulation(plan);
  for (const Duration time : {4s, 7s, 9s, 12s, 19s}) {
    for (const LinkStatus& link : get_backbone_links(plan, simulation, time)) {
      EXPECT_EQ(link.is_healthy, time < 5s || time > 13s) << link.peer << " at " << to_seconds(time) << " s";
    }
  }
  expect_pass(simulation.finish());
}

TEST(PathCaseTest, AvoidsAndNamesAPathThatDropsFullSizePackets) {
  const Plan plan =
      SmallNetwork{.events = R"({at_s = 5, action = "impair", target = "path:0", mtu_bytes = 1000})"}.make_plan();
  Simulation simulation(plan);
  for (const LinkStatus& link : get_backbone_links(plan, simulation, 15s)) {
    EXPECT_EQ(link.paths.at(0).state, PathState::kSmallMtu)
        << link.peer << (link.is_upstream ? ", upstream" : ", downstream");
  }
  expect_pass(simulation.finish());
}

TEST(PathCaseTest, ContinuesWhenAClientsPortChanges) {
  expect_pass(SmallNetwork{.events = R"({at_s = 5, action = "change_port", target = "subscribers:*"},
                                       {at_s = 9, action = "change_port", target = "subscribers:*"})"}
                  .simulate());
}

TEST(PathCaseTest, KeepsMostOfAThrottledLinkForPacketsThatMeetTheirSlots) {
  // The link carries 70% of the feed with its headers. Nothing stamped after the throttle's end is excused.
  const SmallNetwork network{
      .duration_s = 45,
      .subscription_count = 1,
      .events =
          R"({at_s = 5, action = "impair", target = "access:*", duration_s = 30, rate_mbps = 1.475, gaps_allowed = true})"};
  const Report report = network.simulate();
  expect_pass(report);
  const double throttled_packets = 30 * 250'000.0 / 1316;
  EXPECT_GT(throttled_packets - report["packets"]["excused"].get<double>(), 0.7 * 0.7 * throttled_packets);
}

TEST(PathCaseTest, DropsNothingOfAnUnpacedKeyframeOfTwoMegabytes) {
  SmallNetwork network{
      .duration_s = 6, .feed = "bitrate_mbps = 32, gop_ms = 2000, keyframe_ratio = 25", .subscription_count = 2};
  network.topology += ", edge_uplink_mbps = 100, edge_queue_ms = 20";
  network.paths = "{rtt_ms = 150, loss_percent = 1, rate_mbps = 45}";
  expect_pass(network.simulate());
}

}  // namespace
}  // namespace feedrelay::lab
