// How an edge batches what it sends to a subscriber when the delay is long.
#include "tests/lab/simulate/test_simulation.h"
#include "transport/link/timing.h"

namespace feedrelay::lab {
namespace {

constexpr Duration kWindow = 4s;
const auto kTickCount = static_cast<uint64_t>(kWindow / get_edge_tick_period(2500ms));

struct Measurement {
  uint64_t batches = 0;
  uint64_t fresh_packets = 0;
  double loss_fraction = 0;
};

// What the only edge sends to its only subscriber in the last kWindow of the feed.
Measurement measure_edge(const std::string& feed, const std::string& access_links, const std::string& events = "") {
  const Plan plan = SmallNetwork{.duration_s = 10,
                                 .topology = "ingests_per_venue = 1, gateways_per_region = 1, edges_per_region = 1",
                                 .feed = "gop_ms = 1000, keyframe_ratio = 8, " + feed,
                                 .access_links = "rtt_ms = 30, " + access_links,
                                 .subscription_count = 1,
                                 .events = events}
                        .make_plan();
  Simulation simulation(plan);
  simulation.run_until(10s - kWindow);
  const SendCounters before = simulation.get_status(find_node(plan, "edge:0:0")).sent;
  simulation.run_until(10s);
  const SendCounters after = simulation.get_status(find_node(plan, "edge:0:0")).sent;
  const NodeStatus subscriber = simulation.get_status({Host::Kind::kSubscriber, 0});
  expect_pass(simulation.finish());
  return {.batches = after.batches - before.batches,
          .fresh_packets = after.fresh_packets - before.fresh_packets,
          .loss_fraction = subscriber.links.at(0).paths.at(0).loss_fraction};
}

TEST(TickTest, SendsFreshPacketsAndRepairsInOneBatchPerTick) {
  for (const char* feed : {"bitrate_mbps = 2", "bitrate_mbps = 27", "bitrate_mbps = 4, payload_bytes = 188"}) {
    const Measurement sent = measure_edge(feed, "loss_percent = 1");
    EXPECT_GT(sent.loss_fraction, 0) << feed;
    EXPECT_LE(sent.batches, kTickCount * 5 / 4) << feed;
  }
}

TEST(TickTest, SendsNoBurstsOverANarrowLink) {
  const Measurement sent = measure_edge("bitrate_mbps = 27", "rate_mbps = 37, queue_ms = 50");
  EXPECT_LE(sent.fresh_packets, sent.batches * kMaxBatchPackets);
  EXPECT_EQ(sent.loss_fraction, 0);
}

TEST(TickTest, SizesBatchesByTheQueueThatHasOverflowed) {
  const Measurement sent = measure_edge("bitrate_mbps = 27", "rate_mbps = 50, queue_ms = 10");
  EXPECT_GE(sent.fresh_packets, sent.batches * 10);
  EXPECT_LT(sent.loss_fraction, 0.1);
}

TEST(TickTest, ALateEdgeKeepsTheRateOfAPacedLink) {
  std::string events =
      R"({at_s = 1, action = "impair", target = "access:*", duration_s = 3, loss_percent = 50, gaps_allowed = true})";
  for (Duration time = 4s; time < 10s; time += 12ms)
    events += ",\n" + fmt::format(R"({{at_s = {}, action = "pause", target = "edge:0:0", duration_s = 0.011}})",
                                  to_seconds(time));
  measure_edge("bitrate_mbps = 27", "loss_percent = 3", events);
}

TEST(TickTest, StopsBurstsWhenTheLinkBecomesNarrow) {
  const Measurement sent = measure_edge("bitrate_mbps = 27", "loss_percent = 0",
                                        R"({at_s = 3, action = "impair", target = "access:*", rate_mbps = 40})");
  EXPECT_LE(sent.fresh_packets, sent.batches * kMaxBatchPackets);
  EXPECT_GE(sent.fresh_packets, sent.batches * kPacketsPerSend / 2);
  EXPECT_LT(sent.loss_fraction, 0.02);
}

// Heavy loss makes the batches of a link small, and the ticks of the others take most of the uplink's time.
TEST(TickTest, KeepsTheRateOfAPacedLinkBesideTheBurstsOfOthers) {
  expect_pass(SmallNetwork{
      .duration_s = 11,
      .topology = "ingests_per_venue = 1, gateways_per_region = 1, edges_per_region = 1, edge_uplink_mbps = 1400",
      .feed = "bitrate_mbps = 27, gop_ms = 1000, keyframe_ratio = 8",
      .access_links = "rtt_ms = 30, loss_percent = 3",
      .subscription_count = 64,
      .events = R"({at_s = 3, action = "impair", target = "access:10%", duration_s = 4, loss_percent = 50, )"
                "gaps_allowed = true}"}
                  .simulate());
}

}  // namespace
}  // namespace feedrelay::lab
