#include "roles/relay/uplink_prober.h"

#include <gtest/gtest.h>

#include "transport/connection/connection.h"

namespace feedrelay {
namespace {

constexpr DataRate kDemand = DataRate::from_mbps(1000);

class UplinkProberTest : public testing::Test {
 protected:
  UplinkProberTest() { prober_.restart(); }

  UplinkProbeReply send_probe() {
    now_ = std::max(now_, prober_.get_deadline());
    return {decode_message<UplinkProbe>(prober_.create_probe(now_, kDemand).value()).value().index};
  }

  // The first probe of every `loss_period` gets no reply, unless that is 0.
  void send_probes(int count, int loss_period) {
    for (int index = 0; index < count; ++index) {
      const UplinkProbeReply reply = send_probe();
      if (loss_period == 0 || index % loss_period != 0) prober_.receive_reply(reply);
    }
  }

  UplinkProber prober_;
  Instant now_{1h};
};

TEST_F(UplinkProberTest, MeasuresTheRecentLoss) {
  send_probes(16, 4);
  EXPECT_DOUBLE_EQ(prober_.get_loss(), 0.25);
  send_probes(32, 2);
  EXPECT_DOUBLE_EQ(prober_.get_loss(), 0.5);
  send_probes(32, 0);
  EXPECT_EQ(prober_.get_loss(), 0);
}

TEST_F(UplinkProberTest, TheLossOfAHealthyLinkDoesNotCount) {
  send_probes(100, 20);
  EXPECT_EQ(prober_.get_loss(), 0);
}

TEST_F(UplinkProberTest, LateAndReorderedRepliesAreNoLoss) {
  std::vector<UplinkProbeReply> replies(20);
  for (UplinkProbeReply& reply : replies) reply = send_probe();
  EXPECT_EQ(prober_.get_loss(), 0);
  for (auto reply = replies.rbegin(); reply != replies.rend(); ++reply) prober_.receive_reply(*reply);
  EXPECT_EQ(prober_.get_loss(), 0);
}

TEST_F(UplinkProberTest, IgnoresRepliesToOtherProbes) {
  send_probes(10, 1);
  const UplinkProbeReply earlier_reply = send_probe();
  prober_.restart();
  prober_.receive_reply(earlier_reply);
  prober_.receive_reply({UINT64_MAX});
  send_probes(10, 0);
  EXPECT_EQ(prober_.get_loss(), 0);
}

TEST_F(UplinkProberTest, ProbesRarelyWhileNoneIsLost) {
  send_probes(100, 0);
  EXPECT_FALSE(prober_.create_probe(now_ + 40ms, kDemand));
  send_probes(2, 2);
  EXPECT_LT(prober_.get_deadline(), now_ + 20ms);
}

TEST_F(UplinkProberTest, ProbesHaveFullSizeUnlessTheDemandIsLow) {
  EXPECT_EQ(prober_.create_probe(now_, kDemand).value().size(), kMaxMessageBytes);
  EXPECT_LT(prober_.create_probe(now_ + 1s, DataRate::from_mbps(10)).value().size(), kMaxMessageBytes / 4);
}

}  // namespace
}  // namespace feedrelay
