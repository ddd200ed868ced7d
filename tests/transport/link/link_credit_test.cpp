// What a relay's reports say about its socket and its queue, and what its own sender does with such reports.
#include <gtest/gtest.h>

#include "tests/support/test_link.h"

namespace feedrelay {
namespace {

constexpr size_t kPayloadBytes = 1000;

struct BusyNetwork final : Network {
  void send(const Route& /*route*/, std::span<const Datagram> /*datagrams*/) override {}
  Duration get_receive_wait() const override { return receive_wait; }
  Duration get_batching_wait() const override { return batching_wait; }
  Instant get_drop_time() const override { return drop_time; }

  Duration receive_wait{};
  Duration batching_wait{};
  Instant drop_time = kLongAgo;
};

class LinkCreditTest : public testing::Test, protected TestRelay {
 protected:
  LinkCreditTest() {
    feed.set_parameters({2500ms, DataRate::from_mbps(4)});
    upstream_connection.environment.network = &network;
    upstream.set_timing(2500ms, 1s);
    upstream.attach(now, &upstream_connection);
    for (int index = 0; index < 5; ++index) exchange_messages(10);
  }

  // The upstream sends ten packets and a progress message, which takes `queue_delay`. Returns the report.
  LinkReport exchange_messages(size_t arrived_count, Duration queue_delay = {}) {
    now += 20ms;
    for (size_t index = 0; index < arrived_count; ++index)
      receive_packet(published_end + index, get_wall_time(), kPayloadBytes);
    published_end += 10;
    LinkProgress progress = make_progress();
    progress.send_time = now - queue_delay;
    progress.sent_count = sent_count_ += 11;
    progress.sent_bytes = published_end * (kPayloadBytes + kMediaOverheadBytes);
    progress.requests_report = true;
    EXPECT_TRUE(receive_progress(progress));
    return decode_message<LinkReport>(upstream_connection.messages.back()).value_or(LinkReport{});
  }

  // Each message waits 15 ms longer than the last one, up to 600 ms.
  LinkReport build_queue(bool is_in_socket) {
    LinkReport report;
    for (Duration queue_delay{}; queue_delay <= 600ms; queue_delay += 15ms) {
      if (is_in_socket) network.receive_wait = queue_delay;
      report = exchange_messages(10, queue_delay);
    }
    return report;
  }

  BusyNetwork network;

 private:
  uint64_t sent_count_ = 0;
};

TEST_F(LinkCreditTest, OnlyPacketsThatAreMissingDuringASocketOverflowCountAsDrops) {
  EXPECT_EQ(exchange_messages(7).counts.dropped_count, 0);
  network.drop_time = now + 1ms;
  EXPECT_EQ(exchange_messages(6).counts.dropped_count, 4);
  EXPECT_EQ(exchange_messages(5).counts.dropped_count, 4);
}

TEST_F(LinkCreditTest, ARelayLimitsItsUpstreamBehindAQueue) {
  ASSERT_FALSE(exchange_messages(10).credit);
  const std::optional<Credit> credit = build_queue(false).credit;
  EXPECT_LT(credit.value_or(Credit{.rate = kUnlimitedRate}).rate, DataRate::from_mbps(5));
}

TEST_F(LinkCreditTest, AWaitInARelaysOwnSocketLimitsNothing) { EXPECT_FALSE(build_queue(true).credit); }

TEST_F(LinkCreditTest, ABatchingWaitIsNoDelayOfThePath) {
  network.receive_wait = network.batching_wait = 40ms;
  now += 40ms;
  const LinkReport report = exchange_messages(10, 40ms);
  EXPECT_EQ(report.echo.value_or(Echo{}).receive_time, now - 40ms);
  EXPECT_EQ(upstream.get_inbound_queue_delay(), 0ms);
}

TEST_F(LinkCreditTest, AWaitInASubscribersOwnSocketLimitsItsEdge) {
  upstream.adopt_feed_parameters();
  EXPECT_TRUE(build_queue(true).credit);
}

TEST_F(LinkCreditTest, ARelaySendsAnotherRelayWhatItsCreditAllows) {
  constexpr DataRate kRate = DataRate::from_mbps(1);
  Downstream& peer = add_downstream(true);
  const Instant start_time = now;
  for (int step = 0; step < 20; ++step) {
    LinkReport report = make_report();
    report.credit = Credit{0, start_time, kRate};
    receive_report(peer, report);
    exchange_messages(10);
    run_for(20ms);
  }
  const auto sent_bytes = static_cast<double>(peer.connection.packets.size() * (kPayloadBytes + kMediaOverheadBytes));
  EXPECT_LE(sent_bytes, kRate.get_bytes(now - start_time));
  EXPECT_GT(sent_bytes, kRate.get_bytes(now - start_time) * 0.8);
}

}  // namespace
}  // namespace feedrelay
