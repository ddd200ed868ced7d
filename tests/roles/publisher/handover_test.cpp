// Where one publisher's packets end and the next one's begin, if neither is a standby.
#include <gtest/gtest-spi.h>

#include "tests/roles/venue_fixture.h"

namespace feedrelay {
namespace {

class HandoverTest : public StandbyTest {
 protected:
  explicit HandoverTest(Duration delay = kDelay) : StandbyTest({.has_standby = false, .delay = delay}) {}

  // As the subscriber has reported the last change of the epoch.
  EpochJoin get_join() const { return joins_.at(joins_.size() - 1).get_join(); }
  bool is_tail_unknown() const { return joins_.at(joins_.size() - 1).is_tail_unknown(); }

  PublisherHost& spare_ = standby_;
};

struct Overlap {
  Duration duration;
  uint64_t main_latency_packets = 0;
  uint64_t spare_latency_packets = 0;
  uint64_t spare_hold_packets = 1;
};

class OverlapTest : public HandoverTest, public testing::WithParamInterface<Overlap> {
 protected:
  OverlapTest() {
    main_.encoder.latency_packets = GetParam().main_latency_packets;
    spare_.encoder.latency_packets = GetParam().spare_latency_packets;
    spare_.encoder.hold_packets = GetParam().spare_hold_packets;
    encode_for(2s);
    start_publisher(spare_);
    encode_for(GetParam().duration);
  }
};
INSTANTIATE_TEST_SUITE_P(Inputs, OverlapTest,
                         testing::Values(Overlap{10ms}, Overlap{120ms}, Overlap{120ms, 0, 0, 40}, Overlap{120ms, 0, 20},
                                         Overlap{150ms, 20, 0}));

TEST_P(OverlapTest, TheSuccessorOfAStoppedPublisherContinuesAtTheNextPayload) {
  finish_publisher(main_);
  encode_for(2s - GetParam().duration);
  expect_whole_stream(120ms);
  EXPECT_EQ(get_rtp_step(find_takeover()), 1);
  EXPECT_EQ(get_join(), EpochJoin::kExact);
}

TEST_P(OverlapTest, TheSuccessorOfAKilledPublisherRepeatsNoPayload) {
  kill_publisher(main_);
  encode_for(2s - GetParam().duration);
  network_.run_for(kDelay + 1s);
  EXPECT_TRUE(are_payloads_ascending());
  EXPECT_EQ(releases_.size() + gap_packet_count_, 800 - GetParam().spare_latency_packets);
  EXPECT_EQ(get_rtp_step(find_takeover()), 1);
}

// The parameter is for how long the first publisher's heartbeats arrive without its packets.
class UnsentTailTest : public HandoverTest, public testing::WithParamInterface<Duration> {};
INSTANTIATE_TEST_SUITE_P(Durations, UnsentTailTest, testing::Values(50ms, 80ms, 120ms));

TEST_P(UnsentTailTest, AnExactJoinLeavesNoGapForPacketsThatAKilledPublisherHasOnlyAnnounced) {
  encode_for(2s);
  start_publisher(spare_);
  encode_for(180ms - GetParam());
  network_.filter = [filter = network_.filter](SentDatagram& datagram) {
    const bool is_media =
        datagram.get_type() == DatagramType::kMedia || datagram.get_type() == DatagramType::kMediaBundle;
    return (datagram.source != make_test_address(kMain) || !is_media) && filter(datagram);
  };
  encode_for(GetParam());
  kill_publisher(main_);
  encode_for(3s);
  expect_whole_stream();
  EXPECT_EQ(get_join(), EpochJoin::kExact);
  EXPECT_EQ(get_rtp_step(find_takeover()), 1);
}

TEST_F(HandoverTest, RtpSequenceNumbersContinueIfThePublisherAndBothIngestsRestart) {
  encode_for(2s);
  kill_publisher(main_);
  restart_ingest(kIngest0);
  restart_ingest(kIngest1);
  encode_for(1s);
  start_publisher(main_);
  encode_for(4s);
  EXPECT_EQ(get_rtp_step(find_takeover()), 1);
}

// Only the spool knows the last number.
TEST_F(HandoverTest, TheJoinOfAPublisherThatStartsBeforeItsEncoderIsDecidedByItsFirstInput) {
  encode_for(3s);
  finish_publisher(main_);
  encode_for(5s);
  start_publisher(main_);
  encode_for(4s);
  main_.encoder.get_payload = [](uint64_t number) { return number; };
  encode_for(4s);
  EXPECT_EQ(joins_.at(joins_.size() - 1).get_join(), EpochJoin::kNewStream);
}

TEST_F(HandoverTest, RtpSequenceNumbersContinueIfTheGatewayRestartsToo) {
  encode_for(2s);
  kill_publisher(main_);
  restart_ingest(kIngest0);
  restart_ingest(kIngest1);
  restart_relay(kGateway);
  encode_for(1s);
  const PacketHeader last = main_.headers.at(399);
  main_.publication = std::make_shared<PublicationState>();
  main_.publication->spool_history = {.last_position = StreamPosition{last.epoch, last.sequence + 1},
                                      .last_timestamp = last.timestamp};
  start_publisher(main_);
  encode_for(4s);
  EXPECT_EQ(get_rtp_step(find_takeover()), 1 + 399 - releases_.at(find_takeover() - 1).payload);
}

TEST_F(HandoverTest, RtpSequenceNumbersAdvanceIfOnlyAnIdleIngestRemains) {
  cut_links_ = {{kGateway, kIngest1}};
  encode_for(4s);
  kill_publisher(main_);
  restart_ingest(kIngest0);
  restart_relay(kGateway);
  cut_links_.clear();
  encode_for(1s);
  start_publisher(main_);
  encode_for(5s);
  EXPECT_GE(get_rtp_step(find_takeover()), 1);
  EXPECT_LE(get_rtp_step(find_takeover()), 1s / kPacketInterval + 1);
}

class OneIngestHandoverTest : public HandoverTest, public testing::WithParamInterface<std::tuple<HostId, bool>> {};
INSTANTIATE_TEST_SUITE_P(FailedIngests, OneIngestHandoverTest,
                         testing::Combine(testing::Values(kIngest0, kIngest1), testing::Bool()));

TEST_P(OneIngestHandoverTest, RtpSequenceNumbersContinue) {
  const auto [failed_ingest, has_other_carried_feed] = GetParam();
  if (has_other_carried_feed) {
    cut_links_ = {{kMain, failed_ingest}};
    encode_for(3s);
    cut_links_ = {{kMain, failed_ingest == kIngest0 ? kIngest1 : kIngest0}};
  }
  encode_for(4s);
  kill_publisher(main_);
  encode_for(100ms);
  cut_links_ = {{kMain, failed_ingest}, {kGateway, failed_ingest}};
  encode_for(1s);
  start_publisher(main_);
  encode_for(4s);
  EXPECT_EQ(get_rtp_step(find_takeover()), 1);
}

// The parameters are the ingest that takes the feed over, for how long it is the only one, and the successor's overlap.
class FailedIngestHandoverTest : public HandoverTest,
                                 public testing::WithParamInterface<std::tuple<HostId, int, Duration>> {};
INSTANTIATE_TEST_SUITE_P(Times, FailedIngestHandoverTest,
                         testing::Combine(testing::Values(kIngest0, kIngest1), testing::Range(250, 700, 100),
                                          testing::Values(120ms, -1s)));

TEST_P(FailedIngestHandoverTest, ContinuesAfterThePacketsThatOnlyTheGatewayHas) {
  const auto [failed_ingest, duration_ms, overlap] = GetParam();
  encode_for(2s);
  cut_links_ = {{kMain, failed_ingest == kIngest0 ? kIngest1 : kIngest0}};
  encode_for(duration_ms * 1ms - std::max(overlap, Duration{}));
  if (overlap > 0s) start_publisher(spare_);
  encode_for(std::max(overlap, Duration{}));
  kill_publisher(main_);
  cut_links_ = {{kStandby, failed_ingest}, {kGateway, failed_ingest}};
  encode_for(std::max(-overlap, Duration{}));
  if (overlap <= 0s) start_publisher(spare_);
  encode_for(4s);
  EXPECT_TRUE(are_payloads_ascending());
  EXPECT_GE(get_rtp_step(find_takeover()), 1);
  EXPECT_LE(get_rtp_step(find_takeover()), 1 + gap_packet_count_);
}

TEST_F(HandoverTest, RtpSequenceNumbersContinueIfTheLastPacketsWereReordered) {
  main_.encoder.hold_packets = 2;
  encode_for(2s);
  std::map<SocketAddress, SentDatagram> first_datagrams;  // Of each pair, by ingest.
  const auto filter = network_.filter;
  network_.filter = [&](SentDatagram& datagram) {
    if (datagram.source != make_test_address(kMain) || datagram.get_type() != DatagramType::kMedia) return true;
    if (first_datagrams.try_emplace(datagram.destination, datagram).second) return false;
    network_.inject_datagram(datagram);
    network_.inject_datagram(first_datagrams.extract(datagram.destination).mapped());
    return false;
  };
  encode_for(10ms);
  network_.filter = filter;
  kill_publisher(main_);
  encode_for(1s);
  start_publisher(main_);
  encode_for(4s);
  EXPECT_EQ(releases_.at(find_takeover() - 1).payload, 401);
  EXPECT_EQ(get_rtp_step(find_takeover()), 1);
}

TEST_F(HandoverTest, ASuccessorAtRestartedIngestsRepeatsNoPayload) {
  encode_for(2s);
  start_publisher(spare_);
  encode_for(120ms);
  kill_publisher(main_);
  restart_ingest(kIngest0);
  restart_ingest(kIngest1);
  encode_for(2s);
  network_.run_for(kDelay + 1s);
  EXPECT_TRUE(are_payloads_ascending());
  EXPECT_EQ(releases_.size(), 824);
}

TEST_F(HandoverTest, ASuccessorThatStartsAfterTheEndWithALaterCopyRepeatsNoPayload) {
  spare_.encoder.latency_packets = 20;
  encode_for(2s);
  finish_publisher(main_);
  encode_for(30ms);
  start_publisher(spare_);
  encode_for(4s);
  expect_whole_stream(120ms);
  EXPECT_EQ(get_rtp_step(find_takeover()), 1);
}

TEST_F(HandoverTest, ASuccessorThatStartsAfterTheEndKeepsItsStartBeforeEqualStuffing) {
  main_.encoder.get_payload = [](uint64_t number) { return number < 399 ? number : kNullPayload; };
  spare_.encoder.get_payload = [](uint64_t number) { return number % 10 == 0 ? kNullPayload : number; };
  encode_for(2s);
  finish_publisher(main_);
  encode_for(30ms);
  start_publisher(spare_);
  encode_for(4s);
  EXPECT_EQ(releases_.at(find_takeover()).payload, 406);
}

TEST_F(HandoverTest, ASuccessorWithAMuchLaterCopyRepeatsNoPayload) {
  spare_.encoder.latency_packets = 200;
  encode_for(2s);
  finish_publisher(main_);
  start_publisher(spare_);
  encode_for(4s);
  EXPECT_TRUE(are_payloads_ascending());
}

// The ingests no longer hold the packets that this input begins with.
TEST_F(HandoverTest, ASuccessorWhoseCopyIsLaterThanTheDelayRepeatsNoPayload) {
  spare_.encoder.latency_packets = 700;
  encode_for(5s);
  finish_publisher(main_);
  start_publisher(spare_);
  encode_for(5s);
  expect_whole_stream(3520ms);
}

struct LaterCopy {
  Duration lag;
  Duration start_offset;  // Of the successor, from its predecessor's end.
  uint64_t hold_packets = 1;
};

class LaterCopyHandoverTest : public HandoverTest, public testing::WithParamInterface<LaterCopy> {
 protected:
  void expect_seamless_handover(const std::function<void()>& end_main) {
    const auto [lag, start_offset, hold_packets] = GetParam();
    spare_.encoder.latency_packets = lag / kPacketInterval;
    spare_.encoder.hold_packets = hold_packets;
    encode_for(4s + std::min(start_offset, Duration{}));
    if (start_offset < 0s) start_publisher(spare_);
    if (start_offset >= 0s) end_main();
    encode_for(std::chrono::abs(start_offset));
    if (start_offset < 0s) end_main();
    if (start_offset >= 0s) start_publisher(spare_);
    encode_for(4s - std::max(start_offset, Duration{}));
    expect_whole_stream(lag + 20ms);
    EXPECT_EQ(get_join(), EpochJoin::kExact);
    EXPECT_EQ(get_rtp_step(find_takeover()), 1);
  }
};
INSTANTIATE_TEST_SUITE_P(Inputs, LaterCopyHandoverTest,
                         testing::Values(LaterCopy{300ms, 0ms}, LaterCopy{1s, -120ms}, LaterCopy{1s, 0ms, 40},
                                         LaterCopy{1s, 400ms}, LaterCopy{1s, 950ms}, LaterCopy{1500ms, 100ms},
                                         LaterCopy{1300ms, 1s}, LaterCopy{2s, 1s}, LaterCopy{2s, 500ms},
                                         LaterCopy{2s, 0ms}, LaterCopy{3500ms, -200ms}, LaterCopy{3500ms, 1s},
                                         LaterCopy{3500ms, 3s}, LaterCopy{3500ms, 3400ms}));

TEST_P(LaterCopyHandoverTest, ContinuesAfterAStoppedPublisher) {
  expect_seamless_handover([this] { finish_publisher(main_); });
  EXPECT_FALSE(is_tail_unknown());
}

TEST_P(LaterCopyHandoverTest, ContinuesAfterAKilledPublisher) {
  expect_seamless_handover([this] { kill_publisher(main_); });
}

// The parameter is the number of payloads that both publishers get. They follow the last listed anchor.
class ShortOverlapTest : public HandoverTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(PayloadCounts, ShortOverlapTest, testing::Range(1, 5));

TEST_P(ShortOverlapTest, ALaterCopyRepeatsNoPayload) {
  spare_.encoder.latency_packets = 1s / kPacketInterval;
  encode_for(4s);
  finish_publisher(main_);
  encode_for(1s - GetParam() * kPacketInterval);
  start_publisher(spare_);
  encode_for(2s);
  expect_whole_stream(1020ms);
}

TEST_P(ShortOverlapTest, ALaterCopyRepeatsNoPayloadOfAKilledPublisher) {
  spare_.encoder.latency_packets = 1s / kPacketInterval;
  encode_for(4s);
  network_.run_for(50ms);  // It sends its last packets.
  kill_publisher(main_);
  encode_for(1s - GetParam() * kPacketInterval);
  start_publisher(spare_);
  encode_for(2s);
  expect_whole_stream(1070ms);
}

// The successor's copy is 600 ms later, and both publishers get 10 payloads.
class RepeatedOverlapTest : public HandoverTest {
 protected:
  void start_handover() {
    spare_.encoder.latency_packets = kCopyLag / kPacketInterval;
    encode_for(4s);
    finish_publisher(main_);
    encode_for(kCopyLag - kOverlapCount * kPacketInterval);
    start_publisher(spare_);
  }
  void cut_off_successor_for(Duration duration) {
    cut_off(kStandby);
    encode_for(duration);
    cut_links_.clear();
  }
  void expect_exact_join() {
    expect_whole_stream(kCopyLag + 20ms);
    EXPECT_EQ(get_join(), EpochJoin::kExact);
  }

 private:
  static constexpr Duration kCopyLag = 600ms;
  static constexpr int kOverlapCount = 10;
};

TEST_F(RepeatedOverlapTest, AnOverlapAirsOnceIfLongPaddingFollowsItsOnlyAnchor) {
  main_.encoder.get_payload =
      spare_.encoder.get_payload = [](uint64_t number) { return number % 100 == 90 ? number : kNullPayload; };
  start_handover();
  encode_for(2s);
  expect_exact_join();
}

TEST_F(RepeatedOverlapTest, AnOverlapThatBeginsWithPaddingAirsOnce) {
  main_.encoder.get_payload =
      spare_.encoder.get_payload = [](uint64_t number) { return number % 10 == 5 ? number : kNullPayload; };
  start_handover();
  encode_for(2s);
  expect_exact_join();
}

// The packets of the overlap have expired at the ingests when the first probe arrives.
TEST_F(RepeatedOverlapTest, AnOverlapAirsOnceAfterALateAcceptance) {
  start_handover();
  cut_off_successor_for(2s);
  encode_for(2s);
  expect_exact_join();
}

// Equal padding proves nothing, so it airs again.
TEST_F(RepeatedOverlapTest, AnOverlapOfOnlyPaddingCostsNoPayload) {
  main_.encoder.get_payload = spare_.encoder.get_payload = [](uint64_t number) {
    return number >= 780 && number < 820 ? kNullPayload : number;
  };
  start_handover();
  encode_for(2s);
  network_.run_for(kDelay + 1s);
  EXPECT_EQ(std::ranges::count_if(releases_, [](const Release& release) { return release.payload != kNullPayload; }),
            1190 - 40);
  EXPECT_EQ(get_join(), EpochJoin::kEstimated);
}

// Without an answer, the input has to air unchecked or miss its slots.
class UnansweredProbesTest : public HandoverTest {
 protected:
  void cut_off_later_successor(Duration duration) {
    spare_.encoder.latency_packets = 3s / kPacketInterval;
    spare_.encoder.get_payload = [](uint64_t number) { return number >= 400 ? std::optional(number) : std::nullopt; };
    encode_for(4500ms);
    finish_publisher(main_);
    start_publisher(spare_);
    encode_for(495ms);
    cut_off(kStandby);
    encode_for(duration);
    cut_links_.clear();
    encode_for(3s);
    network_.run_for(kDelay + 1s);
  }
};

TEST_F(UnansweredProbesTest, TheSuccessorWaitsForTheAnswer) {
  cut_off_later_successor(1200ms);
  EXPECT_EQ(releases_.at(find_takeover()).payload, 900);
  EXPECT_EQ(gap_count_, 0);
  EXPECT_EQ(get_join(), EpochJoin::kExact);
}

TEST_F(UnansweredProbesTest, AfterOneDelayTheJoinIsEstimated) {
  cut_off_later_successor(3s);
  EXPECT_EQ(get_join(), EpochJoin::kEstimated);
  // An open bug: the input has to be saved, and no later answer moves the start of its epoch.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(are_payloads_ascending()), "are_payloads_ascending");
}

// An open bug: the successor gets exactly what it would get of a copy that is 2 s later.
TEST_F(HandoverTest, AnInputThatIsRewoundAirsItsRepeatedPart) {
  encode_for(5s);
  finish_publisher(main_);
  spare_.encoder.get_payload = [](uint64_t number) { return number - 400; };
  start_publisher(spare_);
  encode_for(6s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(releases_.at(find_takeover()).payload, 600), "600");
}

TEST_F(HandoverTest, ARestartAfterAStopStartsANewStreamWithAKnownTail) {
  encode_for(2s);
  finish_publisher(main_);
  encode_for(1s);
  start_publisher(spare_);
  encode_for(4s);
  EXPECT_EQ(get_join(), EpochJoin::kNewStream);
  EXPECT_FALSE(is_tail_unknown());
}

// Only kIngest1 holds the predecessor's packets.
TEST_F(RepeatedOverlapTest, AnOverlapAirsOnceIfThePredecessorsIngestFails) {
  start_handover();
  cut_links_ = {{kMain, kIngest1}, {kStandby, kIngest1}, {kGateway, kIngest1}};
  encode_for(2s);
  expect_exact_join();
}

// The successor is accepted before its first probe.
TEST_F(RepeatedOverlapTest, AnOverlapAirsOnceAfterALateProbeResult) {
  start_handover();
  encode_for(15ms);
  cut_off_successor_for(300ms);
  encode_for(2s);
  expect_whole_stream(620ms);
}

// The ingests answer the flights that have waited in their sockets with busy cookies.
TEST_F(RepeatedOverlapTest, AnOverlapAirsOnceAfterAStallOfTheIngests) {
  start_handover();
  cut_off_successor_for(1s);
  for (const HostId ingest : {kIngest0, kIngest1}) set_input_wait(ingest, 1s);
  encode_for(300ms);
  for (const HostId ingest : {kIngest0, kIngest1}) set_input_wait(ingest, 0s);
  encode_for(2s);
  expect_whole_stream(620ms);
}

// The parameters are the slow ingest and its one-way delay. Only one ingest holds the predecessor's packets.
class SlowIngestOverlapTest : public RepeatedOverlapTest,
                              public testing::WithParamInterface<std::tuple<HostId, Duration>> {
 protected:
  SlowIngestOverlapTest() {
    network_.filter = [filter = network_.filter](SentDatagram& datagram) {
      const bool is_delivered = filter(datagram);
      if (std::set{datagram.source, datagram.destination} ==
          std::set{make_test_address(kStandby), make_test_address(std::get<0>(GetParam()))})
        datagram.delay = std::get<1>(GetParam());
      return is_delivered;
    };
    start_handover();
  }
};
INSTANTIATE_TEST_SUITE_P(Ingests, SlowIngestOverlapTest,
                         testing::Combine(testing::Values(kIngest0, kIngest1), testing::Values(15ms, 70ms)));

TEST_P(SlowIngestOverlapTest, AnOverlapAirsOnce) {
  encode_for(2s);
  expect_whole_stream(620ms);
}

class LateIngestsOverlapTest : public SlowIngestOverlapTest {};
INSTANTIATE_TEST_SUITE_P(Ingests, LateIngestsOverlapTest,
                         testing::Combine(testing::Values(kIngest0, kIngest1), testing::Values(15ms)));

TEST_P(LateIngestsOverlapTest, AnOverlapAirsOnceAfterTheNumberingTimeout) {
  cut_off_successor_for(600ms);
  encode_for(2s);
  expect_whole_stream(620ms);
}

// The successor is queued until the predecessor's timeout, and so chooses its numbering before its acceptance.
TEST_F(HandoverTest, ALaterCopyThatBeginsAfterAQueuedSuccessorsAcceptanceRepeatsNoPayload) {
  spare_.encoder.latency_packets = 1s / kPacketInterval;
  spare_.encoder.get_payload = [](uint64_t number) { return number >= 780 ? std::optional(number) : std::nullopt; };
  encode_for(4s);
  kill_publisher(main_);
  encode_for(400ms);
  start_publisher(spare_);
  encode_for(3s);
  expect_whole_stream(1020ms);
}

// The parameters are the ingest that fails with the predecessor, and the delay.
class UnansweredProbeTest : public testing::WithParamInterface<std::tuple<HostId, Duration>>, public HandoverTest {
 protected:
  UnansweredProbeTest() : HandoverTest(std::get<1>(GetParam())) {}
};
INSTANTIATE_TEST_SUITE_P(Ingests, UnansweredProbeTest,
                         testing::Combine(testing::Values(kIngest0, kIngest1), testing::Values(600ms, 1s, kDelay)));

TEST_P(UnansweredProbeTest, TheProbeTimeoutCostsNoPacket) {
  const HostId failed_ingest = std::get<0>(GetParam());
  encode_for(4s);
  finish_publisher(main_);
  encode_for(100ms);
  cut_links_ = {{kMain, failed_ingest}, {kStandby, failed_ingest}, {kGateway, failed_ingest}};
  start_publisher(spare_);
  encode_for(2s);
  network_.run_for(kDelay + 1s);
  EXPECT_EQ(releases_.size(), 800 + 400);
}

TEST_F(HandoverTest, ASuccessorDoesNotWaitForTheProbeResultOfAFailedIdleIngest) {
  cut_links_ = {{kMain, kIngest0}, {kStandby, kIngest0}, {kGateway, kIngest0}};
  encode_for(4s);
  finish_publisher(main_);
  start_publisher(spare_);
  encode_for(300ms);
  EXPECT_EQ(spare_.saved_payloads.size(), 300ms / kPacketInterval);
}

TEST_F(HandoverTest, AFileThatIsPublishedTwiceIsNoLaterCopy) {
  encode_for(1s);
  finish_publisher(main_);
  spare_.encoder.latency_packets = 300;
  encode_for(400ms);
  start_publisher(spare_);
  encode_for(2100ms);
  network_.run_for(kDelay + 1s);
  EXPECT_EQ(releases_.size(), 200 + 400);
}

TEST_F(HandoverTest, TheNextPassOfALoopIsNoLaterCopy) {
  main_.encoder.get_payload = spare_.encoder.get_payload = [](uint64_t number) { return number % 350; };
  encode_for(4s);
  finish_publisher(main_);
  start_publisher(spare_);
  encode_for(4s);
  expect_whole_stream();
}

// The ingests hold less than one period at the acceptance.
TEST_F(HandoverTest, TheNextPassOfALoopAfterAPauseIsNoLaterCopy) {
  main_.encoder.get_payload = spare_.encoder.get_payload = [](uint64_t number) { return number % 400; };
  encode_for(4s);
  finish_publisher(main_);
  encode_for(900ms);
  start_publisher(spare_);
  encode_for(4s);
  network_.run_for(kDelay + 1s);
  EXPECT_EQ(releases_.size(), 800 + 800);
}

// The parameters are the packets of a pass, and the time without a publisher.
class ShortLoopHandoverTest : public HandoverTest, public testing::WithParamInterface<std::tuple<uint64_t, Duration>> {
 protected:
  void expect_all_input(const std::function<void()>& end_main) {
    main_.encoder.get_payload =
        spare_.encoder.get_payload = [](uint64_t number) { return number % std::get<0>(GetParam()); };
    encode_for(4s);
    end_main();
    encode_for(std::get<1>(GetParam()));
    start_publisher(spare_);
    encode_for(2s);
    network_.run_for(kDelay + 1s);
    EXPECT_EQ(releases_.size() - find_takeover(), 400);
  }
};
INSTANTIATE_TEST_SUITE_P(Inputs, ShortLoopHandoverTest,
                         testing::Combine(testing::Values(43, 103, 131), testing::Values(0ms, 50ms, 200ms)));

TEST_P(ShortLoopHandoverTest, AirsAllInputAfterAStoppedPublisher) {
  expect_all_input([this] { finish_publisher(main_); });
}

TEST_P(ShortLoopHandoverTest, AirsAllInputAfterAKilledPublisher) {
  expect_all_input([this] { kill_publisher(main_); });
}

// A pass takes 330 ms, and the successor's input begins 50 ms before the predecessor's ends.
class OverlappingLoopTest : public HandoverTest {
 protected:
  void run_handover() {
    main_.encoder.get_payload = spare_.encoder.get_payload = [](uint64_t number) { return number % 66; };
    encode_for(3950ms);
    start_publisher(spare_);
    encode_for(50ms);
    finish_publisher(main_);
    encode_for(2s);
    network_.run_for(kDelay + 1s);
  }
};

TEST_F(OverlappingLoopTest, ACopyThatIsLaterByOverHalfOfAPeriodRepeatsNoPayload) {
  spare_.encoder.latency_packets = 40;
  run_handover();
  expect_whole_stream(220ms);
}

// This input equals a copy that is later by 4 packets, so a pass airs twice.
TEST_F(OverlappingLoopTest, ACopyThatIsLaterByOverAPeriodJoinsAsEstimated) {
  spare_.encoder.latency_packets = 70;
  run_handover();
  EXPECT_EQ(releases_.size(), 1200 - 4);
  EXPECT_EQ(get_join(), EpochJoin::kEstimated);
}

TEST_F(HandoverTest, RecurringPaddingIsNoLaterCopy) {
  // Every tenth payload is padding, as is the predecessor's last one. The successor's first ones recur after 1.6 s.
  main_.encoder.get_payload = spare_.encoder.get_payload = [](uint64_t number) -> uint64_t {
    if (number % 10 == 9) return 9;
    return number >= 1030 && number < 1035 ? number - 320 : number;
  };
  encode_for(4s);
  finish_publisher(main_);
  encode_for(1150ms);
  start_publisher(spare_);
  encode_for(2s);
  network_.run_for(kDelay + 1s);
  EXPECT_EQ(releases_.size(), 800 + 400);
}

TEST_F(HandoverTest, AnotherStreamWithAFewEqualPayloadsIsNoLaterCopy) {
  constexpr uint64_t kOtherBase = 1'000'000;
  spare_.encoder.get_payload = [](uint64_t number) { return number < 890 ? number - 380 : kOtherBase + number; };
  encode_for(4s);
  finish_publisher(main_);
  encode_for(400ms);
  start_publisher(spare_);
  encode_for(4s);
  network_.run_for(kDelay + 1s);
  EXPECT_EQ(releases_.size(), 800 + 800);
}

// The subscriber has released the successor's packets before anyone can tell it how many the predecessor had.
TEST_F(HandoverTest, ReportsAnUnknownTailIfThePredecessorReturnsAfterTheFirstSlotOfItsSuccessor) {
  encode_for(2s);
  cut_off(kMain);
  encode_for(1s);
  start_publisher(spare_);
  encode_for(4s);
  cut_links_.clear();
  encode_for(1s);
  network_.run_for(kDelay + 1s);
  EXPECT_TRUE(are_payloads_ascending());
  EXPECT_TRUE(is_tail_unknown());
  EXPECT_TRUE(main_.saved_payloads.contains(599));
}

// Its last heartbeat before the outage is later than all packets that it repairs.
TEST_F(HandoverTest, AReplacedPublisherRepairsThePacketsThatItHeldAtItsOutage) {
  main_.encoder.hold_packets = 40;
  spare_.encoder.latency_packets = 30;
  encode_for(2195ms);
  cut_off(kMain);
  start_publisher(spare_);
  encode_for(1200ms);
  cut_links_.clear();
  encode_for(4s);
  expect_whole_stream(170ms);
}

class ShortDelayHandoverTest : public HandoverTest, public testing::WithParamInterface<Duration> {
 protected:
  ShortDelayHandoverTest() : HandoverTest(600ms) {}
};
INSTANTIATE_TEST_SUITE_P(Pauses, ShortDelayHandoverTest, testing::Values(0ms, 20ms, 45ms));

// The successor replaces its epoch twice: for its numbering, and for the overlap.
TEST_P(ShortDelayHandoverTest, ASuccessorThatIsAcceptedAtOnceMissesNoSlot) {
  spare_.encoder.latency_packets = 10;
  encode_for(2s);
  finish_publisher(main_);
  encode_for(GetParam());
  start_publisher(spare_);
  encode_for(3s);
  expect_whole_stream(70ms);
}

class OutageTest : public HandoverTest {
 protected:
  OutageTest() : HandoverTest(8s) {
    encode_for(2s);
    cut_off(kMain);
    encode_for(500ms);
  }
  // A subscriber that joins later then writes the same numbers as one that has renumbered an epoch.
  void expect_one_rtp_sequence_per_payload() const {
    const auto get_offset = [](const Release& release) {
      return static_cast<uint16_t>(get_rtp_sequence(release.header.epoch, release.header.sequence) - release.payload);
    };
    EXPECT_EQ(get_offset(releases_.back()), get_offset(releases_.front()));
  }
  void restore_main() {
    cut_links_.clear();
    encode_for(4s);
  }
};

TEST_F(OutageTest, AFinishedPublisherThatReconnectsBesideItsSuccessorRepairsItsLastPackets) {
  finish_publisher(main_);
  start_publisher(spare_);
  encode_for(450ms);
  restore_main();
  expect_whole_stream();
  expect_one_rtp_sequence_per_payload();
}

TEST_F(OutageTest, AFinishedPublisherRepairsOnlyWhatPrecedesItsSuccessor) {
  start_publisher(spare_);
  encode_for(1s);
  finish_publisher(main_);
  restore_main();
  expect_whole_stream();
}

TEST_F(OutageTest, AReplacedPublisherRepairsWhatPrecedesItsSuccessorBeforeItIsRefused) {
  start_publisher(spare_);
  encode_for(1s);
  restore_main();
  EXPECT_EQ(main_.verdict.reason, "feed_in_use");
  expect_whole_stream();
  expect_one_rtp_sequence_per_payload();
}

TEST_F(OutageTest, AReplacedPublisherEndsBeforeTheFirstPayloadOfALaterCopy) {
  spare_.encoder.latency_packets = 300;
  start_publisher(spare_);
  encode_for(2s);
  restore_main();
  expect_whole_stream(1520ms);
}

TEST_F(OutageTest, APublisherThatReturnsAfterItsSuccessorHasFinishedDoesNotHideIt) {
  start_publisher(spare_);
  encode_for(3s);
  const Encoder encoder = spare_.encoder;
  finish_publisher(spare_);
  encode_for(300ms);
  restore_main();
  spare_.encoder = encoder;
  expect_whole_stream();
}

TEST_F(OutageTest, APublisherThatReturnsAfterItsSuccessorWasKilledDoesNotHideIt) {
  start_publisher(spare_);
  encode_for(3s);
  kill_publisher(spare_);
  encode_for(1s);
  restore_main();
  expect_whole_stream();
}

}  // namespace
}  // namespace feedrelay
