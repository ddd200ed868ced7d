// Authenticated peers that send impossible values.
#include <gtest/gtest.h>

#include "tests/support/test_link.h"

namespace feedrelay {
namespace {

class LinkGuardTest : public testing::Test, protected TestRelay {
 protected:
  static EpochInfo& get_info(LinkProgress& progress) { return progress.entries[0].epochs[0].info; }
  static EpochRequest& get_request(LinkReport& report) { return report.entries[0].epochs[0]; }
  const PacketRing& get_ring() const { return feed.find_epoch(epoch)->get_ring(); }

  Downstream& add_subscriber() {
    Downstream& subscriber = add_downstream(false);
    EXPECT_TRUE(receive_report(subscriber, make_report()));
    return subscriber;
  }
};

TEST_F(LinkGuardTest, ImpossibleLossRangesAreCountedAndOtherSubscribersAreUnaffected) {
  publish_packets(10);
  Downstream& correct = add_subscriber();
  Downstream& faulty = add_subscriber();
  run_for(50ms);
  const std::vector<std::vector<RangeStep>> impossible_ranges{
      {{1000, 1}}, {{0, UINT32_MAX}}, {{UINT64_MAX, 2}}, {{5, 1}, {UINT64_MAX - 3, 1}}};
  for (const std::vector<RangeStep>& ranges : impossible_ranges) {
    LinkReport report = make_report();
    get_request(report).missing = ranges;
    receive_report(faulty, report);
    publish_packets(10);
    run_for(50ms);
  }
  EXPECT_EQ(scheduler.get_counters().invalid_reports, impossible_ranges.size());
  EXPECT_EQ(scheduler.get_counters().repair_packets, 0);
  ASSERT_EQ(correct.connection.packets.size(), published_end);
  for (Sequence sequence = 0; sequence < published_end; ++sequence) {
    EXPECT_EQ(correct.connection.packets[sequence]->get_header().sequence, sequence);
  }
}

// A sender that walked through the range would take two million steps, and record them as repairs in flight.
TEST_F(LinkGuardTest, LossRangeEndsAtTheNewestPacket) {
  publish_packets(4);
  Downstream& subscriber = add_downstream(false);
  LinkReport report = make_report();
  report.echo.reset();
  get_request(report).received_end = PacketRing::kMaxSpan;
  receive_report(subscriber, report);
  get_request(report).missing = {{0, PacketRing::kMaxSpan}};
  for (const uint64_t expected_count : {4, 5}) {
    receive_report(subscriber, report);
    run_for(100ms);
    EXPECT_EQ(scheduler.get_counters().repair_packets, expected_count);
    publish_packets(1);
  }
}

TEST_F(LinkGuardTest, LongHoleInTheSequenceNumbersEndsTheBatch) {
  publish_packets(2);
  published_end += PacketRing::kMaxSpan / 2;
  publish_packets(2);
  Downstream& subscriber = add_subscriber();
  run_for(100ms);
  EXPECT_EQ(subscriber.connection.packets.size(), 4);
  EXPECT_EQ(subscriber.connection.batch_count, 2);
}

TEST_F(LinkGuardTest, SubscriberCannotClaimTheDelayAsItsReserve) {
  feed.set_parameters({2500ms, kTestFeedParameters.bitrate});
  publish_packets(1);
  LinkReport report = make_report();
  report.echo->receive_time += 10s;
  report.entries[0].reserve = 1h;
  receive_report(add_downstream(false), report);
  EXPECT_LE(feed.demand.reserve, 500ms);
}

TEST_F(LinkGuardTest, SubscriberCannotRepeatEntriesInOneReport) {
  Downstream& subscriber = add_downstream(false);
  LinkReport report = make_report();
  report.entries.resize(2, report.entries[0]);
  EXPECT_FALSE(receive_report(subscriber, report));
  report = make_report();
  report.entries[0].epochs.resize(kMaxEpochsPerMessage + 1);
  EXPECT_FALSE(receive_report(subscriber, report));
}

TEST_F(LinkGuardTest, SubscriberGetsNoPacketOrKeyOfAFeedThatIsNotPermitted) {
  publish_packets(10);
  Downstream& subscriber = add_downstream(false);
  subscriber.link.set_permitted_feed("other");
  receive_report(subscriber, make_report());
  run_for(100ms);
  EXPECT_TRUE(subscriber.connection.packets.empty());
  ASSERT_FALSE(subscriber.connection.messages.empty());
  for (const Buffer& message : subscriber.connection.messages) {
    EXPECT_TRUE(decode_message<LinkProgress>(message)->entries.empty());
  }
}

TEST_F(LinkGuardTest, OversizedFeedNameIsNotEchoed) {
  publish_packets(0);
  upstream_connection.messages.clear();
  LinkProgress progress{.send_time = now, .entries = {{.feed = std::string(kMaxMessageBytes, 'x')}}};
  progress.entries.front().feed.resize(2 * kMaxMessageBytes - encode_message(progress).size());
  ASSERT_EQ(encode_message(progress).size(), kMaxMessageBytes);
  EXPECT_FALSE(receive_progress(progress));
  EXPECT_TRUE(upstream_connection.messages.empty());
}

TEST_F(LinkGuardTest, ImpossibleHopFieldsAreRejected) {
  const std::vector<std::function<void(LinkProgress&)>> changes{
      [](LinkProgress& progress) { progress.send_time = kLongAgo; },
      [](LinkProgress& progress) { progress.echo->receive_time = kNever; },
      [](LinkProgress& progress) { progress.echo->send_time += 1s; },
      [](LinkProgress& progress) { progress.loss_permille = 1001; }};
  for (const auto& change : changes) {
    LinkProgress progress = make_progress();
    change(progress);
    EXPECT_FALSE(receive_progress(progress));
  }
  EXPECT_TRUE(receive_progress(make_progress()));
}

// A value that the next hop cannot decode would make it discard the progress of every feed in the same message.
TEST_F(LinkGuardTest, ClockOffsetThatCannotBeForwardedIsIgnored) {
  LinkProgress progress = make_progress();
  progress.send_time = progress.echo->receive_time = now + 100s;
  get_info(progress).clock_offset = kNever.time_since_epoch();
  EXPECT_FALSE(receive_progress(progress));
  EXPECT_TRUE(feed.get_epochs().empty());
}

// In a blackout two gateways pull from each other. Each returns the other's offset plus the error of their link.
TEST_F(LinkGuardTest, ClockOffsetReturnedByASiblingDoesNotAccumulate) {
  publish_packets(1);
  const EpochInfo& info = feed.find_epoch(epoch)->get_info();
  const EpochInfo last_info = info;
  for (int exchange = 0; exchange < 500; ++exchange) {
    run_for(40ms);
    LinkProgress progress = make_progress();
    get_info(progress).heartbeat = last_info.heartbeat;
    get_info(progress).clock_offset = info.clock_offset + 200us;
    ASSERT_TRUE(receive_progress(progress));
  }
  EXPECT_LT(std::chrono::abs(info.clock_offset - last_info.clock_offset), 1ms);
}

TEST_F(LinkGuardTest, ImpossibleEpochDoesNotHideTheOthersInItsMessage) {
  LinkProgress progress = make_progress();
  std::vector<EpochProgress>& epochs = progress.entries[0].epochs;
  epochs.insert(epochs.begin(), {.info = {.id = make_epoch_id("feed", 0), .published_end = UINT64_MAX}});
  EXPECT_FALSE(receive_progress(progress));
  ASSERT_EQ(feed.get_epochs().size(), 1);
  EXPECT_EQ(feed.get_epochs()[0]->get_id(), epoch);
}

TEST_F(LinkGuardTest, PublisherCannotAnnounceFurtherEpochs) {
  upstream.set_permitted_epoch(epoch);
  LinkProgress progress = make_progress();
  EXPECT_TRUE(receive_progress(progress));
  get_info(progress).id = make_epoch_id("feed", 0);
  EXPECT_FALSE(receive_progress(progress));
  EXPECT_EQ(feed.get_epochs().size(), 1);
}

TEST_F(LinkGuardTest, DescendingSequenceNumbersDoNotPreventExpiry) {
  for (Sequence sequence = 1000; sequence > 0; --sequence) {
    publish_packets(0);
    receive_packet(sequence, get_wall_time());
    run_for(10ms);
  }
  EXPECT_LE(get_ring().get_span().get_size(), 101);
}

TEST_F(LinkGuardTest, StoppedPublisherClockDoesNotPreventExpiry) {
  const WallTime stop_time = get_wall_time();
  for (Sequence sequence = 0; sequence < 1000; ++sequence) {
    LinkProgress progress = make_progress();
    get_info(progress).clock_offset = stop_time - get_wall_time();
    receive_progress(progress);
    receive_packet(sequence, stop_time);
    run_for(10ms);
  }
  EXPECT_LE(get_ring().get_span().get_size(), 301);
}

TEST_F(LinkGuardTest, ClockSetbackDoesNotKeepAnEpochNewestAfterItsPublisherHasLeft) {
  publish_packets(1);
  LinkProgress progress = make_progress();
  get_info(progress).clock_offset = -900s;
  receive_progress(progress);
  run_for(5s);
  epoch = make_epoch_id("feed", 0);
  publish_packets(1);
  EXPECT_EQ(feed.find_newest_epoch()->get_id(), epoch);
}

TEST_F(LinkGuardTest, EpochRestartsAtAnySequenceNumberAfterAClockSetback) {
  published_end = uint64_t{1} << 60;
  publish_packets(1);
  add_subscriber();
  run_for(10ms);
  LinkProgress progress = make_progress();
  get_info(progress).clock_offset = -10s;
  receive_progress(progress);
  receive_packet(0, get_wall_time() - 10s);
  run_for(100ms);
  EXPECT_EQ(feed.find_epoch(epoch)->sendable_end, 1);
}

TEST_F(LinkGuardTest, EmptyPacketsDoNotInflateTheDemandOnSharedLinks) {
  for (int step = 0; step < 15; ++step) {
    publish_packets(0);
    for (size_t index = 0; index < 100; ++index) receive_packet(published_end++, get_wall_time(), index == 0 ? 1 : 0);
    run_for(100ms);
  }
  EXPECT_LE(feed.get_wire_rate().to_mbps(), 2 * kTestFeedParameters.bitrate.to_mbps());
}

TEST(EpochIdTest, FeedsThatShareOneIdDoNotShareOthers) {
  const EpochId id = make_epoch_id("feed", uint64_t{1} << 32);
  std::string other_feed;
  for (int index = 0; make_epoch_id(other_feed, uint64_t{1} << 32) != id; ++index) other_feed = std::to_string(index);
  EXPECT_NE(make_epoch_id(other_feed, uint64_t{2} << 32), make_epoch_id("feed", uint64_t{2} << 32));
}

TEST_F(LinkGuardTest, AnswersForManyUnknownFeedsBesideOneStreamAreSplitIntoMessages) {
  constexpr size_t kUnknownFeedCount = 256;
  publish_packets(1);
  Downstream& gateway = add_downstream(true);
  for (size_t index = 0; index < kUnknownFeedCount; ++index) {
    LinkReport report = make_report();
    report.entries = {{.feed = fmt::format("{:0{}}", index, kMaxNameBytes), .mode = PullMode::kLive}};
    ASSERT_TRUE(receive_report(gateway, report));
  }
  for (int step = 0; step < 400; ++step) {
    LinkReport report = make_report();
    report.echo->send_time = decode_message<LinkProgress>(gateway.connection.messages.back())->send_time;
    receive_report(gateway, report);
    publish_packets(4);
    run_for(5ms);
  }
  run_for(50ms);
  EXPECT_EQ(gateway.connection.packets.size(), published_end);
  std::set<std::string> unknown_feeds;
  for (const Buffer& message : gateway.connection.messages) {
    const LinkProgress progress = decode_message<LinkProgress>(message).value();
    for (const FeedProgress& entry : progress.entries) {
      if (entry.is_feed_unknown()) unknown_feeds.insert(entry.feed);
    }
  }
  EXPECT_EQ(unknown_feeds.size(), kUnknownFeedCount);
}

}  // namespace
}  // namespace feedrelay
