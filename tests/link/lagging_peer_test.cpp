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

}  // namespace
}  // namespace feedrelay
