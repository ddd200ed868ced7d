#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <set>

#include "core/base/random.h"
#include "tests/transport/srt/model_receiver.h"

namespace feedrelay {
namespace {

using Kind = SrtLoss::Kind;

constexpr Duration kTimestampPeriod = std::chrono::microseconds(int64_t{1} << 32);

// The one-way delay is 20 ms.
class SrtSenderTest : public testing::Test {
 protected:
  void connect() {
    sender_host_.node = &node_.emplace(network_.get_time(), terms_, sender_host_);
    receiver_host_.node = &receiver_.emplace(receiver_host_, terms_, terms_.time_origin + network_.one_way_delay);
    receiver_->requires_alternating_keys = requires_alternating_keys_;
    network_.run_for(500ms);
  }
  SrtSender& get_sender() { return node_->sender; }

  void add_payload(Duration lead = 500ms, size_t size = 1316) {
    Buffer payload(size);
    for (size_t offset = 0; offset + 8 <= size; offset += 8) store_integer(&payload[offset], random_.draw_bits());
    expected_.push_back({network_.get_time() + lead, payload});
    get_sender().add_payload(network_.get_time(), expected_.back().time, std::make_shared<const Buffer>(payload));
  }
  void send_frames(int frame_count, int frame_size = 10) {
    for (int frame = 0; frame < frame_count; ++frame) {
      for (int index = 0; index < frame_size; ++index) add_payload();
      network_.run_for(20ms);
    }
  }
  void set_loss(double fraction) {
    network_.filter = [this, fraction](SentDatagram&) { return random_.draw_fraction() >= fraction; };
  }

  void expect_complete_output() {
    network_.run_for(2s);
    ASSERT_EQ(receiver_->outputs.size(), expected_.size());
    for (size_t index = 0; index < expected_.size(); ++index) {
      ASSERT_EQ(receiver_->outputs[index].payload, expected_[index].payload) << index;
      ASSERT_LT(std::chrono::abs(receiver_->outputs[index].time - expected_[index].time), 1ms) << index;
    }
    EXPECT_EQ(get_sender().get_counters().unwritten_payloads, 0U);
  }
  // Merged by kind.
  std::map<SrtLoss::Kind, SrtLoss> take_losses() {
    std::map<SrtLoss::Kind, SrtLoss> losses;
    for (const SrtLoss& loss : get_sender().take_losses()) {
      SrtLoss& total = losses.try_emplace(loss.kind, SrtLoss{loss.kind, kNever, kLongAgo}).first->second;
      total = {loss.kind, std::min(total.first_due_time, loss.first_due_time),
               std::max(total.last_due_time, loss.last_due_time), total.payload_count + loss.payload_count};
    }
    return losses;
  }
  // For 2 s, drops what `source` sends. Returns the start.
  Instant run_cut(const SocketAddress& source) {
    send_frames(50);
    const Instant start = network_.get_time();
    network_.filter = [source](SentDatagram& datagram) { return datagram.source != source; };
    send_frames(100);
    set_loss(0);
    send_frames(50);
    network_.run_for(1s);
    return start;
  }
  std::vector<SrtPacket> list_sent_packets(std::optional<SrtControl> type = {}) const {
    std::vector<SrtPacket> packets;
    for (const SentDatagram& datagram : network_.history) {
      const SrtPacket packet = SrtPacket::parse(datagram.bytes).value();
      if (datagram.source == kRouteToReceiver.local &&
          (type ? packet.has_type(*type) : packet.type_word <= kSrtSequenceMask))
        packets.push_back(packet);
    }
    return packets;
  }

  TestNetwork network_;
  TestNetwork::Host& sender_host_ = network_.add_host({kRouteToReceiver.local});
  TestNetwork::Host& receiver_host_ = network_.add_host({kRouteToSender.local});
  SrtConnectionTerms terms_{.route = kRouteToReceiver,
                            .peer_socket_id = kReceiverSocketId,
                            .initial_sequence = 1234,
                            .latency = 300ms,
                            .time_origin = network_.get_time(),
                            .keys = SrtKeys::generate(kTestPassphrase, 16)};
  std::optional<SenderNode> node_;
  std::optional<ModelReceiver> receiver_;
  bool requires_alternating_keys_ = false;
  Random random_{1};
  std::vector<ModelReceiver::Output> expected_;
};

TEST_F(SrtSenderTest, EachPayloadIsOutputAtItsDueTimeThroughLoss) {
  set_loss(0.03);
  connect();
  send_frames(100, 50);
  expect_complete_output();
  EXPECT_GT(get_sender().get_counters().retransmitted_packets, 100U);
  EXPECT_LT(get_sender().get_counters().retransmitted_packets, 300U);
}

TEST_F(SrtSenderTest, AnswersEveryAcknowledgementUntilTheReceiverHasCorrectedItsClock) {
  connect();
  network_.run_for(10s);
  EXPECT_GE(list_sent_packets(SrtControl::kAckAck).size(), 1000U);
  network_.run_for(1s);
  network_.history.clear();
  network_.run_for(10s);
  EXPECT_LT(list_sent_packets(SrtControl::kAckAck).size(), 300U);
}

TEST_F(SrtSenderTest, APayloadLeavesOneLatencyAndOneWayDelayEarly) {
  connect();
  add_payload(1s);
  network_.run_for(1s - 320ms - 17ms);
  EXPECT_TRUE(list_sent_packets().empty());
  network_.run_for(17ms);
  EXPECT_EQ(list_sent_packets().size(), 1U);
}

TEST_F(SrtSenderTest, AnUnencryptedConnectionUsesTheRoundTripOfItsHandshake) {
  terms_.keys.reset();
  terms_.round_trip = 40ms;
  connect();
  send_frames(5);
  expect_complete_output();
}

TEST_F(SrtSenderTest, ALostLastPacketIsRetransmittedWithoutALossReport) {
  connect();
  network_.filter = [is_first = true](SentDatagram& datagram) mutable {
    return datagram.bytes.size() < 1000 || !std::exchange(is_first, false);
  };
  add_payload();
  expect_complete_output();
}

TEST_F(SrtSenderTest, SequenceNumbersAndTimestampsWrap) {
  terms_.initial_sequence = kSrtSequenceMask - 300;
  terms_.time_origin = network_.get_time() + 1500ms - kTimestampPeriod;
  set_loss(0.03);
  connect();
  send_frames(100);
  expect_complete_output();
  const std::vector<SrtPacket> packets = list_sent_packets();
  EXPECT_LT(packets.back().type_word, packets.front().type_word);
  EXPECT_LT(packets.back().timestamp, packets.front().timestamp);
}

TEST_F(SrtSenderTest, ASilentStreamOutlastsTheWrapIfTheReceiverLearnsItFromKeepalives) {
  terms_.time_origin = network_.get_time() + 40s - kTimestampPeriod;
  connect();
  network_.run_for(110s);
  send_frames(5);
  expect_complete_output();
}

TEST_F(SrtSenderTest, ASparseStreamOutlastsTheWrapButASilentOneIsClosed) {
  terms_.peer.version = 0x010500;
  terms_.time_origin = network_.get_time() + 40s - kTimestampPeriod;
  connect();
  for (int index = 0; index < 6; ++index) {
    add_payload();
    network_.run_for(20s);
  }
  EXPECT_FALSE(get_sender().get_close_reason());

  terms_.time_origin = network_.get_time() + 40s - kTimestampPeriod;
  connect();
  network_.run_for(45s);
  EXPECT_EQ(get_sender().get_close_reason(), SrtCloseReason::kTimestampWrap);
}

TEST_F(SrtSenderTest, KeysOfEachSizeAreRefreshedThroughLoss) {
  for (const size_t key_bytes : {16, 24, 32}) {
    terms_.keys = SrtKeys::generate(kTestPassphrase, key_bytes);
    terms_.key_refresh_packet_count = 200;
    expected_.clear();
    set_loss(0.03);
    connect();
    network_.history.clear();
    send_frames(100);
    expect_complete_output();
    std::set<std::string> keys;
    for (const SrtPacket& packet : list_sent_packets(SrtControl::kKeyRequest))
      keys.emplace(packet.body.begin(), packet.body.end());
    EXPECT_GE(keys.size(), 3U);
  }
}

TEST_F(SrtSenderTest, AReceiverThatRequiresAlternatingKeysConfirmsEachRefreshThroughLoss) {
  requires_alternating_keys_ = true;
  terms_.key_refresh_packet_count = 200;
  network_.filter = [this](SentDatagram& datagram) {
    return !SrtPacket::parse(datagram.bytes)->has_type(SrtControl::kKeyResponse) || random_.draw_fraction() >= 0.3;
  };
  connect();
  network_.run_for(1s);
  send_frames(600, 5);
  expect_complete_output();
  EXPECT_FALSE(get_sender().get_close_reason());
}

TEST_F(SrtSenderTest, TheReceiversOwnKeyAnnouncementIsConfirmed) {
  connect();
  const Buffer key_material = SrtKeys::generate(kTestPassphrase, 16).encode_key_material();
  get_sender().receive(network_.get_time(), 0s,
                       {.type_word = static_cast<uint32_t>(SrtControl::kKeyRequest), .body = key_material});
  const std::vector<SrtPacket> responses = list_sent_packets(SrtControl::kKeyResponse);
  ASSERT_EQ(responses.size(), 1U);
  EXPECT_TRUE(std::ranges::equal(responses[0].body, key_material));
}

TEST_F(SrtSenderTest, NoMessageExceedsTheDefaultPayloadSizeOfLiveMode) {
  connect();
  add_payload(500ms, 1456);
  network_.run_for(1s);
  ASSERT_EQ(receiver_->outputs.size(), 2U);
  EXPECT_EQ(receiver_->outputs[0].payload.size(), 1316U);
  EXPECT_EQ(receiver_->outputs[1].payload.size(), 140U);
}

TEST_F(SrtSenderTest, AReceiverThatSkipsNoPacketGetsAllOfACutAndNoDropRequest) {
  terms_.peer.flags &= ~SrtCapabilities::kDropsLatePackets;
  connect();
  run_cut(kRouteToReceiver.local);
  EXPECT_TRUE(std::ranges::equal(receiver_->outputs, expected_, {}, &ModelReceiver::Output::payload,
                                 &ModelReceiver::Output::payload));
  EXPECT_LT(std::chrono::abs(receiver_->outputs.back().time - expected_.back().time), 1ms);
  EXPECT_TRUE(list_sent_packets(SrtControl::kDropRequest).empty());
  EXPECT_GT(take_losses()[Kind::kLink].payload_count, 800U);
}

TEST_F(SrtSenderTest, AReceiverThatSkipsNoPacketAndNeverGetsOneIsDisconnected) {
  terms_.peer.flags &= ~SrtCapabilities::kDropsLatePackets;
  connect();
  network_.filter = [&](SentDatagram& datagram) {
    return SrtPacket::parse(datagram.bytes)->type_word != terms_.initial_sequence;
  };
  send_frames(600, 1);
  EXPECT_EQ(get_sender().get_close_reason(), SrtCloseReason::kAcknowledgementTimeout);
}

TEST_F(SrtSenderTest, AShortCutLosesNothingIfTheOnlyLossReportIsLost) {
  terms_.peer.flags &= ~SrtCapabilities::kRepeatsLossReports;
  connect();
  send_frames(30);
  set_loss(1);
  send_frames(7);
  network_.filter = [](SentDatagram& datagram) {
    return !SrtPacket::parse(datagram.bytes)->has_type(SrtControl::kLossReport);
  };
  send_frames(30);
  expect_complete_output();
}

TEST_F(SrtSenderTest, ACutEarlyInASparseStreamLosesNothingWithoutLossReports) {
  terms_.peer.flags &= ~SrtCapabilities::kRepeatsLossReports;
  terms_.latency = 750ms;
  for (int frame_count = 20; frame_count < 100; frame_count += 3) {
    SCOPED_TRACE(frame_count);
    bool is_cut = false;
    std::map<uint32_t, int> ack_counts;
    // libsrt does not repeat an acknowledgement that was answered.
    network_.filter = [&](SentDatagram& datagram) {
      const SrtPacket packet = SrtPacket::parse(datagram.bytes).value();
      return !is_cut && !packet.has_type(SrtControl::kLossReport) &&
             (!packet.has_type(SrtControl::kAck) || ++ack_counts[packet.get_word(0)] == 1);
    };
    expected_.clear();
    connect();
    for (int frame = 0; frame < frame_count + 80; ++frame) {
      is_cut = frame >= frame_count && frame < frame_count + 20;
      add_payload(900ms);
      network_.run_for(20ms);
    }
    expect_complete_output();
  }
}

TEST_F(SrtSenderTest, LostRetransmissionsAreRepeatedWithoutPeriodicLossReports) {
  terms_.peer.flags &= ~SrtCapabilities::kRepeatsLossReports;
  terms_.latency = 450ms;
  set_loss(0.03);
  connect();
  send_frames(200, 50);
  expect_complete_output();
}

TEST_F(SrtSenderTest, RetransmissionsAreFlaggedOnlyForAReceiverThatKnowsTheFlag) {
  terms_.peer.flags &= ~SrtCapabilities::kFlagsRetransmissions;
  set_loss(0.03);
  connect();
  send_frames(50);
  EXPECT_GT(get_sender().get_counters().retransmitted_packets, 0U);
  for (const SrtPacket& packet : list_sent_packets()) ASSERT_EQ(packet.info_word >> 26 & 1, 0U);
}

TEST_F(SrtSenderTest, TwoConnectionsWithTheSameHandshakeShareNoKeystream) {
  std::set<std::string> ciphertexts;
  for (int connection = 0; connection < 2; ++connection) {
    connect();
    get_sender().add_payload(network_.get_time(), network_.get_time() + 300ms, std::make_shared<const Buffer>(64));
    network_.run_for(1s);
    const Bytes body = list_sent_packets().back().body;
    ciphertexts.emplace(body.begin(), body.end());
  }
  EXPECT_EQ(ciphertexts.size(), 2U);
}

TEST_F(SrtSenderTest, AReceiverThatConfirmsNoKeyGetsNoData) {
  sender_host_.node = &node_.emplace(network_.get_time(), terms_, sender_host_);
  receiver_host_.node = &receiver_.emplace(receiver_host_, terms_, terms_.time_origin);
  receiver_->confirms_keys = false;
  send_frames(10);
  network_.run_for(11s);
  EXPECT_TRUE(list_sent_packets().empty());
  EXPECT_EQ(get_sender().get_counters().blocked_payloads, 100U);
  EXPECT_EQ(get_sender().get_close_reason(), SrtCloseReason::kKeyUnconfirmed);
}

TEST_F(SrtSenderTest, ASmallMssDividesPayloadsBetweenTsPackets) {
  terms_.mss_bytes = 700;
  connect();
  add_payload();
  network_.run_for(1s);
  Buffer joined;
  for (const ModelReceiver::Output& output : receiver_->outputs) {
    EXPECT_EQ(output.payload.size() % 188, 0U);
    EXPECT_LE(output.payload.size(), 700U - 44);
    joined.insert(joined.end(), output.payload.begin(), output.payload.end());
  }
  EXPECT_EQ(joined, expected_.front().payload);
  EXPECT_EQ(get_sender().get_counters().unwritten_payloads, 0U);
}

// A group's sequence numbers follow from the feed's, so a payload cannot take two.
TEST_F(SrtSenderTest, KnownFailureAGroupGetsAPayloadAboveItsMss) {
  connect();
  const Instant due_time = network_.get_time() + 500ms;
  get_sender().add_payload(network_.get_time(), due_time, std::make_shared<const Buffer>(1472),
                           SrtGroupPosition{terms_.initial_sequence, get_sender().get_stream_time(due_time)});
  network_.run_for(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(receiver_->outputs.empty()), "outputs");
}

TEST_F(SrtSenderTest, AKeyframeIsSpreadOverAQuarterOfTheLatency) {
  connect();
  std::map<Instant, int> burst_sizes;
  network_.filter = [&](SentDatagram& datagram) {
    if (datagram.bytes.size() > 1000) ++burst_sizes[network_.get_time()];
    return true;
  };
  send_frames(1, 1000);
  expect_complete_output();
  for (const auto& [time, size] : burst_sizes) EXPECT_LE(size, 48);
  EXPECT_GT(burst_sizes.rbegin()->first - burst_sizes.begin()->first, 50ms);
  EXPECT_LT(burst_sizes.rbegin()->first - burst_sizes.begin()->first, 90ms);
}

TEST_F(SrtSenderTest, NothingIsSentThatCannotMeetItsDueTime) {
  connect();
  add_payload(15ms);
  network_.run_for(100ms);
  EXPECT_TRUE(list_sent_packets().empty());
  EXPECT_EQ(get_sender().get_counters().late_payloads, 1U);

  Instant last_send_time;
  network_.filter = [&](SentDatagram& datagram) {
    if (SrtPacket::parse(datagram.bytes)->type_word != terms_.initial_sequence) return true;
    last_send_time = network_.get_time();
    return false;
  };
  add_payload();
  const Instant due_time = expected_.back().time;
  network_.run_for(100ms);
  add_payload();
  network_.run_for(2s);
  EXPECT_GT(last_send_time, due_time - 100ms);
  EXPECT_LE(last_send_time, due_time - 20ms);
  EXPECT_EQ(get_sender().get_counters().unconfirmed_payloads, 1U);
  std::vector<SrtPacket> drops = list_sent_packets(SrtControl::kDropRequest);
  std::erase_if(drops,
                [&](const SrtPacket& drop) { return get_srt_distance(terms_.initial_sequence, drop.get_word(1)) < 0; });
  ASSERT_FALSE(drops.empty());
  EXPECT_EQ(drops.front().get_word(0), terms_.initial_sequence);
  EXPECT_EQ(drops.front().get_word(1), terms_.initial_sequence);
}

TEST_F(SrtSenderTest, AnOutageShorterThanTheLatencyLosesNothing) {
  connect();
  send_frames(30);
  set_loss(1);
  send_frames(7);
  set_loss(0);
  send_frames(30);
  expect_complete_output();
}

TEST_F(SrtSenderTest, ALongOutageIsCountedAndNeverOverflowsTheReceiver) {
  terms_.flow_window = 512;
  connect();
  send_frames(30);
  set_loss(1);
  send_frames(150);
  set_loss(0);
  send_frames(100);
  network_.run_for(2s);
  const size_t lost_count = expected_.size() - receiver_->outputs.size();
  const SrtSendCounters& counters = get_sender().get_counters();
  EXPECT_GT(lost_count, 1000U);
  EXPECT_GE(counters.unwritten_payloads, lost_count);
  EXPECT_LE(counters.unwritten_payloads, lost_count + 200);
  EXPECT_EQ(counters.unwritten_payloads, counters.blocked_payloads + counters.unconfirmed_payloads);
  EXPECT_EQ(receiver_->overflow_count, 0U);
  EXPECT_EQ(receiver_->outputs.back().payload, expected_.back().payload);
}

TEST_F(SrtSenderTest, ACutTowardsTheReceiverIsALossOfTheDueTimesThatItLacks) {
  connect();
  const Instant start = run_cut(kRouteToReceiver.local);
  std::map<Kind, SrtLoss> losses = take_losses();
  const size_t lost_count = expected_.size() - receiver_->outputs.size();
  EXPECT_GE(losses[Kind::kLink].payload_count, lost_count);
  EXPECT_LE(losses[Kind::kLink].payload_count, lost_count + 20);
  EXPECT_LT(std::chrono::abs(losses[Kind::kLink].first_due_time - (start + 340ms)), 40ms);
  EXPECT_LT(std::chrono::abs(losses[Kind::kLink].last_due_time - (start + 2060ms)), 60ms);
  EXPECT_EQ(losses[Kind::kOverdue].first_due_time, losses[Kind::kLink].first_due_time);
  EXPECT_FALSE(losses.contains(Kind::kReceiverFull) || losses.contains(Kind::kLate));
}

TEST_F(SrtSenderTest, TheRepairsAfterACutAreOutputOnTime) {
  connect();
  run_cut(kRouteToReceiver.local);
  for (const ModelReceiver::Output& output : receiver_->outputs) {
    const auto expected = std::ranges::find(expected_, output.payload, &ModelReceiver::Output::payload);
    ASSERT_LT(std::chrono::abs(output.time - expected->time), 1ms);
  }
}

TEST_F(SrtSenderTest, ACutOfTheAcknowledgementsAloneShowsNoLoss) {
  connect();
  run_cut(kRouteToSender.local);
  EXPECT_EQ(receiver_->outputs.size(), expected_.size());
  std::map<Kind, SrtLoss> losses = take_losses();
  EXPECT_GT(losses[Kind::kOverdue].payload_count, 700U);
  EXPECT_GE(losses[Kind::kUnconfirmed].payload_count, losses[Kind::kOverdue].payload_count);
  EXPECT_EQ(losses.size(), 2U);
}

TEST_F(SrtSenderTest, OnlyAReceiverThatAnnouncesAFullBufferIsAtFault) {
  connect();
  receiver_host_.node = nullptr;
  for (int frame = 0; frame < 50; ++frame) {
    send_words(receiver_host_, SrtControl::kAck, 1, {terms_.initial_sequence, 40'000, 1'000, 0});
    send_frames(1);
  }
  std::map<Kind, SrtLoss> losses = take_losses();
  EXPECT_GT(losses[Kind::kReceiverFull].payload_count, 200U);
  EXPECT_FALSE(losses.contains(Kind::kLink));
}

// The host runs again before it has read the acknowledgements that have waited in its socket.
TEST_F(SrtSenderTest, AStallOfTheSenderIsItsOwnLossAndMakesNoAcknowledgementOverdue) {
  connect();
  send_frames(50);
  std::vector<std::pair<Instant, Buffer>> waiting;
  network_.filter = [&](SentDatagram& datagram) {
    if (datagram.source == kRouteToSender.local) waiting.emplace_back(network_.get_time() + 20ms, datagram.bytes);
    return true;
  };
  sender_host_.node = nullptr;
  network_.run_for(sender_host_.input_wait = 7s);
  get_sender().poll(network_.get_time());
  waiting.resize(100);
  for (const auto& [time, bytes] : waiting)
    get_sender().receive(network_.get_time(), network_.get_time() - time, SrtPacket::parse(bytes).value());
  std::map<Kind, SrtLoss> losses = take_losses();
  EXPECT_EQ(losses[Kind::kLate].payload_count, expected_.size() - receiver_->outputs.size());
  EXPECT_GT(losses[Kind::kLate].payload_count, 0U);
  EXPECT_EQ(losses.size(), 1U);
  EXPECT_FALSE(get_sender().get_close_reason());
}

TEST_F(SrtSenderTest, ALostPacketThatLeftTooLateForARetransmissionIsTheSendersFault) {
  connect();
  send_frames(5);
  network_.run_for(1s);
  for (const Duration lead : {50ms, 500ms}) {
    const uint32_t sequence = terms_.initial_sequence + static_cast<uint32_t>(expected_.size());
    network_.filter = [=](SentDatagram& datagram) { return SrtPacket::parse(datagram.bytes)->type_word != sequence; };
    add_payload(lead);
    add_payload(lead + 30ms);
    network_.run_for(1s);
    EXPECT_EQ(take_losses()[lead == 50ms ? Kind::kLate : Kind::kLink].payload_count, 1U);
  }
}

TEST_F(SrtSenderTest, WhatTheReceiverStillHoldsAtTheCloseIsUnwritten) {
  connect();
  send_frames(50);
  network_.run_for(10ms);
  get_sender().close(network_.get_time());
  EXPECT_EQ(get_sender().get_counters().unwritten_payloads, expected_.size() - receiver_->outputs.size());
  EXPECT_TRUE(take_losses().empty());
}

TEST_F(SrtSenderTest, FalseLossReportsAtMostDoubleTheTraffic) {
  connect();
  receiver_host_.node = nullptr;
  for (int frame = 0; frame < 100; ++frame) {
    for (int copy = 0; copy < 5; ++copy)
      send_words(receiver_host_, SrtControl::kLossReport, 0,
                 {terms_.initial_sequence | ~kSrtSequenceMask, terms_.initial_sequence + 100'000});
    send_frames(1);
  }
  EXPECT_GT(get_sender().get_counters().retransmitted_packets, 500U);
  EXPECT_LT(list_sent_packets().size(), 2 * expected_.size() + 100);
}

TEST_F(SrtSenderTest, AnIdleConnectionSendsKeepalivesAndEndsWhenThePeerIsSilent) {
  connect();
  network_.filter = [](SentDatagram& datagram) { return datagram.source == kRouteToReceiver.local; };
  network_.run_for(4s);
  EXPECT_GE(list_sent_packets(SrtControl::kKeepalive).size(), 3U);
  EXPECT_FALSE(get_sender().get_close_reason());
  network_.run_for(2500ms);
  EXPECT_EQ(get_sender().get_close_reason(), SrtCloseReason::kIdleTimeout);
  EXPECT_FALSE(list_sent_packets(SrtControl::kShutdown).empty());
}

TEST_F(SrtSenderTest, AShutdownEndsTheConnectionWithoutAReply) {
  connect();
  send_words(receiver_host_, SrtControl::kShutdown, 0, {0});
  network_.run_for(100ms);
  EXPECT_EQ(get_sender().get_close_reason(), SrtCloseReason::kClosedByPeer);
  EXPECT_TRUE(list_sent_packets(SrtControl::kShutdown).empty());
}

}  // namespace
}  // namespace feedrelay
