// What unauthenticated senders can and cannot cause.
#include "transport/connection/handshake_acceptor.h"

#include <gtest/gtest.h>

#include "core/wire/control_datagram.h"
#include "tests/support/test_endpoint.h"

namespace feedrelay {
namespace {

class HandshakeAcceptorTest : public testing::Test, public EndpointPair {
 protected:
  // Delivers `flight` to the server at once, without polling it, and returns the server's replies.
  std::vector<SentDatagram> deliver_flight(const SocketAddress& source, const HandshakeHeader& header, Bytes flight) {
    const auto previous_filter = std::exchange(network.filter, [](SentDatagram& /*sent*/) { return false; });
    network.history.clear();
    send_flight(client.host, {}, header, flight, 1);
    for (const SentDatagram& sent : std::exchange(network.history, {})) {
      server.endpoint->receive(network.get_time(), {server.host.addresses[0], source},
                               std::array{Datagram::from_bytes(sent.bytes)});
    }
    network.filter = previous_filter;
    return network.history;
  }

  // The header of a ClientHello with a new connection ID and a valid cookie.
  HandshakeHeader fetch_cookie(const SocketAddress& source) {
    HandshakeHeader header{.connection_id = ConnectionId{next_id += 2}, .flight = Flight::kClientHello};
    const Buffer reply = deliver_flight(source, header, client_hello).at(0).bytes;
    header.cookie = HandshakeDatagram::parse(Datagram::from_bytes(reply)).value().header.cookie;
    return header;
  }

  void enqueue_handshakes(const SocketAddress& source, size_t count, Bytes flight) {
    for (size_t index = 0; index < count; ++index) deliver_flight(source, fetch_cookie(source), flight);
  }

  Instant poll_server() { return server.endpoint->poll(network.get_time()); }

  const SocketAddress stranger = make_test_address(9);
  const Buffer client_hello = TlsSession(client.credentials, ConnectionId{1}).process_flight({}).output;
  const Buffer invalid_hello = Buffer(100, 0xff);
  uint64_t next_id = 0;
};

TEST_F(HandshakeAcceptorTest, FlightWithoutACookieGetsOneSmallerReplyAndCreatesNoState) {
  for (const Flight flight : {Flight::kClientHello, Flight::kClientFinished}) {
    const std::vector<SentDatagram> replies = deliver_flight(stranger, {.flight = flight}, Buffer(1));
    ASSERT_EQ(replies.size(), 1);
    EXPECT_EQ(replies[0].get_type(), DatagramType::kCookie);
    EXPECT_LT(replies[0].bytes.size(), kHandshakeHeaderBytes + 1);
    EXPECT_EQ(poll_server(), kNever);
  }
  EXPECT_EQ(server.get_counters().cookie_replies, 2);
}

TEST_F(HandshakeAcceptorTest, CookieIsBoundToAddressConnectionIdAndTime) {
  const HandshakeHeader header = fetch_cookie(stranger);
  HandshakeHeader other_id = header;
  other_id.connection_id = ConnectionId{1000};
  EXPECT_EQ(deliver_flight(stranger, other_id, client_hello).size(), 1);
  EXPECT_EQ(deliver_flight(make_test_address(9, 9001), header, client_hello).size(), 1);
  EXPECT_EQ(deliver_flight(make_test_address(10), header, client_hello).size(), 1);
  EXPECT_EQ(poll_server(), kNever);

  network.run_for(CookieIssuer::kPeriod);
  EXPECT_TRUE(deliver_flight(stranger, header, client_hello).empty());
  EXPECT_NE(poll_server(), kNever);
  network.run_for(CookieIssuer::kPeriod);
  EXPECT_EQ(deliver_flight(stranger, header, client_hello).size(), 1);
  EXPECT_EQ(poll_server(), kNever);
}

TEST_F(HandshakeAcceptorTest, EndpointWithoutAnAcceptCallbackNeverReplies) {
  server.endpoint.emplace(make_environment(server.host, server.credentials));
  EXPECT_TRUE(deliver_flight(stranger, {.flight = Flight::kClientHello}, client_hello).empty());
  EXPECT_EQ(server.get_counters().unauthenticated_datagrams, 1);
}

TEST_F(HandshakeAcceptorTest, MalformedDatagramsAreCountedAndGetNoReply) {
  Random random(1);
  size_t datagram_count = 0;
  for (size_t size = 0; size < 1600; ++size) {
    for (const uint8_t type : {0x00, 0x10, 0x11, 0x12, 0x13, 0x20}) {
      Buffer bytes(size);
      for (uint8_t& byte : bytes) byte = static_cast<uint8_t>(random.draw_bits());
      if (size > 0) bytes[0] = type;
      server.endpoint->receive({}, {.remote = stranger}, std::array{Datagram::from_bytes(bytes)});
      ++datagram_count;
    }
  }
  EXPECT_EQ(server.get_counters().malformed_datagrams + server.get_counters().unauthenticated_datagrams,
            datagram_count);
  EXPECT_TRUE(network.history.empty());
  EXPECT_EQ(poll_server(), kNever);
}

TEST_F(HandshakeAcceptorTest, EachPollRunsOneTlsStep) {
  enqueue_handshakes(stranger, 3, client_hello);
  EXPECT_TRUE(network.history.empty());
  for (size_t step = 1; step <= 3; ++step) {
    EXPECT_EQ(poll_server() == network.get_time(), step < 3);
    EXPECT_EQ(network.history.size(), 2 * step);
  }
}

TEST_F(HandshakeAcceptorTest, SustainedFloodIsHeldToTheRateLimit) {
  for (int step = 0; step < 20; ++step) {
    enqueue_handshakes(stranger, 300, invalid_hello);
    network.run_for(100ms);
  }
  EXPECT_EQ(server.get_counters().failed_handshakes,
            HandshakeAcceptor::kHandshakeBurst + 2 * HandshakeAcceptor::kHandshakesPerSecond);
  EXPECT_GT(server.get_counters().dropped_handshakes, 0);
}

TEST_F(HandshakeAcceptorTest, SaturatedWorkerAcceptsFewerHandshakesUntilItRecovers) {
  const auto count_handshakes_after = [&](std::initializer_list<double> samples) {
    for (const double busy_fraction : samples) server.endpoint->set_utilization(busy_fraction);
    const uint64_t previous_count = server.get_counters().failed_handshakes;
    enqueue_handshakes(stranger, 300, invalid_hello);
    network.run_for(1s);
    return server.get_counters().failed_handshakes - previous_count;
  };
  EXPECT_EQ(count_handshakes_after({1}), 300);
  EXPECT_LE(count_handshakes_after({1, 1}), HandshakeAcceptor::kMinHandshakesPerSecond + 2);
  EXPECT_GE(count_handshakes_after({0.5, 0.5, 0.5, 0.5}), 300);
}

TEST_F(HandshakeAcceptorTest, WorkerWithLateInputSaysThatItIsBusyAndStartsFewHandshakes) {
  constexpr size_t kDialCount = 40;
  server.host.input_wait = 1s;
  std::vector<const RecordingHandler*> dials(kDialCount);
  for (const RecordingHandler*& dial : dials) dial = &client.dial(server);
  network.run_for(3s);
  for (const RecordingHandler* dial : dials) EXPECT_EQ(dial->busy_count, 1);
  EXPECT_GT(server.accepted.size(), 0);
  EXPECT_LE(server.accepted.size(), 3s / HandshakeAcceptor::kBusyInterval);
  EXPECT_LE(server.get_counters().cookie_replies, 4 * kDialCount);
  server.host.input_wait = 0s;
  network.run_for(1500ms);
  EXPECT_EQ(server.accepted.size(), kDialCount);
}

TEST_F(HandshakeAcceptorTest, BusyWorkerIsNotReachableForAProbeUntilItHasTime) {
  server.host.input_wait = 1s;
  DialOptions options = TestEndpoint::make_dial_options(server);
  options.is_probe = true;
  const RecordingHandler& probe = client.dial(options);
  network.run_for(2s);
  EXPECT_EQ(probe.busy_count, 1);
  EXPECT_EQ(probe.reachable_count, 0);
  server.host.input_wait = 0s;
  network.run_for(1200ms);
  EXPECT_EQ(probe.reachable_count, 1);
}

TEST_F(HandshakeAcceptorTest, BacklogOfControlDatagramsLeavesHandshakesTheLowestRate) {
  enqueue_handshakes(stranger, 100, invalid_hello);
  Buffer control(kControlHeaderBytes + 1 + kTagBytes, static_cast<uint8_t>(DatagramType::kControl));
  const std::vector<Datagram> backlog(100, Datagram::from_bytes(control));
  for (Instant now = network.get_time(); now < network.get_time() + 200ms; now += 1ms) {
    server.endpoint->receive(now, {server.host.addresses[0], stranger}, backlog);
    server.endpoint->poll(now);
  }
  EXPECT_EQ(server.get_counters().failed_handshakes, HandshakeAcceptor::kMinHandshakesPerSecond / 5);
}

TEST_F(HandshakeAcceptorTest, FloodFromOneAddressLeavesRoomForAnother) {
  enqueue_handshakes(stranger, 2000, invalid_hello);
  const uint64_t dropped_count = server.get_counters().dropped_handshakes;
  EXPECT_EQ(dropped_count, 2000 - HandshakeAcceptor::kMaxQueuedHandshakes / 2);
  enqueue_handshakes(make_test_address(10), HandshakeAcceptor::kQueueShare, client_hello);
  EXPECT_EQ(server.get_counters().dropped_handshakes, dropped_count);
}

TEST_F(HandshakeAcceptorTest, QueueIsBounded) {
  for (uint8_t host = 10; host < 50; ++host) enqueue_handshakes(make_test_address(host), 30, client_hello);
  EXPECT_EQ(server.get_counters().dropped_handshakes, 40 * 30 - HandshakeAcceptor::kMaxQueuedHandshakes);
}

TEST_F(HandshakeAcceptorTest, OldestHalfOpenHandshakesAreEvictedAndTheRestTimeOut) {
  for (int step = 0; step < 5; ++step) {
    enqueue_handshakes(stranger, 420, client_hello);
    network.run_for(500ms);
  }
  EXPECT_EQ(server.get_counters().dropped_handshakes, 5 * 420 - HandshakeAcceptor::kMaxHalfOpenHandshakes);
  network.run_for(HandshakeAcceptor::kHalfOpenTimeout);
  EXPECT_EQ(server.get_counters().failed_handshakes, HandshakeAcceptor::kMaxHalfOpenHandshakes);
  EXPECT_EQ(poll_server(), kNever);
}

TEST_F(HandshakeAcceptorTest, ReplayedClientHelloGetsABoundedNumberOfReplies) {
  const HandshakeHeader header = fetch_cookie(stranger);
  deliver_flight(stranger, header, client_hello);
  poll_server();
  EXPECT_FALSE(deliver_flight(stranger, header, client_hello).empty());
  for (int index = 0; index < 200; ++index) deliver_flight(stranger, header, client_hello);
  EXPECT_TRUE(deliver_flight(stranger, header, client_hello).empty());
}

TEST_F(HandshakeAcceptorTest, ReplayOfAWholeSessionCreatesNoConnection) {
  connect().connection->close();
  network.run_for(1s);
  for (const SentDatagram& sent : std::exchange(network.history, {})) {
    network.inject_datagram(sent);
    network.run_for(100ms);
  }
  EXPECT_EQ(server.accepted.size(), 1);
}

TEST_F(HandshakeAcceptorTest, EarlyMessagesAreBounded) {
  RecordingHandler& dialler = client.dial(server);
  dialler.connect_action = [&] {
    for (int index = 0; index < 100; ++index) dialler.send_text(std::string(1000, 'x'));
  };
  network.run_for(1s);
  EXPECT_GT(server.accepted.at(0).messages.size(), 25);
  EXPECT_LE(server.accepted.at(0).messages.size(), HandshakeAcceptor::kMaxEarlyBytes / 1000);
}

TEST_F(HandshakeAcceptorTest, UnencryptedAlertDoesNotEndAHandshake) {
  network.filter = [&](SentDatagram& sent) {
    const auto parsed = HandshakeDatagram::parse(Datagram::from_bytes(sent.bytes));
    if (!parsed || parsed->header.flight != Flight::kClientFinished) return true;
    HandshakeHeader header = parsed->header;
    header.connection_id = get_opposite_id(header.connection_id);
    header.flight = Flight::kAlert;
    send_flight(server.host, {sent.destination, sent.source}, header, Buffer{21, 3, 3, 0, 2, 2, 42}, 1);
    return true;
  };
  EXPECT_EQ(connect().close_reason, std::nullopt);
}

}  // namespace
}  // namespace feedrelay
