#include <gtest/gtest.h>

#include "lab/link/link_table.h"
#include "tests/support/test_plan.h"

namespace feedrelay::lab {
namespace {

std::vector<Transit> send_packets(EmulatedRoute& route, Duration now, uint32_t count, uint16_t ip_bytes = 1250) {
  std::vector<Transit> packets;
  packets.reserve(count);
  for (uint32_t index = 0; index < count; ++index) packets.push_back({.index = index, .ip_bytes = ip_bytes});
  route.transmit(now, packets);
  return packets;
}

class TestLinks {
 public:
  explicit TestLinks(const std::string& text)
      : plan(make_test_plan(text)),
        queues(LinkTable::count_queues(plan)),
        meter(count_meter_intervals(plan)),
        table(plan, queues, meter) {}

  Host get_node(std::string_view name) const { return {Host::Kind::kNode, find_node_index(plan, name)}; }
  EmulatedRoute make_route(std::string_view from, std::string_view to, size_t path_index = 0) {
    return table.make_route(get_node(from), get_node(to), path_index);
  }
  bool is_passable(Host from, Host to, Duration now, size_t path_index = 0) {
    EmulatedRoute route = table.make_route(from, to, path_index);
    return !send_packets(route, now, 1).empty();
  }
  bool is_passable(std::string_view from, std::string_view to, Duration now, size_t path_index = 0) {
    return is_passable(get_node(from), get_node(to), now, path_index);
  }

  Plan plan;
  std::vector<RateQueue> queues;
  std::vector<MeterInterval> meter;
  LinkTable table;
};

std::string set_path_keys(const std::string& keys) {
  return replace_text(kTestScenario, "rtt_ms = 100", "rtt_ms = 100\n" + keys);
}

struct LossStatistics {
  double loss_fraction;
  double mean_burst_packets;
  Duration longest_burst;
};

LossStatistics measure_loss(const std::string& keys, uint32_t batch_size, Duration interval) {
  constexpr uint32_t kPacketCount = 2'000'000;
  TestLinks links(set_path_keys(keys));
  EmulatedRoute route = links.make_route("gateway:0:0", "gateway:1:0");
  double lost_count = 0;
  double burst_count = 0;
  uint32_t next_index = 0;
  uint32_t longest_burst = 0;
  for (uint32_t batch = 0; batch < kPacketCount / batch_size; ++batch) {
    for (const Transit& packet : send_packets(route, interval * batch, batch_size)) {
      const uint32_t burst = batch * batch_size + packet.index - next_index;
      next_index += burst + 1;
      lost_count += burst;
      burst_count += burst > 0;
      longest_burst = std::max(longest_burst, burst);
    }
  }
  return {lost_count / kPacketCount, lost_count / burst_count, interval * longest_burst / batch_size};
}

TEST(LinkTest, LosesSinglePacketsOfABatchAtTheConfiguredRate) {
  const LossStatistics loss = measure_loss("loss_percent = 3", 40, 1ms);
  EXPECT_NEAR(loss.loss_fraction, 0.03, 0.001);
  EXPECT_NEAR(loss.mean_burst_packets, 1 / 0.97, 0.01);
}

TEST(LinkTest, LosesBurstsOfTheConfiguredLength) {
  const LossStatistics loss = measure_loss("loss_percent = 3\nloss_burst_packets = 10", 8, 1ms);
  EXPECT_NEAR(loss.loss_fraction, 0.03, 0.002);
  EXPECT_NEAR(loss.mean_burst_packets, 10, 0.5);
}

TEST(LinkTest, LimitsBurstsInTimeAndKeepsTheLossRate) {
  const LossStatistics loss = measure_loss("loss_percent = 3\nloss_burst_packets = 50", 1, 25ms);
  EXPECT_NEAR(loss.loss_fraction, 0.03, 0.002);
  EXPECT_NEAR(loss.mean_burst_packets, 4, 0.2);
  EXPECT_LE(loss.longest_burst, 300ms);  // Bursts may follow each other directly.
}

TEST(LinkTest, DelaysWithinTheJitterAndKeepsTheOrder) {
  TestLinks links(set_path_keys("jitter_ms = 30"));
  EmulatedRoute route = links.make_route("gateway:0:0", "gateway:1:0");
  Duration last_arrival{};
  Duration shortest = 1s;
  Duration longest{};
  for (Duration now{}; now < 20s; now += 20ms) {
    const Duration arrival = send_packets(route, now, 1).at(0).arrival_time;
    EXPECT_GE(arrival, std::exchange(last_arrival, arrival));
    shortest = std::min(shortest, arrival - now);
    longest = std::max(longest, arrival - now);
  }
  EXPECT_NEAR(to_milliseconds(shortest), 50.5, 0.5);
  EXPECT_NEAR(to_milliseconds(longest), 79.5, 0.5);
}

TEST(LinkTest, ReordersAndDuplicatesAtTheConfiguredRates) {
  TestLinks links(set_path_keys("reorder_percent = 2\nduplicate_percent = 5"));
  EmulatedRoute route = links.make_route("gateway:0:0", "gateway:1:0");
  const std::vector<Transit> packets = send_packets(route, 0s, 50'000);
  EXPECT_NEAR(packets.size(), 52'500, 200);
  const auto first_late =
      std::find_if(packets.begin(), packets.end(), [](const Transit& packet) { return packet.arrival_time > 50ms; });
  EXPECT_NEAR(packets.end() - first_late, 1050, 130);
  EXPECT_LT(first_late->index, std::prev(first_late)->index);
}

TEST(LinkTest, SharesAPathsRateAmongGatewaysAndDropsTheTail) {
  TestLinks links(set_path_keys("rate_mbps = 10\nqueue_ms = 200"));
  EmulatedRoute routes[] = {links.make_route("gateway:0:0", "gateway:1:0"),
                            links.make_route("gateway:0:1", "gateway:1:1")};
  size_t delivered_count = 0;
  Duration longest{};
  for (int step = 0; step < 10'000; ++step) {
    for (const Transit& packet : send_packets(routes[step % 2], 1ms * step, 3)) {
      ++delivered_count;
      longest = std::max(longest, packet.arrival_time - 1ms * step);
    }
  }
  EXPECT_NEAR(delivered_count, 10'200, 2);
  EXPECT_NEAR(to_milliseconds(longest), 251, 1);
  EXPECT_TRUE(links.is_passable("gateway:1:0", "gateway:0:0", 10s));
}

TEST(LinkTest, APolicerPassesItsBurstAndItsRateWithoutDelay) {
  TestLinks links(set_path_keys("policer_mbps = 10\npolicer_burst_ms = 200"));
  EmulatedRoute route = links.make_route("gateway:0:0", "gateway:1:0");
  EXPECT_EQ(send_packets(route, 0s, 1000).size(), 200);
  const std::vector<Transit> packets = send_packets(route, 30ms, 1000);
  ASSERT_EQ(packets.size(), 30);
  EXPECT_EQ(packets.back().arrival_time, 80ms);
}

TEST(LinkTest, DropsPacketsAboveTheMtuAndStillMetersThem) {
  TestLinks links(set_path_keys("mtu_bytes = 1000"));
  EmulatedRoute route = links.make_route("gateway:0:0", "gateway:1:0");
  EXPECT_EQ(send_packets(route, 150ms, 2, 1000).size(), 2);
  EXPECT_EQ(send_packets(route, 150ms, 2, 1001).size(), 0);
  EmulatedRoute rebuild = links.make_route("archive:0", "archive:1");
  send_packets(rebuild, 150ms, 1, 500);
  EXPECT_EQ(links.meter[1].live_bytes, 4002);
  EXPECT_EQ(links.meter[1].bulk_bytes, 500);
}

TEST(LinkTest, CutsOneDirectionOfOnePairOfRegions) {
  TestLinks links(add_events(
      R"({at_s = 1, action = "cut", target = "path:1", duration_s = 1, regions = [2, 0], direction = "forward"})"));
  EXPECT_TRUE(links.is_passable("gateway:0:0", "gateway:2:0", 999ms, 1));
  EXPECT_FALSE(links.is_passable("gateway:0:0", "gateway:2:0", 1s, 1));
  EXPECT_TRUE(links.is_passable("gateway:2:0", "gateway:0:0", 1s, 1));
  EXPECT_TRUE(links.is_passable("gateway:0:0", "gateway:2:0", 1s, 0));
  EXPECT_TRUE(links.is_passable("gateway:0:0", "gateway:1:0", 1s, 1));
  EXPECT_TRUE(links.is_passable("gateway:0:0", "gateway:2:0", 2s, 1));
}

TEST(LinkTest, CombinesOverlappingFaults) {
  TestLinks links(add_events(R"({at_s = 1, action = "impair", target = "path:0", duration_s = 5, rtt_ms = 300},
                                {at_s = 2, action = "impair", target = "path:0", duration_s = 1, rtt_ms = 500},
                                {at_s = 4, action = "flap", target = "path:0", duration_s = 1, period_ms = 400})"));
  EmulatedRoute route = links.make_route("gateway:0:0", "gateway:1:0");
  const std::pair<int, int> expected_delays_ms[] = {{500, 50},   {1500, 150}, {2500, 250}, {3500, 150}, {4100, -1},
                                                    {4300, 150}, {4500, -1},  {5100, 150}, {6500, 50}};
  for (const auto& [time_ms, delay_ms] : expected_delays_ms) {
    const std::vector<Transit> packets = send_packets(route, 1ms * time_ms, 1);
    EXPECT_EQ(packets.empty() ? -1 : packets[0].arrival_time / 1ms - time_ms, delay_ms) << time_ms;
  }
}

TEST(LinkTest, RecoversAsSoonAsALongDelayIsUndone) {
  TestLinks links(add_events(R"({at_s = 1, action = "impair", target = "path:0", duration_s = 1, rtt_ms = 6000})"));
  EmulatedRoute route = links.make_route("gateway:0:0", "gateway:1:0");
  EXPECT_EQ(send_packets(route, 1999ms, 1).at(0).arrival_time, 4999ms);
  EXPECT_EQ(send_packets(route, 2s, 1).at(0).arrival_time, 2050ms);
}

TEST(LinkTest, AppliesANodesFaultToAllItsLinksAndNoOthers) {
  TestLinks links(add_events(R"({at_s = 1, action = "cut", target = "gateway:0:0", direction = "forward"})"));
  for (const char* peer : {"gateway:1:0", "gateway:0:1", "edge:0:0", "ingest:0:0"}) {
    EXPECT_FALSE(links.is_passable("gateway:0:0", peer, 1s)) << peer;
    EXPECT_TRUE(links.is_passable(peer, "gateway:0:0", 1s)) << peer;
  }
  EXPECT_TRUE(links.is_passable("gateway:0:1", "gateway:1:0", 1s));
  EXPECT_TRUE(links.table.is_direct(links.get_node("gateway:0:1"), links.get_node("edge:0:0")));
}

TEST(LinkTest, CutsSavingWithTheVenueLinksButNotThePublishersIngests) {
  TestLinks links(add_events(R"({at_s = 1, action = "cut", target = "venue_link:0:*"})"));
  const Host publisher{Host::Kind::kPublisher, 0};
  EXPECT_TRUE(links.is_passable(publisher, links.get_node("ingest:0:0"), 1s));
  for (size_t path = 0; path < links.plan.get_bulk_address_count(); ++path) {
    EXPECT_FALSE(links.is_passable(publisher, links.get_node("archive:1"), 1s, path));
  }
}

TEST(LinkTest, AppliesAnAccessFaultToItsMembersOnly) {
  TestLinks links(add_events(R"({at_s = 1, action = "cut", target = "access:10%", direction = "forward"})"));
  const Host edge = links.get_node("edge:0:0");
  const Host member{Host::Kind::kSubscriber, 0};
  EXPECT_TRUE(links.is_passable(edge, member, 0s));
  links.table.add_subscription_fault(links.plan.events[0], member.index);
  EXPECT_FALSE(links.is_passable(edge, member, 1s));
  EXPECT_TRUE(links.is_passable(member, edge, 1s));
  EXPECT_TRUE(links.is_passable(edge, {Host::Kind::kSubscriber, 3}, 1s));
}

TEST(LinkTest, SharesAnEdgesUplinkAmongItsSubscribers) {
  TestLinks links(replace_text(kTestScenario, "archives = 3", "edge_uplink_mbps = 10"));
  EmulatedRoute first = links.table.make_route(links.get_node("edge:0:0"), {Host::Kind::kSubscriber, 0}, 0);
  EmulatedRoute second = links.table.make_route(links.get_node("edge:0:0"), {Host::Kind::kSubscriber, 3}, 0);
  EXPECT_EQ(send_packets(first, 0s, 40).size(), 40);
  EXPECT_EQ(send_packets(second, 0s, 40).size(), 11);
}

TEST(LinkTest, SharesAHostsRateAmongAllItsLinksInEachDirection) {
  TestLinks links(
      add_events(R"({at_s = 1, action = "impair", target = "gateway:0:0", duration_s = 1, host_rate_mbps = 10})"));
  const auto count_delivered = [&](std::string_view from, std::string_view to, Duration now) {
    EmulatedRoute route = links.make_route(from, to);
    return send_packets(route, now, 40).size();
  };
  EXPECT_EQ(count_delivered("gateway:0:0", "edge:0:0", 1s), 40);
  EXPECT_EQ(count_delivered("gateway:0:0", "gateway:1:0", 1s), 11);
  EXPECT_EQ(count_delivered("ingest:0:0", "gateway:0:0", 1s), 40);
  EXPECT_EQ(count_delivered("gateway:0:1", "gateway:0:0", 1s), 11);
  EXPECT_EQ(count_delivered("gateway:0:1", "edge:0:0", 1s), 40);
  for (int batch = 0; batch < 3; ++batch) EXPECT_EQ(count_delivered("gateway:0:0", "edge:0:0", 2s), 40);
  EXPECT_EQ(links.meter[10].relay_bytes, 5 * 40 * 1250);
}

TEST(LinkTest, MetersBytesToSubscribersBeforeTheUplinkDropsThem) {
  TestLinks links(replace_text(kTestScenario, "archives = 3", "edge_uplink_mbps = 10"));
  EmulatedRoute route = links.table.make_route(links.get_node("edge:0:0"), {Host::Kind::kSubscriber, 0}, 0);
  EXPECT_EQ(send_packets(route, 0s, 100).size(), 51);
  EXPECT_EQ(links.meter[0].access_bytes, 100 * 1250);
  EXPECT_EQ(links.meter[0].relay_bytes, 0);
}

}  // namespace
}  // namespace feedrelay::lab
