#include <gtest/gtest.h>

#include "tests/transport/srt/model_receiver.h"
#include "transport/srt/srt_stream_id.h"

namespace feedrelay {
namespace {

class SrtHandshakeTest : public testing::Test {
 protected:
  SrtPacket get_last_packet() const { return SrtPacket::parse(network_.history.back().bytes).value(); }
  SrtHandshake get_last_handshake() const { return SrtHandshake::parse(get_last_packet().body).value(); }

  std::optional<SrtRequest> send_to_listener(const SrtHandshake& handshake, const Route& route = kRouteToReceiver) {
    const Buffer body = handshake.encode(route.local);
    return listener_.receive(now_, route, {.type_word = static_cast<uint32_t>(SrtControl::kHandshake), .body = body});
  }
  SrtHandshake create_conclusion() {
    EXPECT_FALSE(send_to_listener(
        {.version = 4, .extension_field = SrtHandshake::kDatagramSocket, .socket_id = kReceiverSocketId}));
    return {.initial_sequence = 5,
            .type = SrtHandshake::kConclusion,
            .socket_id = kReceiverSocketId,
            .cookie = get_last_handshake().cookie,
            .capabilities = SrtCapabilities{.receive_latency_ms = 200},
            .key_material = keys_.encode_key_material(),
            .stream_id = "#!::u=holder,r=feed"};
  }

  TestNetwork network_;
  TestNetwork::Host& host_ = network_.add_host({kRouteToReceiver.local});
  SrtListener listener_{host_};
  SrtKeys keys_ = SrtKeys::generate(kTestPassphrase, 16);
  Instant now_;
};

TEST_F(SrtHandshakeTest, AConclusionNeedsARecentCookieOfItsAddress) {
  const SrtHandshake conclusion = create_conclusion();
  EXPECT_EQ(network_.history.back().bytes.size(), 64U);
  network_.history.clear();
  EXPECT_EQ(send_to_listener(conclusion).value().handshake, conclusion);
  EXPECT_FALSE(send_to_listener(conclusion, {kRouteToReceiver.local, make_test_address(2, 9001)}));
  now_ += 2 * CookieIssuer::kPeriod;
  EXPECT_FALSE(send_to_listener(conclusion));
  EXPECT_TRUE(network_.history.empty());
}

TEST_F(SrtHandshakeTest, AListenerDoesNotAnswerAnotherListener) {
  create_conclusion();
  send_to_listener(get_last_handshake());
  EXPECT_EQ(network_.history.size(), 1U);
}

TEST_F(SrtHandshakeTest, EachUnsupportedRequestGetsItsRejectionCode) {
  const std::pair<SrtRejection, std::function<void(SrtHandshake&)>> cases[] = {
      {SrtRejection::kVersion, [](SrtHandshake& request) { request.version = 4; }},
      {SrtRejection::kMalformed, [](SrtHandshake& request) { request.capabilities.reset(); }},
      {SrtRejection::kMalformed, [](SrtHandshake& request) { request.mss_bytes = 44; }},
      {SrtRejection::kStreamMode,
       [](SrtHandshake& request) { request.capabilities->flags |= SrtCapabilities::kStreamMode; }},
      {SrtRejection::kUnacceptable, [](SrtHandshake& request) { request.capabilities->flags = 0; }},
      {SrtRejection::kCongestionControl, [](SrtHandshake& request) { request.congestion_control = "file"; }},
      {SrtRejection::kPacketFilter, [](SrtHandshake& request) { request.packet_filter = "fec,cols:10"; }},
      {SrtRejection::kGroup, [](SrtHandshake& request) { request.group = SrtGroup{.type = 3}; }},
      {SrtRejection::kCipher, [](SrtHandshake& request) { request.key_material[8] = 4; }},
  };
  for (const auto& [expected, modify_request] : cases) {
    SrtHandshake request = create_conclusion();
    modify_request(request);
    EXPECT_FALSE(send_to_listener(request));
    EXPECT_EQ(get_last_handshake().type, static_cast<uint32_t>(expected));
    EXPECT_EQ(get_last_packet().destination_id, kReceiverSocketId);
  }
}

TEST_F(SrtHandshakeTest, AnAcceptanceReturnsTheCallersSequenceAndKeysWithTheListenersGroup) {
  SrtHandshake conclusion = create_conclusion();
  conclusion.group = {SrtGroup::kIdFlag | 1, SrtGroup::kBackup, 7};
  const SrtRequest request = send_to_listener(conclusion).value();
  EXPECT_EQ(request.get_latency(), 200ms);
  request.send_acceptance(now_, host_, request.create_terms(750ms, now_ - 3s, keys_), kSenderSocketId, 9);
  const SrtHandshake response = get_last_handshake();
  EXPECT_EQ(get_last_packet().timestamp, 3'000'000U);
  EXPECT_EQ(response.initial_sequence, conclusion.initial_sequence);
  EXPECT_EQ(response.key_material, conclusion.key_material);
  EXPECT_EQ(response.capabilities->send_latency_ms, 750);
  EXPECT_EQ(response.group, (SrtGroup{SrtGroup::kIdFlag | 9, SrtGroup::kBackup, 7}));
}

TEST_F(SrtHandshakeTest, ACallerRepeatsLostRequestsAndTakesTheLargerLatency) {
  SrtCaller caller(now_, {kRouteToSender, kReceiverSocketId, 5, "studio", 120ms, keys_}, host_);
  now_ = caller.poll(now_);
  caller.poll(now_);
  ASSERT_EQ(network_.history.size(), 2U);
  EXPECT_FALSE(listener_.receive(now_, kRouteToReceiver, get_last_packet()));
  caller.receive(now_ += 40ms, get_last_packet());
  caller.poll(now_);
  SrtHandshake response = listener_.receive(now_, kRouteToReceiver, get_last_packet()).value().handshake;
  EXPECT_EQ(response.stream_id, "studio");
  response.socket_id = kSenderSocketId;
  response.capabilities->receive_latency_ms = 400;
  response.send(host_, kRouteToReceiver, 0, kReceiverSocketId);
  caller.receive(now_, get_last_packet());
  const SrtConnectionTerms terms = caller.get_terms().value();
  EXPECT_EQ(terms.latency, 400ms);
  EXPECT_EQ(terms.round_trip, 40ms);
  EXPECT_EQ(terms.peer_socket_id, kSenderSocketId);
}

TEST_F(SrtHandshakeTest, ACallerMeasuresARoundTripAboveItsRetransmissionInterval) {
  SrtCaller caller(now_, {kRouteToSender, kReceiverSocketId, 5}, host_);
  now_ = caller.poll(now_);
  listener_.receive(now_, kRouteToReceiver, get_last_packet());
  const Buffer first_response = network_.history.back().bytes;
  caller.poll(now_);
  caller.receive(now_ += 50ms, SrtPacket::parse(first_response).value());
  caller.poll(now_);
  EXPECT_EQ(get_last_packet().timestamp, 0U);
  // libsrt 1.3.0 sends its conclusion to socket 0.
  listener_.receive(now_, kRouteToReceiver, get_last_packet()).value().handshake.send(host_, kRouteToReceiver, 0, 0);
  caller.receive(now_ + 300ms, get_last_packet());
  EXPECT_EQ(caller.get_terms().value().round_trip, 300ms);
  EXPECT_EQ(caller.get_terms().value().time_origin, now_);
}

TEST_F(SrtHandshakeTest, ACallerCanDeferItsConclusion) {
  SrtCaller caller(now_, {.route = kRouteToSender, .socket_id = kReceiverSocketId, .defers_conclusion = true}, host_);
  caller.poll(now_);
  listener_.receive(now_, kRouteToReceiver, get_last_packet());
  caller.receive(now_, get_last_packet());
  caller.poll(now_ += 1s);
  EXPECT_TRUE(caller.is_conclusion_deferred());
  EXPECT_EQ(get_last_handshake().type, SrtHandshake::kInduction);
  caller.send_conclusion(now_);
  EXPECT_EQ(get_last_handshake().type, SrtHandshake::kConclusion);
}

TEST(SrtStreamId, ThePunctuationMayBePercentEncoded) {
  const SrtStreamIdFields expected{{"r", "b"}, {"u", "a"}};
  EXPECT_EQ(parse_stream_id("%23!::u=a,r=b"), expected);
  EXPECT_EQ(parse_stream_id("%23%21%3A%3Au%3Da%2Cr%3Db"), expected);
}

TEST_F(SrtHandshakeTest, ACallerReportsARejectionOrATimeout) {
  SrtCaller rejected(now_, {kRouteToSender, kReceiverSocketId}, host_);
  SrtRequest{kRouteToReceiver, {.socket_id = kReceiverSocketId}}.send_rejection(host_, SrtRejection::kForbidden);
  rejected.receive(now_, get_last_packet());
  EXPECT_EQ(rejected.get_rejection(), SrtRejection::kForbidden);

  SrtCaller unanswered(now_, {kRouteToSender, kReceiverSocketId}, host_);
  while (now_ != kNever) now_ = unanswered.poll(now_);
  EXPECT_EQ(unanswered.get_rejection(), SrtRejection::kTimeout);
}

TEST_F(SrtHandshakeTest, KeyMaterialOpensOnlyIntactAndWithItsPassphrase) {
  Buffer message = keys_.encode_key_material();
  EXPECT_EQ(SrtKeys::unwrap(message, kTestPassphrase).value().stream_keys, keys_.stream_keys);
  EXPECT_FALSE(SrtKeys::unwrap(message, "another-passphrase"));
  EXPECT_FALSE(SrtKeys::unwrap(Bytes(message).first(message.size() - 4), kTestPassphrase));
  message.back() ^= 1;
  EXPECT_FALSE(SrtKeys::unwrap(message, kTestPassphrase));
}

TEST_F(SrtHandshakeTest, AStreamIdIsSentAsLittleEndianWords) {
  const Buffer body = SrtHandshake{.type = SrtHandshake::kConclusion, .stream_id = "abcde"}.encode({});
  EXPECT_EQ(Buffer(body.begin() + 48, body.end()), (Buffer{0, 5, 0, 2, 'd', 'c', 'b', 'a', 0, 0, 0, 'e'}));
  EXPECT_FALSE(SrtHandshake::parse(Bytes(body).first(body.size() - 4)));
  EXPECT_EQ(parse_stream_id("#!::u=a,r=b"), (SrtStreamIdFields{{"r", "b"}, {"u", "a"}}));
  EXPECT_FALSE(parse_stream_id("#!::u=a,u=b"));
}

}  // namespace
}  // namespace feedrelay
