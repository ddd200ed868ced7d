// A node whose input waits in its socket blames no peer for that, and still notices one that has failed.
#include <gtest/gtest.h>

#include "tests/support/test_link.h"
#include "transport/link/timing.h"

namespace feedrelay {
namespace {

constexpr Duration kDelay = 2500ms;
constexpr Duration kTimeout = get_failure_timeout(kDelay);

struct LateNetwork final : Network {
  void send(const Route& /*route*/, std::span<const Datagram> /*datagrams*/) override {}
  Instant get_input_time() const override { return input_time; }

  Instant input_time = kNever;
};

class LateInputTest : public testing::Test, protected TestRelay {
 protected:
  LateInputTest() {
    feed.set_parameters({kDelay, DataRate::from_mbps(2)});
    upstream_connection.environment.network = &network_;
    upstream.set_timing(kDelay, 1s);
    upstream.attach(now, &upstream_connection);
    now += 1ms;
    publish_packets(1);
  }

  // Sends a query, and renews it for a second. Returns the number of messages that the relay sends in that time.
  size_t count_answers(Downstream& peer, Duration input_wait) {
    peer.connection.messages.clear();
    for (int step = 0; step < 10; ++step) {
      LinkReport report = make_report();
      report.idle_interval = 1s;
      report.entries.front().mode = PullMode::kQuery;
      scheduler.record_input_wait(now, input_wait);
      receive_report(peer, report);
      run_for(100ms);
    }
    return peer.connection.messages.size();
  }

  LateNetwork network_;
};

TEST_F(LateInputTest, SilenceCountsOnlyUpToTheOldestUnreadDatagram) {
  network_.input_time = now + kTimeout / 10;
  now += 8 * kTimeout;
  EXPECT_TRUE(upstream.is_healthy(now));
  EXPECT_FALSE(upstream.get_state(now, feed).is_failing);
  network_.input_time = kNever;
  EXPECT_FALSE(upstream.is_healthy(now));
}

TEST_F(LateInputTest, ADeadUpstreamIsNoticedWhileTheInputStaysLate) {
  constexpr Duration kInputWait = 1s;
  now += kInputWait + kTimeout * 3 / 2;
  network_.input_time = now - kInputWait;
  EXPECT_TRUE(upstream.get_state(now, feed).is_down);
}

TEST_F(LateInputTest, TheMarginOfARequestCountsFromItsArrival) {
  constexpr Duration kInputWait = 300ms;
  LinkReport report = make_report();
  report.entries.front().epochs.clear();
  report.entries.front().margin = 1400ms;
  report.echo.reset();
  const Instant first_slot = now + report.entries.front().margin;
  now += kInputWait;
  scheduler.record_input_wait(now, kInputWait);
  receive_report(add_downstream(true), report);
  EXPECT_LE(feed.demand.first_slot, first_slot);
  EXPECT_GT(feed.demand.first_slot, first_slot - kInputWait / 2);
}

TEST_F(LateInputTest, AQueryGetsFrequentProbesOnlyAtFirst) {
  Downstream& peer = add_downstream(true);
  EXPECT_GT(count_answers(peer, 0s), 10);
  for (int second = 0; second < 2; ++second) count_answers(peer, 0s);
  EXPECT_LE(count_answers(peer, 0s), 3);
}

TEST_F(LateInputTest, ALateWorkerGivesAQueryOnlyIdleProbes) { EXPECT_LE(count_answers(add_downstream(true), 1s), 4); }

}  // namespace
}  // namespace feedrelay
