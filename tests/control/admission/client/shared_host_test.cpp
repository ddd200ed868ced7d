// The search of a subscriber whose edges have double ticks.
#include <gtest/gtest.h>

#include "tests/control/admission/fake_region.h"

namespace feedrelay {
namespace {

class SharedHostTest : public testing::Test {
 protected:
  void start_subscriber(size_t edge_count) {
    region_.emplace(RegionOptions{.edge_count = edge_count});
    region_->run_for(2s);
    subscriber_ = &region_->add_subscriber("feed-0");
    subscriber_->has_edges_on_shared_host = true;
    region_->run_for(15s);
    ASSERT_TRUE(subscriber_->is_served());
    ASSERT_EQ(subscriber_->count_links(Role::kEdge), std::min<size_t>(edge_count, 2));
  }

  std::vector<FakeHost*> list_connected_edges() const {
    std::vector<FakeHost*> edges;
    for (const auto& [peer, link] : subscriber_->links) {
      if (link.remote->role == Role::kEdge) edges.push_back(link.remote);
    }
    return edges;
  }

  size_t count_handshakes_during(Duration duration) {
    const size_t previous_count = subscriber_->handshake_count;
    region_->run_for(duration);
    return subscriber_->handshake_count - previous_count;
  }

  std::optional<FakeRegion> region_;
  FakeHost* subscriber_ = nullptr;
};

TEST_F(SharedHostTest, TheFailureOfBothEdgesCostsOneHandshake) {
  start_subscriber(12);
  for (FakeHost* edge : list_connected_edges()) region_->kill_host(*edge);
  EXPECT_EQ(count_handshakes_during(1500ms), 1);
  EXPECT_TRUE(subscriber_->is_served());
}

TEST_F(SharedHostTest, AnEdgeThatAnswersIsReplacedOnlyWhenTheMarginIsShort) {
  start_subscriber(12);
  subscriber_->has_impaired_edges = true;
  EXPECT_EQ(count_handshakes_during(3s), 0);
  subscriber_->margin = 700ms;
  EXPECT_GE(count_handshakes_during(3s), 1);
}

TEST_F(SharedHostTest, EdgesThatAnswerAndDeliverNothingAreReplacedWithHalfOfTheDelayLeft) {
  start_subscriber(12);
  subscriber_->has_impaired_edges = true;
  size_t handshake_count = 0;
  for (Duration margin = 2s; margin > 850ms; margin -= 10ms) {
    subscriber_->margin = margin;
    handshake_count += count_handshakes_during(10ms);
  }
  EXPECT_EQ(handshake_count, 1);
}

TEST_F(SharedHostTest, AnOverloadedEdgePostponesTheSearchByOneDelayOnly) {
  start_subscriber(12);
  subscriber_->find_pulled_edge()->reports_overload = true;
  subscriber_->has_impaired_edges = true;
  subscriber_->margin = 0s;
  EXPECT_EQ(count_handshakes_during(2s), 0);
  EXPECT_GE(count_handshakes_during(4s), 1);
}

TEST_F(SharedHostTest, TheRestartOfTheOnlyEdgeCostsLessThanTheDelay) {
  // Each phase of the claim's renewal.
  for (Duration phase{}; phase < 2s; phase += 250ms) {
    start_subscriber(1);
    region_->run_for(phase);
    region_->kill_host(region_->get_edge(0));
    region_->start_node(region_->get_edge(0));
    region_->run_for(2s);
    EXPECT_TRUE(subscriber_->is_served()) << to_milliseconds(phase);
  }
}

}  // namespace
}  // namespace feedrelay
