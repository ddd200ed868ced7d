// Seeded sequences of faults and operations in a region that is full and has a queue.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "control/admission/protocol/admission_policy.h"
#include "tests/control/admission/subscriber_group.h"

namespace feedrelay {
namespace {

constexpr size_t kEdgeCapacity = 8;  // Subscriptions of 10 Mbit/s within kMaxFill of 100 Mbit/s.
constexpr uint32_t kSubscriptionLimit = 3;
// Two admissions this close together may be reported to their subscribers in either order.
constexpr Duration kAdmissionSkew = 500ms;
// A subscriber that is changing edges releases the packets that it holds.
constexpr Duration kMaxMoveTime = 500ms;

class FullRegionTest : public testing::TestWithParam<uint64_t> {
 protected:
  FakeHost& draw_edge() { return region.get_edge(random.draw_index(options.edge_count)); }
  FakeHost& draw_gateway() { return region.get_gateway(random.draw_index(options.gateway_count)); }

  void add_subscribers(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      const bool is_limited = random.draw_index(6) == 0;
      const Grant grant{.subscribe_feeds = {"*"},
                        .priority = static_cast<uint32_t>(random.draw_index(3)),
                        .max_subscriptions = is_limited ? kSubscriptionLimit : 0};
      region.add_subscriber("feed-" + std::to_string(random.draw_index(2)), grant, is_limited ? "limited" : "holder");
      region.run_for(random.draw_duration(1ms, 300ms));
    }
  }

  void restart_nodes(const std::vector<FakeHost*>& nodes, Duration downtime) {
    for (FakeHost* node : nodes) region.kill_host(*node);
    region.run_for(downtime);
    for (FakeHost* node : nodes) {
      if (!node->service) region.start_node(*node);
    }
  }

  std::vector<FakeHost*> list_edges() {
    std::vector<FakeHost*> edges(options.edge_count);
    for (size_t index = 0; index < edges.size(); ++index) edges[index] = &region.get_edge(index);
    return edges;
  }

  // A gateway relearns the subscriptions from the edges. Without any, only valid tickets could prove an admission.
  void restart_gateways(const std::vector<FakeHost*>& gateways, Duration downtime) {
    if (count_running_edges() == 0) region.start_node(draw_edge());
    restart_nodes(gateways, downtime);
  }

  // Whoever is served before and after it must have found an edge within the delay.
  void stop_edge(FakeHost& edge) {
    SubscriberGroup served = region.get_subscribers();
    std::erase_if(served, [](const FakeHost* subscriber) { return !subscriber->is_served(); });
    for (FakeHost* subscriber : served) subscriber->longest_outage = 0s;
    region.kill_host(edge);
    region.run_for(2 * options.delay);
    for (const FakeHost* subscriber : served) {
      if (subscriber->is_served()) {
        EXPECT_LT(to_seconds(subscriber->longest_outage), to_seconds(options.delay) * 0.8);
      }
    }
  }

  size_t count_running_edges() {
    return static_cast<size_t>(
        std::ranges::count_if(list_edges(), [](const FakeHost* edge) { return edge->service != nullptr; }));
  }

  // Returns a description for the trace.
  std::string apply_random_step() {
    const Duration duration = random.draw_duration(50ms, 14s);
    FakeHost& edge = draw_edge();
    switch (random.draw_index(11)) {
      case 0:
      case 1:
        edge.service ? stop_edge(edge) : region.start_node(edge);
        return "stop or start " + edge.name;
      case 2:
        restart_nodes(list_edges(), duration);
        return "restart all edges";
      case 3:
        restart_gateways({&draw_gateway(), &draw_gateway()}, duration);
        return "restart gateways";
      case 4:
        cut_group(region, {&edge}, duration);
        return "cut " + edge.name;
      case 5: {
        SubscriberGroup site = region.get_subscribers();
        std::erase_if(site, [&](const FakeHost*) { return random.draw_index(4) > 0; });
        cut_group(region, site, duration);
        return "cut a site";
      }
      case 6:
        region.set_draining(edge, !region.get_config().find_node(edge.name)->is_draining);
        return "start or end the drain of " + edge.name;
      case 7:
        region.replace_key(edge);
        restart_nodes({&edge}, duration);
        return "replace the key of " + edge.name;
      case 8:
        for (FakeHost* node : list_edges()) region.close_subscriber_links(*node, CloseReason::kIssuerRevoked);
        restart_gateways({&draw_gateway()}, duration);
        return "revoke a gateway";
      case 9:
        edge.clock_error += 1h;
        restart_nodes({&edge}, duration);
        return "advance the clock of " + edge.name;
      default:
        for (int round = 0; round < 3; ++round)
          region.remove_subscriber(*region.get_subscribers()[random.draw_index(region.get_subscribers().size())]);
        add_subscribers(3);
        return "replace subscribers";
    }
  }

  static Instant get_admission_time(const FakeHost& subscriber) { return subscriber.verdicts.back().first; }
  static bool outranks(const FakeHost& first, const FakeHost& second) {
    const uint32_t priority = first.identity.grant.priority;
    if (priority != second.identity.grant.priority) return priority > second.identity.grant.priority;
    return get_admission_time(first) + kAdmissionSkew < get_admission_time(second);
  }

  void check_invariants() {
    const size_t edge_count = count_running_edges();
    // A subscription that the limit has ended is admitted again like a new one.
    const auto is_limited = [](const FakeHost* host) {
      return host->is_accepted() && host->identity.name == "limited";
    };
    has_replacements |= std::ranges::count_if(region.get_subscribers(), is_limited) > kSubscriptionLimit;
    SubscriberGroup served;
    SubscriberGroup waiting;
    for (FakeHost* subscriber : region.get_subscribers()) {
      if (!subscriber->is_accepted()) continue;
      if (subscriber->is_served()) {
        served.push_back(subscriber);
      } else if (region.get_time() - subscriber->delivery_time < kMaxMoveTime) {
        continue;
      } else if (has_replacements && is_limited(subscriber)) {
        EXPECT_TRUE(edge_count == 0 || !subscriber->get_suspension_reason().empty());
      } else {
        waiting.push_back(subscriber);
      }
    }
    EXPECT_EQ(count_suspended(served, ""), served.size());
    EXPECT_LE(std::ranges::count_if(served, is_limited), kSubscriptionLimit);
    EXPECT_LE(region.get_peak_fill(), kMaxFill);
    if (edge_count == 0 || waiting.empty()) return;
    EXPECT_EQ(served.size(), edge_count * kEdgeCapacity) << waiting.size() << " subscriptions wait";
    for (const FakeHost* unserved : waiting) {
      SCOPED_TRACE(fmt::format("{} with priority {}, {} links and {} handshakes", unserved->identity.name,
                               unserved->identity.grant.priority, unserved->links.size(), unserved->handshake_count));
      EXPECT_EQ(unserved->get_suspension_reason(), "region_full");
      EXPECT_TRUE(std::ranges::none_of(served, [&](const FakeHost* other) { return outranks(*unserved, *other); }));
    }
  }

  Random random{GetParam()};
  const RegionOptions options{.gateway_count = 2 + random.draw_index(2),
                              .edge_count = 1 + random.draw_index(8),
                              .uplink_mbps = 100,
                              .round_trip = random.draw_duration(5ms, 80ms),
                              .loss_fraction = 0.02 * random.draw_fraction(),
                              .seed = GetParam()};
  FakeRegion region{options};
  bool has_replacements = false;
};

TEST_P(FullRegionTest, ServesByRankAndSuspendsTheRestWithAReason) {
  add_subscribers(kEdgeCapacity * (options.edge_count + 1));
  region.run_for(5s);
  std::string trace = std::to_string(options.edge_count) + " edges";
  for (int step = 0; step < 10 && !HasFailure(); ++step) {
    trace += "; " + apply_random_step();
    SCOPED_TRACE(trace);
    region.run_for(12s);
    check_invariants();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, FullRegionTest, testing::Range<uint64_t>(1, 49));

}  // namespace
}  // namespace feedrelay
