#include "roles/srt_server/srt_edge_monitor.h"

#include <gtest/gtest.h>

#include "tests/support/test_network.h"

namespace feedrelay {
namespace {

constexpr uint64_t kOutputId = 7;

class MonitoredEdge final : public Node {
 public:
  MonitoredEdge(TestNetwork& network, uint8_t number) : host(network.add_host({make_test_address(number)})) {
    host.node = this;
  }

  void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) override {
    for (const Datagram& datagram : datagrams)
      monitor.receive_message(now, host, route, SrtPacket::parse(datagram).value().body);
  }
  Instant poll(Instant /*now*/) override { return kNever; }

  TestNetwork::Host& host;
  SrtEdgeMonitor monitor;
};

class SrtEdgeMonitorTest : public testing::Test {
 protected:
  // Returns the last answer.
  bool poll_for_better_edge(Duration duration) {
    bool has_better_edge = false;
    for (const Instant end = network_.get_time() + duration; network_.get_time() < end; network_.run_for(250ms)) {
      has_better_edge =
          own_.monitor.has_better_edge(network_.get_time(), own_.host, own_.host.addresses[0], other_.host.addresses);
    }
    return has_better_edge;
  }
  std::vector<SrtOutputState> query_output() {
    network_.run_for(SrtEdgeMonitor::kQueryInterval);
    return own_.monitor.query_output(network_.get_time(), own_.host, own_.host.addresses[0], other_.host.addresses,
                                     kOutputId);
  }

  TestNetwork network_;
  MonitoredEdge own_{network_, 1};
  MonitoredEdge other_{network_, 2};
};

TEST_F(SrtEdgeMonitorTest, OnlyALastingIsolationMovesAReceiver) {
  EXPECT_FALSE(poll_for_better_edge(10s));
  own_.monitor.set_has_gateway(network_.get_time(), false);
  EXPECT_FALSE(poll_for_better_edge(2s));
  EXPECT_TRUE(poll_for_better_edge(2s));
}

TEST_F(SrtEdgeMonitorTest, AReceiverStaysWhileTheOtherEdgeIsIsolatedToo) {
  own_.monitor.set_has_gateway(network_.get_time(), false);
  other_.monitor.set_has_gateway(network_.get_time(), false);
  EXPECT_FALSE(poll_for_better_edge(10s));
  other_.monitor.set_has_gateway(network_.get_time(), true);
  EXPECT_FALSE(poll_for_better_edge(2s));
  EXPECT_TRUE(poll_for_better_edge(2s));
}

TEST_F(SrtEdgeMonitorTest, OnlyAsManyReceiversMoveAsTheOtherEdgeHasRoomFor) {
  const auto count_moves = [&](Duration duration) {
    int count = 0;
    for (const Instant end = network_.get_time() + duration; network_.get_time() < end; network_.run_for(250ms)) {
      count += own_.monitor.reserve_other_edge(network_.get_time(), own_.host, own_.host.addresses[0],
                                               other_.host.addresses, DataRate::from_mbps(10));
    }
    return count;
  };
  other_.monitor.set_spare_rate(DataRate::from_mbps(9));
  EXPECT_EQ(count_moves(2s), 0);
  other_.monitor.set_spare_rate(DataRate::from_mbps(25));
  EXPECT_EQ(count_moves(2s), 2);
  own_.monitor.set_spare_rate(DataRate::from_mbps(10));
  EXPECT_EQ(count_moves(10s), 0);
}

TEST_F(SrtEdgeMonitorTest, AnOutputsStateNeedsARecentReplyWithTheNonce) {
  const SrtOutputState state{SrtMemberState::Stage::kConfirmed, UINT64_MAX};
  other_.monitor.set_output_state(kOutputId, state);
  query_output();
  EXPECT_EQ(query_output(), std::vector{state});
  EXPECT_LE(network_.history[1].bytes.size(), network_.history[0].bytes.size());

  network_.filter = [&](SentDatagram& datagram) {
    if (datagram.source == other_.host.addresses[0]) datagram.bytes[kSrtHeaderBytes + 1] ^= 1;
    return true;
  };
  for (int count = 0; count < 6; ++count) query_output();
  EXPECT_TRUE(query_output().empty());
}

}  // namespace
}  // namespace feedrelay
