// A link whose capacity is unknown or used up carries each packet once, and only packets that can meet their slots.
#include <gtest/gtest.h>

#include <set>

#include "core/base/range_set.h"
#include "tests/support/test_link.h"

namespace feedrelay {
namespace {

constexpr Duration kDelay = 1500ms;

// An edge whose subscriber has received nothing for `outage`, and then reports again.
class OutageTest : public testing::Test, protected TestRelay {
 protected:
  void run_outage(Duration outage) {
    scheduler.set_policy({.is_last_hop = true});
    feed.set_parameters({kDelay, DataRate::from_mbps(3)});
    publish_for(kDelay, true);
    const WallTime outage_start = get_wall_time();
    const Sequence first_lost = published_end;
    publish_for(outage, false);
    const Sequence sent_end = subscriber_.connection.packets.back()->get_header().sequence + 1;
    subscriber_.connection.packets.clear();
    report_from(std::max(outage_start, get_wall_time() - kDelay), {{first_lost, sent_end}});
    run_for(30ms);
    ASSERT_FALSE(subscriber_.connection.packets.empty());
  }

  void publish_for(Duration duration, bool is_reachable) {
    for (const Instant end = now + duration; now < end; run_for(20ms)) {
      receive_progress(make_progress());
      for (int index = 0; index < 5; ++index) receive_packet(published_end++, get_wall_time(), 1316);
      if (is_reachable) report_from(get_wall_time());
    }
  }

  // `timestamp` is that of the first missing packet. The round trip is 30 ms.
  void report_from(WallTime timestamp, const std::vector<SequenceRange>& lost = {}) {
    LinkReport report = make_report();
    report.send_time = now - 15ms;
    report.echo = Echo{now - 30ms, now - 15ms};
    report.entries[0].epochs[0].missing_timestamp = timestamp;
    if (!lost.empty()) report.entries[0].epochs[0].missing = encode_ranges(lost);
    receive_report(subscriber_, report);
  }

  Downstream& subscriber_ = add_downstream(false);
};

TEST_F(OutageTest, TheFirstBatchAfterABlackoutHasTimeForRepairs) {
  run_outage(kDelay * 3 / 2);
  const WallTime timestamp = subscriber_.connection.packets.front()->get_header().timestamp;
  EXPECT_GT(timestamp + kDelay - get_wall_time(), kDelay / 4);
}

TEST_F(OutageTest, ABacklogWithTimeForARepairLeavesWithoutCopies) {
  run_outage(kDelay - 160ms);
  std::set<Sequence> sequences;
  for (const PacketRef& packet : subscriber_.connection.packets) sequences.insert(packet->get_header().sequence);
  EXPECT_EQ(sequences.size(), subscriber_.connection.packets.size());
}

TEST(QueuedLinkTest, ALinkHasNoSpareCapacityWhileItsMessagesWaitInAQueue) {
  TestRelay relay;
  const auto has_capacity_after = [&](Duration queue_delay) {
    for (const Instant end = relay.now + kTestFeedParameters.delay / 4; relay.now < end; relay.run_for(20ms)) {
      LinkProgress progress = relay.make_progress();
      progress.send_time -= queue_delay;
      relay.receive_progress(progress);
    }
    return relay.upstream.get_state(relay.now, relay.feed).has_spare_capacity;
  };
  EXPECT_TRUE(has_capacity_after(0ms));
  EXPECT_FALSE(has_capacity_after(100ms));
  EXPECT_TRUE(has_capacity_after(0ms));
}

}  // namespace
}  // namespace feedrelay
