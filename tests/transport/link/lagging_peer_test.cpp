// With a long delay, a peer that lags must not add load for the others.
#include <gtest/gtest.h>

#include "tests/support/test_link.h"

namespace feedrelay {
namespace {

constexpr Duration kDelay = 2500ms;

class LaggingPeerTest : public testing::Test, protected TestRelay {
 protected:
  LaggingPeerTest() { feed.set_parameters({kDelay, DataRate::from_mbps(30)}); }
};

TEST_F(LaggingPeerTest, LateReportsDoNotTakeTheFeedsSlack) {
  publish_packets(1);
  LinkReport report = make_report();
  now += 2s;
  receive_report(add_downstream(true), report);
  EXPECT_EQ(feed.demand.reserve, kDelay / 10);
}

TEST_F(LaggingPeerTest, AJoinerIsServedFromItsFirstSlotAtTheLongestDelay) {
  feed.set_parameters({60s, DataRate::from_mbps(0.1)});
  for (int index = 0; index < 3000; ++index) {
    publish_packets(1);
    run_for(20ms);
  }
  LinkReport report = make_report();
  report.entries[0].epochs.clear();
  report.entries[0].margin = 1400ms;
  Downstream& peer = add_downstream(true);
  receive_report(peer, report);
  run_for(200ms);
  ASSERT_FALSE(peer.connection.packets.empty());
  EXPECT_LE(peer.connection.packets.front()->get_header().sequence, 1400ms / 20ms);
}

}  // namespace
}  // namespace feedrelay
