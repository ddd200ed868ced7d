#include "transport/link/reorder_filter.h"

#include <gtest/gtest.h>

#include "tests/support/test_link.h"

namespace feedrelay {
namespace {

// Sends 40 packets per progress message. Every second message arrives before 20 of them, which are lost or only late.
SourceState measure_link(bool are_packets_lost) {
  TestRelay relay;
  uint64_t sent_count = 0;
  for (int index = 0; index < 40; ++index) {
    const int arrived_count = index % 2 == 1 ? 20 : index > 0 && !are_packets_lost ? 60 : 40;
    for (int count = 0; count < arrived_count; ++count)
      relay.receive_packet(relay.published_end++, relay.get_wall_time());
    LinkProgress progress = relay.make_progress();
    progress.sent_count = sent_count += 41;
    relay.receive_progress(progress);
    relay.run_for(20ms);
  }
  return relay.upstream.get_state(relay.now, relay.feed);
}

TEST(ReorderFilterTest, ALinkThatOnlyReordersIsNeitherSuspectNorFailing) {
  const SourceState state = measure_link(false);
  EXPECT_EQ(state.lossy_probe_count, 0);
  EXPECT_FALSE(state.is_suspect || state.is_failing);
  EXPECT_TRUE(measure_link(true).is_failing);
}

TEST(ReorderFilterTest, SwappedProgressMessagesWithOneSendTimeAreNoLoss) {
  TestRelay relay;
  for (uint64_t index = 0; index < 40; ++index) {
    LinkProgress progress = relay.make_progress();
    for (const uint64_t number : index % 2 == 0 ? std::array{1U, 2U} : std::array{2U, 1U}) {
      progress.sent_count = 2 * index + number;
      relay.receive_progress(progress);
    }
    relay.run_for(20ms);
  }
  const SourceState state = relay.upstream.get_state(relay.now, relay.feed);
  EXPECT_EQ(state.lossy_probe_count, 0);
  EXPECT_FALSE(state.is_suspect || state.is_failing);
}

TEST(ReorderFilterTest, DuplicatesExcuseNoLaterLoss) {
  ReorderFilter filter;
  const Instant now{1h};
  EXPECT_EQ(filter.count_lost_packets(now, 100, 150), 0);
  EXPECT_EQ(filter.count_lost_packets(now + 20ms, 100, 70), 30);
}

TEST(ReorderFilterTest, LatePacketsExcuseOnlyAsManyOthersForASecond) {
  ReorderFilter filter;
  const Instant now{1h};
  EXPECT_EQ(filter.count_lost_packets(now, 100, 80), 20);
  EXPECT_EQ(filter.count_lost_packets(now + 20ms, 100, 120), 0);
  EXPECT_EQ(filter.count_lost_packets(now + 40ms, 100, 70), 10);
  EXPECT_EQ(filter.count_lost_packets(now + 60ms, 100, 120), 0);
  EXPECT_EQ(filter.count_lost_packets(now + 2s, 100, 70), 30);
}

}  // namespace
}  // namespace feedrelay
