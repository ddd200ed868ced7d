#include <gtest/gtest.h>

#include "tests/control/admission/subscriber_group.h"

namespace feedrelay {
namespace {

// As the range scheduler does, one subscriber without packets moves to `target` if that has room for its repair claim.
void move_one_subscriber(FakeRegion& region, const FakeHost& target) {
  if (target.get_status().edges.front().subscription_count >= 8) return;
  for (FakeHost* subscriber : region.get_subscribers()) {
    auto& selector = static_cast<EdgeSelector&>(*subscriber->service);
    for (const PeerId peer : selector.get_edges()) {
      if (subscriber->links.at(peer).remote == &target && subscriber->has_impaired_edges &&
          subscriber->pulled_peer != peer)
        return selector.set_sources(region.get_time(), subscriber->pulled_peer = peer, {});
    }
  }
}

// A subscriber runs out of packets while its edge reaches no gateway.
void run_with_isolated_edges(FakeRegion& region, Duration duration) {
  for (Duration time{}; time < duration; time += 100ms) {
    for (FakeHost* subscriber : region.get_subscribers()) {
      const FakeHost* edge = subscriber->find_pulled_edge();
      subscriber->has_impaired_edges = !subscriber->is_served() || !edge->unreachable_hosts.empty();
      subscriber->margin = subscriber->has_impaired_edges ? std::optional<Duration>(0s) : std::nullopt;
    }
    move_one_subscriber(region, region.get_edge(2));
    region.run_for(100ms);
  }
}

TEST(IsolatedEdges, TheRemainingEdgeServesTheHighestRanksAndTheOthersAreSuspended) {
  FakeRegion region({.edge_count = 3, .uplink_mbps = 100, .round_trip = 10ms});
  const SubscriberGroup low = add_group(region, 10);
  const SubscriberGroup high = add_group(region, 6, 9);
  region.run_for(4s);
  ASSERT_EQ(region.count_accepted(), 16);
  for (size_t index = 0; index < 2; ++index)
    region.get_edge(index).unreachable_hosts = {&region.get_gateway(0), &region.get_gateway(1)};
  run_with_isolated_edges(region, 8s);
  for (int second = 0; second < 5; ++second) {
    for (const FakeHost* subscriber : region.get_subscribers())
      EXPECT_TRUE(subscriber->find_pulled_edge() == &region.get_edge(2) ||
                  !subscriber->get_suspension_reason().empty());
    EXPECT_EQ(count_served(high), 6);
    EXPECT_EQ(count_served({low[0], low[1]}), 2);
    EXPECT_EQ(count_suspended({low.begin() + 2, low.end()}, "region_full"), 8);
    run_with_isolated_edges(region, 1s);
  }
  for (size_t index = 0; index < 2; ++index) region.get_edge(index).unreachable_hosts.clear();
  run_with_isolated_edges(region, 5s);
  EXPECT_EQ(count_served(low), 10);
}

}  // namespace
}  // namespace feedrelay
