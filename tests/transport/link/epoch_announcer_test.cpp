// What a relay learns over a link about more epochs than one message can describe, and about a changing delay.
#include <gtest/gtest.h>

#include "tests/support/test_link.h"

namespace feedrelay {
namespace {

constexpr Duration kStep = 10ms;

EpochId make_test_epoch_id(uint64_t index) { return make_epoch_id("feed", (index + 1) << 32); }

// `receiver` pulls the feed from `sender`, over a link with a one-way delay of one step.
class EpochAnnouncerTest : public testing::Test {
 protected:
  EpochAnnouncerTest() { receiver.upstream_connection.peer.is_node = true; }

  void set_delay(Duration delay) {
    for (TestRelay* relay : {&sender, &receiver}) relay->feed.set_parameters({delay, kTestFeedParameters.bitrate});
  }
  // Publishes one packet per step.
  void publish_epoch(Sequence packet_count) {
    const EpochId id = make_test_epoch_id(epoch_count++);
    for (Sequence sequence = 0; sequence < packet_count; ++sequence) {
      const Duration time = sender.now.time_since_epoch();
      merge_test_heartbeat(sender.feed, id, time, sequence + 1);
      sender.feed.insert(sender.now, *make_test_packet(id, sequence, time, true));
      run_step();
    }
  }
  void run_step() {
    sender.run_for(kStep);
    receiver.run_for(kStep);
    const std::vector<Buffer> reports = std::exchange(receiver.upstream_connection.messages, {});
    const std::vector<Buffer> messages = std::exchange(link.connection.messages, {});
    const std::vector<PacketRef> packets = std::exchange(link.connection.packets, {});
    if (is_cut) return;
    for (const Buffer& report : reports) EXPECT_TRUE(link.link.receive_message(sender.now, 0, report));
    for (const Buffer& message : messages) EXPECT_TRUE(receiver.upstream.receive_message(receiver.now, 0, message));
    for (const PacketRef& packet : packets) receiver.upstream.receive_media(receiver.now, 0, std::array{packet.get()});
  }
  void run_for(Duration duration) {
    for (int64_t step = 0; step < duration / kStep; ++step) run_step();
  }

  TestRelay sender;
  TestRelay receiver;
  TestRelay::Downstream& link = sender.add_downstream(true);
  uint64_t epoch_count = 0;
  bool is_cut = false;
};

TEST_F(EpochAnnouncerTest, RepairsEveryEpochThatStartedDuringACut) {
  set_delay(30s);
  publish_epoch(100);
  is_cut = true;
  while (epoch_count < 20) publish_epoch(30);
  is_cut = false;
  publish_epoch(1000);
  ASSERT_EQ(receiver.feed.get_epochs().size(), epoch_count);
  for (uint64_t index = 0; index + 1 < epoch_count; ++index) {
    const PacketRing& ring = receiver.feed.find_epoch(make_test_epoch_id(index))->get_ring();
    EXPECT_EQ(ring.get_packet_count(), index == 0 ? 100 : 30) << index;
  }
}

TEST_F(EpochAnnouncerTest, TellsEveryEpochThatEndedInABlackoutBeforeTheCurrentOne) {
  publish_epoch(50);
  is_cut = true;
  while (epoch_count < 150) publish_epoch(20);
  const uint64_t ended_count = epoch_count - 5;
  is_cut = false;
  for (int step = 0; step < 200 && receiver.feed.get_epochs().size() == 1; ++step) run_step();
  ASSERT_NE(receiver.feed.find_epoch(make_test_epoch_id(epoch_count - 1)), nullptr);
  for (uint64_t index = 0; index < ended_count; ++index) {
    const std::optional<EpochSummary> summary = receiver.feed.find_summary(make_test_epoch_id(index));
    ASSERT_TRUE(summary) << index;
    EXPECT_EQ(summary.value_or(EpochSummary{}).published, (SequenceRange{0, index == 0 ? 50U : 20U}));
  }
}

TEST_F(EpochAnnouncerTest, StopsSendingTheHistoryOnceItIsAcknowledged) {
  publish_epoch(10);
  publish_epoch(300);
  EXPECT_EQ(receiver.feed.history.get_entries().size(), 1);
  sender.run_for(200ms);
  ASSERT_FALSE(link.connection.messages.empty());
  for (const Buffer& message : link.connection.messages) {
    const LinkProgress progress = decode_message<LinkProgress>(message).value_or(LinkProgress{});
    for (const FeedProgress& entry : progress.entries) EXPECT_FALSE(entry.history);
  }
}

TEST_F(EpochAnnouncerTest, APublisherAddsNoOtherEpochToTheHistory) {
  receiver.upstream.set_permitted_epoch(make_test_epoch_id(1));
  sender.feed.history.add_summary({.id = make_test_epoch_id(7), .published = {0, 10}});
  epoch_count = 1;
  publish_epoch(50);
  EXPECT_EQ(receiver.feed.get_epochs().size(), 1);
  EXPECT_TRUE(receiver.feed.history.get_entries().empty());
}

TEST_F(EpochAnnouncerTest, ARestartedRelayFollowsItsUpstreamToALowerDelay) {
  set_delay(10s);
  is_cut = true;
  publish_epoch(100);
  for (TestRelay* relay : {&sender, &receiver}) relay->feed.change_parameters({500ms, kTestFeedParameters.bitrate});
  is_cut = false;
  run_for(2s);
  EXPECT_LT(std::chrono::abs(receiver.feed.get_parameters().delay - sender.feed.get_parameters().delay), 10ms);
  run_for(50s);
  EXPECT_EQ(receiver.feed.get_parameters().delay, 500ms);
}

}  // namespace
}  // namespace feedrelay
