// An edge that competes for its host's cores sends slow feeds at every second tick.
#include <gtest/gtest.h>

#include "core/security/capabilities.h"
#include "tests/support/test_link.h"
#include "transport/link/uplink_queue.h"

namespace feedrelay {
namespace {

constexpr Duration kDelay = 2500ms;
constexpr Duration kTickPeriod = get_edge_tick_period(kDelay);
constexpr Duration kMeasuredTime = 40 * kTickPeriod;

class DoubleTickTest : public testing::Test, protected TestRelay {
 protected:
  DoubleTickTest() {
    feed.set_parameters({kDelay, DataRate::from_mbps(0.5)});
    upstream.set_timing(kDelay, 1s);
    scheduler.set_policy({.is_last_hop = true});
    scheduler.set_competing(true);
    add_subscriber(kDoubleTickCapability);
  }

  void add_subscriber(uint64_t capabilities) {
    peers_.push_back(&add_downstream(false));
    peers_.back()->connection.capabilities = capabilities;
  }

  // Those of the first subscriber in kMeasuredTime, after a second for the change of the tick.
  double count_batches() {
    run_feed(1s);
    const size_t previous_count = peers_.front()->connection.batch_count;
    run_feed(kMeasuredTime);
    return static_cast<double>(peers_.front()->connection.batch_count - previous_count);
  }

  std::vector<Downstream*> peers_;

 private:
  void run_feed(Duration duration) {
    for (const Instant end_time = now + duration; now < end_time; run_for(20ms)) {
      publish_packets(1);
      for (Downstream* peer : peers_) {
        LinkReport report = make_report();
        report.idle_interval = 1s;
        report.entries.front().epochs.front().received_end = peer->connection.packets.size();
        receive_report(*peer, report);
      }
    }
  }
};

TEST_F(DoubleTickTest, HalvesTheBatchesOnlyWhileTheEdgeCompetes) {
  EXPECT_NEAR(count_batches(), 20, 1);
  EXPECT_EQ(decode_message<LinkProgress>(peers_.front()->connection.messages.back()).value().interval, 2 * kTickPeriod);
  scheduler.set_competing(false);
  EXPECT_NEAR(count_batches(), 40, 1);
}

TEST_F(DoubleTickTest, EndsWhenASubscriberLacksTheCapability) {
  ASSERT_NEAR(count_batches(), 20, 1);
  add_subscriber(0);
  EXPECT_NEAR(count_batches(), 40, 1);
}

TEST_F(DoubleTickTest, DoesNotApplyToAFastFeed) {
  feed.set_parameters({kDelay, DataRate::from_mbps(2)});
  EXPECT_NEAR(count_batches(), 40, 1);
}

TEST_F(DoubleTickTest, ASubscriberToleratesOneLostTickAndNoSecondOne) {
  upstream.adopt_feed_parameters();
  now += 1s;
  LinkProgress progress = make_progress();
  progress.interval = 2 * kTickPeriod;
  ASSERT_TRUE(receive_progress(progress));
  EXPECT_TRUE(upstream.is_healthy(now + 2 * progress.interval + 20ms));
  EXPECT_FALSE(upstream.is_healthy(now + 3 * progress.interval - 20ms));
}

TEST(UplinkQueueTest, RemembersTheLongestRecentQueue) {
  UplinkQueue queue;
  const Instant start_time{1000s};
  EXPECT_EQ(queue.get_peak_delay(start_time), 0s);
  queue.add_burst(start_time, 30ms);
  queue.add_burst(start_time + 10ms, 20ms);
  EXPECT_EQ(queue.get_peak_delay(start_time + 10ms), 40ms);
  queue.add_burst(start_time + 1010ms, 5ms);
  EXPECT_EQ(queue.get_peak_delay(start_time + 1010ms), 30ms);
  EXPECT_EQ(queue.get_peak_delay(start_time + 5s), 0s);
}

}  // namespace
}  // namespace feedrelay
