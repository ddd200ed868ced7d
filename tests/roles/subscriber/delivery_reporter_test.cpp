#include "roles/subscriber/delivery_reporter.h"

#include <gmock/gmock.h>

#include "roles/relay/report_forwarder.h"
#include "roles/subscriber/output_loss_counter.h"
#include "tests/support/test_feed.h"
#include "transport/connection/connection.h"

namespace feedrelay {
namespace {

using enum DeliveryState;
using testing::ElementsAre;
constexpr EpochId kEpoch{7};
constexpr uint64_t kSubscriptionId = UINT64_MAX;

class DeliveryReporterTest : public testing::Test, public OutputListener, public FeedSource {
 protected:
  void on_release(Instant, Instant, std::span<const Packet* const>, const MediaKey&) override {}
  void on_gap(Instant, EpochId, SequenceRange) override {}
  void on_epoch_changed(Instant, EpochId) override {}
  void on_signal_changed(Instant, bool) override {}
  OutputLosses get_output_losses() const override { return losses_; }
  const std::string& get_peer_name() const override { return edge_; }
  SourceState get_state(Instant, const Feed&) const override { return link_; }
  void set_pull(Instant, Feed&, const Pull&) override {}
  void renew_pulls() override {}

  // Releases a packet every 100 ms if `is_releasing`.
  void run_for(Duration duration, bool is_releasing = true) {
    for (const Instant end = now_ + duration; now_ < end; now_ += 100ms) {
      const PacketRef packet = make_test_packet(kEpoch, 0, 0s);
      const Packet* pointer = &*packet;
      if (is_releasing) reporter_.on_release(now_, now_, {&pointer, 1}, {});
      released_bytes_ += is_releasing ? packet->get_payload_size() : 0;
      reporter_.note_link(now_, *this, true);
      if (const auto message = reporter_.poll(now_)) receive_report(*message);
    }
  }
  void receive_report(const Buffer& message) {
    last_report_ = decode_message<DeliveryReport>(message).value();
    for (const DeliverySpan& span : last_report_.spans) spans_[span.index] = span;
    EXPECT_TRUE(forwarder_.add_report(now_, PeerId{UINT64_MAX}, message));
  }
  std::vector<DeliveryState> list_states() const {
    std::vector<DeliveryState> states;
    states.reserve(spans_.size());
    for (const auto& [index, span] : spans_) states.push_back(span.state);
    return states;
  }
  void SetUp() override {
    forwarder_.add_client(PeerId{UINT64_MAX}, {.name = std::string(kMaxNameBytes, 'c'),
                                               .serial = "7fffffffffffffff",
                                               .expiry = WallTime::max(),
                                               .issue_time = WallTime::max()});
    run_for(1s, false);
    run_for(5s);
  }

  Instant now_{1h};
  std::string edge_ = std::string(kMaxNameBytes, 'e');
  SourceState link_;
  OutputLosses losses_;
  Feed feed_{std::string(kMaxNameBytes, 'f'), {2500ms, DataRate::from_mbps(1)}};
  DeliveryReporter reporter_{feed_, kSubscriptionId, *this};
  ReportForwarder forwarder_{[](Bytes batch) { EXPECT_LE(batch.size(), kMaxMessageBytes); }};
  DeliveryReport last_report_;
  std::map<uint32_t, DeliverySpan> spans_;
  uint64_t released_bytes_ = 0;
};

TEST_F(DeliveryReporterTest, BlamesTheNetworkWhileTheLinkWorksOrWasInterruptedOnlyBriefly) {
  link_.is_down = true;
  run_for(400ms);
  link_.is_down = false;
  run_for(1s);
  reporter_.on_gap(now_, kEpoch, {10, 13});
  run_for(3s);
  EXPECT_THAT(list_states(), ElementsAre(kStarting, kDelivering, kNetwork, kDelivering));
  EXPECT_EQ(spans_[2].gap_packets, 3);
  EXPECT_EQ(spans_[2].end - spans_[2].start, 100ms);
}

TEST_F(DeliveryReporterTest, BlamesTheLastMileEvenIfItHasRecoveredBeforeTheSlot) {
  link_.is_down = true;
  run_for(2s);
  link_.is_down = false;
  run_for(500ms);
  reporter_.on_gap(now_, kEpoch, {10, 13});
  run_for(3s);
  EXPECT_THAT(list_states(), ElementsAre(kStarting, kDelivering, kLastMile, kDelivering));
}

TEST_F(DeliveryReporterTest, AWaitFollowsAChangeOfEdgeSoThatALaterFaultNamesTheCurrentOne) {
  reporter_.on_signal_changed(now_, false);
  run_for(5s, false);
  edge_ = "second";
  run_for(15s, false);
  link_.is_down = true;
  run_for(3s, false);
  EXPECT_THAT(list_states(), ElementsAre(kStarting, kDelivering, kNetwork, kNetwork, kLastMile));
  EXPECT_EQ(spans_[4].edge, "second");
}

TEST_F(DeliveryReporterTest, TheWaitForTheRefusalAfterARejectionIsNoGap) {
  reporter_.note_rejection(now_);
  run_for(2s);
  reporter_.on_signal_changed(now_, false);
  run_for(4s, false);
  reporter_.discard_spans_after_rejection();
  spans_.clear();
  receive_report(reporter_.finish().value());
  EXPECT_THAT(list_states(), ElementsAre(kStarting, kDelivering));
  EXPECT_EQ(spans_[1].released_bytes, released_bytes_);
  EXPECT_EQ(spans_[1].end, 7900ms);
  EXPECT_EQ(last_report_.age, 11'900ms);
}

TEST_F(DeliveryReporterTest, ARefusalWithdrawsNoSpanThatAnotherEdgeHasReceived) {
  reporter_.note_rejection(now_);
  edge_ = "standby";
  run_for(500ms);
  reporter_.note_report_sent(now_);
  reporter_.discard_spans_after_rejection();
  receive_report(reporter_.finish().value());
  ASSERT_THAT(list_states(), ElementsAre(kStarting, kDelivering, kDelivering));
  EXPECT_EQ(last_report_.spans.back().index, 2);
  EXPECT_EQ(spans_[1].released_bytes + spans_[2].released_bytes, released_bytes_);
}

TEST_F(DeliveryReporterTest, ARejectionThatAnotherEdgeContradictsHidesNoLaterGap) {
  const Offer offer;
  link_.offer = &offer;
  reporter_.note_rejection(now_);
  run_for(3s);
  reporter_.on_gap(now_, kEpoch, {10, 13});
  run_for(3s);
  reporter_.discard_spans_after_rejection();
  spans_.clear();
  receive_report(reporter_.finish().value());
  EXPECT_THAT(list_states(), ElementsAre(kStarting, kDelivering, kNetwork, kDelivering));
}

TEST_F(DeliveryReporterTest, DoesNotBlameTheLastMileForAnOverloadedEdge) {
  link_ = {.condition = LinkCondition::kOverloaded, .is_failing = true};
  run_for(3s);
  reporter_.on_gap(now_, kEpoch, {10, 13});
  run_for(1s, false);
  EXPECT_THAT(list_states(), ElementsAre(kStarting, kDelivering, kNetwork));
}

TEST_F(DeliveryReporterTest, CountsALatePacketOnceAndBlamesTheHost) {
  reporter_.on_late_packet(30ms);
  reporter_.on_gap(now_, kEpoch, {10, 11});
  losses_ = {.late_packets = 1};
  run_for(3s);
  losses_.blocked_packets = 4;
  run_for(3s);
  EXPECT_THAT(list_states(), ElementsAre(kStarting, kDelivering, kHost, kDelivering, kOutput, kDelivering));
  EXPECT_EQ(spans_[2].gap_packets, 1);
  EXPECT_EQ(spans_[4].gap_packets, 4);
}

TEST_F(DeliveryReporterTest, CountsAPacketThatTheOutputDropsAsAGapOnly) {
  const uint64_t packet_bytes = released_bytes_ / 50;
  // Three packets are queued during reports, and are dropped only afterwards.
  for (int index = 0; index < 3; ++index) {
    ++losses_.unwritten_packets;
    losses_.unwritten_bytes += packet_bytes;
    run_for(100ms);
  }
  run_for(1s, false);
  losses_.blocked_packets = 3;
  receive_report(reporter_.finish().value());
  EXPECT_THAT(list_states(), ElementsAre(kStarting, kDelivering, kOutput));
  EXPECT_EQ(spans_[1].released_packets + spans_[2].released_packets, 50);
  EXPECT_EQ(spans_[1].released_bytes + spans_[2].released_bytes, 50 * packet_bytes);
  EXPECT_EQ(spans_[2].gap_packets, 3);
}

TEST_F(DeliveryReporterTest, ASuspensionForALackOfRightsIsNoGap) {
  for (const char* reason : {"subscription_limit", "forbidden"}) {
    reporter_.on_suspended(now_, reason);
    run_for(10s, false);
    reporter_.on_gap(now_, kEpoch, {10, 110});
    reporter_.on_resumed(now_);
    run_for(2s);
  }
  EXPECT_THAT(list_states(), ElementsAre(kStarting, kDelivering, kStarting, kDelivering, kStarting, kDelivering));
  EXPECT_EQ(spans_[2].reason, "subscription_limit");
  EXPECT_EQ(spans_[2].gap_packets + spans_[4].gap_packets, 0);
}

TEST_F(DeliveryReporterTest, AStoredReportIsNotSentAfterItsTotalsAreFinal) {
  const WallTime end_time{1000h};
  ReportResender resender;
  resender.add_report(reporter_.create_unsent_report(now_, end_time).value());
  EXPECT_EQ(resender.poll(now_ + 1s, end_time + 23h + 50min).size(), 1);
  EXPECT_TRUE(resender.poll(now_ + 2s, end_time + 24h - 1min).empty());
  EXPECT_TRUE(resender.get_reports().empty());
}

TEST_F(DeliveryReporterTest, AFreezeDuringAnOutageIsTheHostsFromItsStart) {
  reporter_.on_signal_changed(now_, false);
  run_for(2s, false);
  now_ += 10s;
  reporter_.note_lateness(now_, 10s);
  run_for(1s, false);
  ASSERT_EQ(spans_.at(3).state, kHost);
  EXPECT_GE(spans_.at(3).end - spans_.at(3).start, 10s);
}

TEST_F(DeliveryReporterTest, TheAccountExpiresBeforeADayWithoutAnAcknowledgement) {
  EXPECT_TRUE(reporter_.is_account_expiring(now_ + kMaxUnsentSpanAge - kMaxSpanDuration));
  now_ += 20h;
  run_for(1s);
  reporter_.receive_message(encode_message(DeliveryAcknowledgement{{}, kSubscriptionId, 1}));
  EXPECT_FALSE(reporter_.is_account_expiring(now_ + 23h));
}

TEST_F(DeliveryReporterTest, ThePausesOfASparseFeedAreNoGaps) {
  run_for(500ms, false);
  merge_test_heartbeat(feed_, kEpoch, now_.time_since_epoch(), 0);
  reporter_.on_source_changed(now_, true);
  run_for(200ms, false);
  reporter_.on_source_changed(now_, false);
  run_for(2s);
  EXPECT_THAT(list_states(), ElementsAre(kStarting, kDelivering));
}

TEST_F(DeliveryReporterTest, ThePauseOfADenseFeedIsAGapFromItsLastRelease) {
  const PacketRef packet = make_test_packet(kEpoch, 0, 0s);
  const std::vector<const Packet*> frame(40, &*packet);
  reporter_.on_release(now_, now_, frame, {});
  run_for(500ms, false);
  merge_test_heartbeat(feed_, kEpoch, now_.time_since_epoch(), 0);
  reporter_.on_source_changed(now_, true);
  run_for(200ms, false);
  reporter_.on_source_changed(now_, false);
  run_for(2s);
  EXPECT_THAT(list_states(), ElementsAre(kStarting, kDelivering, kVenue, kDelivering));
  EXPECT_EQ(spans_[2].end - spans_[2].start, 700ms);
}

TEST_F(DeliveryReporterTest, TheWaitForAnExactJoinIsTheVenuesUnlessPacketsWereMissed) {
  for (const uint64_t missed_count : {0, 5}) {
    reporter_.on_signal_changed(now_, false);
    run_for(3s, false);
    if (missed_count > 0) reporter_.on_gap(now_, kEpoch, {10, 10 + missed_count});
    reporter_.on_epoch_join({EpochJoin::kExact, false});
    reporter_.on_epoch_changed(now_, EpochId{8 + missed_count});
    reporter_.on_signal_changed(now_, true);
    run_for(2s);
  }
  EXPECT_THAT(list_states(), ElementsAre(kStarting, kDelivering, kVenue, kDelivering, kNetwork, kDelivering));
}

TEST_F(DeliveryReporterTest, TheWaitForAnExactSuccessorThatStartsSilentIsTheVenues) {
  reporter_.on_signal_changed(now_, false);
  run_for(3s, false);
  reporter_.on_epoch_join({EpochJoin::kExact, false});
  reporter_.on_epoch_changed(now_, EpochId{8});
  reporter_.on_signal_changed(now_, true);
  reporter_.on_source_changed(now_, true);
  run_for(1s, false);
  EXPECT_EQ(spans_.at(2).state, kVenue);
}

TEST_F(DeliveryReporterTest, ABlackoutThatHidesTheStartOfAnExactSuccessorIsTheNetworks) {
  reporter_.on_signal_changed(now_, false);
  run_for(6s, false);
  reporter_.on_epoch_join({EpochJoin::kExact, false});
  reporter_.on_epoch_changed(now_, EpochId{8});
  run_for(1s, false);
  reporter_.on_gap(now_, EpochId{8}, {0, 500});
  reporter_.on_signal_changed(now_, true);
  run_for(2s);
  EXPECT_THAT(list_states(), ElementsAre(kStarting, kDelivering, kNetwork, kDelivering));
  EXPECT_EQ(spans_[2].gap_packets, 500);
}

TEST_F(DeliveryReporterTest, TheWaitForAKeyframeIncludesTheFirstPacketAfterAPause) {
  DeliveryReporter joiner(feed_, 1, *this);
  const Instant acceptance_time = now_;
  feed_.demand.first_slot = now_;
  for (; now_ < acceptance_time + 3s; now_ += 100ms) {
    joiner.note_link(now_, *this, true);
    joiner.poll(now_);
  }
  const Duration timestamp = now_.time_since_epoch();
  merge_test_heartbeat(feed_, kEpoch, timestamp + 2500ms, 200);
  for (Sequence sequence = 100; sequence < 200; ++sequence) {
    const Duration packet_timestamp = timestamp + (sequence - 100) * 20ms;
    feed_.insert(Instant{packet_timestamp}, *make_test_packet(kEpoch, sequence, packet_timestamp));
  }
  now_ += 2400ms;
  joiner.note_link(now_, *this, true);
  joiner.poll(now_);
  now_ += 250ms;
  joiner.note_link(now_, *this, true);
  joiner.poll(now_);
  const std::vector<DeliverySpan> spans = decode_message<DeliveryReport>(joiner.finish().value()).value().spans;
  ASSERT_EQ(spans.size(), 3);
  EXPECT_EQ(spans[2].state, kKeyframeWait);
  EXPECT_LE(spans[1].end_anchor.value().timestamp, WallTime{timestamp});
}

TEST_F(DeliveryReporterTest, ALostSignalJustAfterAnotherGapBeginsAtTheLastRelease) {
  reporter_.on_late_packet(30ms);
  reporter_.on_gap(now_, kEpoch, {10, 11});
  run_for(500ms);
  reporter_.on_signal_changed(now_, false);
  run_for(1s, false);
  EXPECT_THAT(list_states(), ElementsAre(kStarting, kDelivering, kHost, kNetwork));
  EXPECT_EQ(spans_[3].start, 6400ms);
}

TEST_F(DeliveryReporterTest, RecordsTheReasonOfEachSuspension) {
  for (const char* reason : {"uplink_saturated", "cpu_saturated", "receiver_saturated"}) {
    reporter_.on_suspended(now_, reason);
    run_for(2s, false);
    EXPECT_EQ(last_report_.spans.back().reason, reason);
  }
  EXPECT_THAT(list_states(), ElementsAre(kStarting, kDelivering, kNetwork, kNetwork, kLastMile));
}

TEST_F(DeliveryReporterTest, ASuspensionForLackOfCpuTimeIsTheHostsForAsLongAsItLasts) {
  reporter_.on_suspended(now_, "receiver_saturated");
  for (int second = 0; second < 10; ++second) {
    reporter_.note_host_shortage(now_);
    run_for(1s, false);
  }
  EXPECT_THAT(list_states(), ElementsAre(kStarting, kDelivering, kHost));
}

TEST_F(DeliveryReporterTest, SummarizesItsGapsWhileManySpansAreUnacknowledged) {
  constexpr uint64_t kGapCount = 300;
  for (uint64_t count = 0; count < kGapCount; ++count) {
    reporter_.on_gap(now_, kEpoch, {0, 1});
    run_for(2s);
  }
  const std::vector<DeliverySpan> spans = reporter_.create_unsent_report(now_, {}).value().report.spans;
  EXPECT_LT(spans.size(), 64 + 2 * 10 + 2);
  DeliverySpan total;
  for (const DeliverySpan& span : spans) {
    total.gap_packets += span.gap_packets;
    total.released_bytes += span.released_bytes;
  }
  EXPECT_EQ(total.gap_packets, kGapCount);
  EXPECT_EQ(total.released_bytes, released_bytes_);
}

TEST_F(DeliveryReporterTest, BlamesTheVenueForALostSignalThatLeftNoGap) {
  reporter_.on_signal_changed(now_, false);
  run_for(2s, false);
  reporter_.on_signal_changed(now_, true);
  run_for(3s);
  EXPECT_THAT(list_states(), ElementsAre(kStarting, kDelivering, kVenue, kDelivering));
}

TEST_F(DeliveryReporterTest, DoesNotBlameTheVenueForALostSignalBetweenEpochs) {
  reporter_.on_signal_changed(now_, false);
  run_for(2s, false);
  reporter_.on_epoch_changed(now_, EpochId{8});
  reporter_.on_signal_changed(now_, true);
  run_for(3s);
  EXPECT_THAT(list_states(), ElementsAre(kStarting, kDelivering, kBetweenEpochs, kDelivering));
}

TEST_F(DeliveryReporterTest, JoinsFrequentGapsAndCountsEveryByte) {
  for (int count = 0; count < 20; ++count) {
    reporter_.on_gap(now_, kEpoch, {0, 1});
    run_for(300ms);
  }
  receive_report(reporter_.finish().value());
  EXPECT_TRUE(last_report_.is_final);
  EXPECT_THAT(list_states(), ElementsAre(kStarting, kDelivering, kNetwork, kDelivering));
  EXPECT_EQ(spans_[2].gap_packets, 20);
  EXPECT_EQ(spans_[1].released_bytes + spans_[2].released_bytes + spans_[3].released_bytes, released_bytes_);
}

TEST_F(DeliveryReporterTest, RepeatsSpansUntilTheyAreAcknowledged) {
  for (int count = 0; count < 10; ++count) {
    reporter_.on_gap(now_, kEpoch, {0, UINT64_MAX});
    run_for(2s);
  }
  EXPECT_FALSE(reporter_.receive_message(encode_message(DeliveryAcknowledgement{{}, 1, 99})));
  while (last_report_.spans.size() > 1) {
    const uint32_t end_index = last_report_.spans[last_report_.spans.size() - 2].index + 1;
    ASSERT_TRUE(reporter_.receive_message(encode_message(DeliveryAcknowledgement{{}, kSubscriptionId, end_index})));
    run_for(kDeliveryReportInterval);
  }
  ASSERT_EQ(spans_.size(), 22);
  for (uint32_t index = 1; index < spans_.size(); ++index) EXPECT_EQ(spans_[index].start, spans_[index - 1].end);
}

TEST_F(DeliveryReporterTest, SendsEveryUnacknowledgedSpanAtTheEnd) {
  for (int count = 0; count < 10; ++count) {
    reporter_.on_gap(now_, kEpoch, {0, 1});
    run_for(2s);
  }
  for (const Buffer& message : reporter_.take_backlog()) receive_report(message);
  receive_report(reporter_.finish().value());
  EXPECT_EQ(spans_.size(), 22);
}

TEST_F(DeliveryReporterTest, BlamesTheLastMileForALinkThatFailsInShortBursts) {
  for (int count = 0; count < 5; ++count) {
    link_.is_failing = true;
    run_for(300ms);
    link_.is_failing = false;
    run_for(700ms);
  }
  reporter_.on_gap(now_, kEpoch, {10, 13});
  run_for(1s, false);
  EXPECT_THAT(list_states(), ElementsAre(kStarting, kDelivering, kLastMile));
}

TEST_F(DeliveryReporterTest, ALastMileGapKeepsItsCauseOnlyWhileAnEdgeHasTheFeed) {
  link_.is_down = true;
  run_for(2s);
  Offer offer;
  link_ = {.offer = &offer};
  const auto lose_packets = [&] {
    for (int count = 0; count < 20; ++count) {
      offer.heartbeat_slot = now_ + 2400ms;
      reporter_.on_gap(now_, kEpoch, {10, 13});
      run_for(500ms);
    }
  };
  lose_packets();
  EXPECT_THAT(list_states(), ElementsAre(kStarting, kDelivering, kLastMile));
  reporter_.on_late_packet(30ms);
  reporter_.on_gap(now_, kEpoch, {10, 11});
  lose_packets();
  EXPECT_THAT(list_states(), ElementsAre(kStarting, kDelivering, kLastMile, kHost, kLastMile));
  offer.penalty = Offer::kNoSupply;
  lose_packets();
  EXPECT_THAT(list_states(), ElementsAre(kStarting, kDelivering, kLastMile, kHost, kLastMile, kNetwork));
}

TEST_F(DeliveryReporterTest, FilesAGapUnderTheEdgeFromWhichItsPacketsWereDue) {
  const std::string failed_edge = std::exchange(edge_, "standby");
  run_for(2s);
  reporter_.on_gap(now_, kEpoch, {10, 13});
  run_for(1s, false);
  EXPECT_EQ(last_report_.spans.back().edge, failed_edge);
}

TEST_F(DeliveryReporterTest, AnOutageRightAfterTheAcceptanceIsAGap) {
  DeliveryReporter reporter(feed_, kSubscriptionId, *this);
  for (const Instant end = now_ + 4s; now_ < end; now_ += 100ms) {
    reporter.note_link(now_, *this, true);
    if (const auto message = reporter.poll(now_)) last_report_ = decode_message<DeliveryReport>(*message).value();
  }
  EXPECT_EQ(last_report_.spans.back().state, kNetwork);
}

TEST_F(DeliveryReporterTest, TheFinalReportHasALossOfTheSignalSinceTheLastPoll) {
  reporter_.on_signal_changed(now_, false);
  receive_report(reporter_.finish().value());
  EXPECT_THAT(list_states(), ElementsAre(kStarting, kDelivering, kNetwork));
}

TEST(ReportForwarder, RepeatsOnlyAFinalReportAfterItsSenderHasLeft) {
  std::vector<ForwardedReport> reports;
  ReportForwarder forwarder([&](Bytes batch) { reports = decode_message<ReportBatch>(batch).value().reports; });
  const Instant start{1h};
  for (const bool is_final : {false, true}) {
    const PeerId peer{is_final ? 2U : 1U};
    forwarder.add_client(peer, {.name = "holder"});
    forwarder.add_report(start, peer, encode_message(DeliveryReport{1, "feed", 1s, is_final, {{}}}));
    forwarder.remove_client(start, peer, CloseReason::kClosedByPeer);
  }
  Instant last_time = start;
  for (Instant now = start; now != kNever; now = forwarder.poll(now)) last_time = now;
  ASSERT_EQ(reports.size(), 1);
  EXPECT_EQ(reports[0].peer, PeerId{2});
  EXPECT_EQ(reports[0].wait, last_time - start);
  EXPECT_GT(reports[0].wait, 10min);
}

TEST(ReportForwarder, ReportsTheEndOfAClientsRightsOnceAndNotThatOfItsOwn) {
  for (const bool is_client_rejected : {false, true}) {
    const Instant start{1h};
    ptrdiff_t rejection_count = 0;
    ReportForwarder forwarder([&](Bytes message) {
      const ReportBatch batch = decode_message<ReportBatch>(message).value();
      rejection_count += std::ranges::count(batch.reports, Buffer{}, &ForwardedReport::message);
    });
    forwarder.add_client(PeerId{1}, {.name = "holder"}, [&](Instant) { return is_client_rejected; });
    forwarder.add_report(start, PeerId{1}, encode_message(DeliveryReport{1, "feed", 1s, false, {{}}}));
    forwarder.remove_client(start, PeerId{1}, CloseReason::kExpired);
    for (Instant now = start; now < start + 60s; now += 100ms) forwarder.poll(now);
    EXPECT_EQ(rejection_count, is_client_rejected ? 1 : 0);
  }
}

TEST(ReportForwarder, AddsACertificateWhoseExpiryExceedsTheRangeOfTheEncoding) {
  std::vector<ForwardedReport> reports;
  ReportForwarder forwarder([&](Bytes batch) { reports = decode_message<ReportBatch>(batch).value().reports; });
  forwarder.add_client(PeerId{1}, {.name = "holder", .serial = "4000000000abcdef", .expiry = WallTime::max()});
  forwarder.add_report(Instant{1h}, PeerId{1}, encode_message(DeliveryReport{1, "feed", 1s, false, {{}}}));
  forwarder.poll(Instant{2h});
  const Identity identity = reports.at(0).certificate.value().to_identity("holder");
  EXPECT_EQ(identity.serial, "4000000000abcdef");
  EXPECT_EQ(identity.expiry.time_since_epoch(), kNever.time_since_epoch());
}

TEST(OutputLossCounter, CountsTheWorstOutputOfEachEpisode) {
  OutputLossCounter counter;
  std::array<OutputLosses, 2> totals{{{.blocked_packets = 100, .unwritten_packets = 100}, {.blocked_packets = 30}}};
  counter.review(Instant{1s}, totals);
  EXPECT_EQ(counter.combine_losses(totals).blocked_packets, 100);
  counter.review(Instant{3s}, totals);
  totals[1] = {.blocked_packets = 40, .unwritten_packets = 10};
  EXPECT_EQ(counter.combine_losses(totals).blocked_packets, 110);
  EXPECT_EQ(counter.combine_losses(totals).unwritten_packets, 110);
}

TEST(OutputLossCounter, KeepsTheLossesOfARemovedOutputAndCountsThoseOfAnAddedOne) {
  OutputLossCounter counter;
  counter.begin_episode(counter.combine_losses(std::array{OutputLosses{.blocked_packets = 100}}), {});
  EXPECT_EQ(counter.combine_losses({}).blocked_packets, 100);
  counter.begin_episode(counter.combine_losses({}), std::array{OutputLosses{}});
  EXPECT_EQ(counter.combine_losses(std::array{OutputLosses{.blocked_packets = 5}}).blocked_packets, 105);
}

TEST_F(DeliveryReporterTest, ASuccessorDeductsOnlyItsOwnUnwrittenPackets) {
  const PacketRef packet = make_test_packet(kEpoch, 0, 0s);
  const Packet* pointer = &*packet;
  const uint64_t packet_bytes = packet->get_payload_size();
  losses_ = {.unwritten_packets = 40, .unwritten_bytes = 40 * packet_bytes};
  DeliveryReporter successor(feed_, 1, *this);
  successor.skip_output_losses();
  successor.poll(now_);
  for (int count = 0; count < 50; ++count) successor.on_release(now_, now_, {&pointer, 1}, {});
  losses_ = {.unwritten_packets = 43, .unwritten_bytes = 43 * packet_bytes};
  const DeliverySpan span = decode_message<DeliveryReport>(successor.finish().value()).value().spans.back();
  EXPECT_EQ(span.released_packets, 47);
  EXPECT_EQ(span.released_bytes, 47 * packet_bytes);
}

}  // namespace
}  // namespace feedrelay
