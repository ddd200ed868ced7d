#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include "core/wire/handshake_datagram.h"
#include "tests/support/test_endpoint.h"

namespace feedrelay {
namespace {

using Messages = std::vector<std::string>;

bool has_flight(const SentDatagram& sent, Flight flight) {
  const auto parsed = HandshakeDatagram::parse(Datagram::from_bytes(sent.bytes));
  return parsed && parsed->header.flight == flight;
}

// Sends a request as soon as the connection allows it.
RecordingHandler& dial_with_request(EndpointPair& pair, const DialOptions& options) {
  RecordingHandler& dialler = pair.client.dial(options);
  dialler.connect_action = [&dialler] { dialler.send_text("request"); };
  return dialler;
}

class HandshakeTest : public testing::Test, public EndpointPair {
 protected:
  std::optional<CloseReason> dial_until_closed(const DialOptions& dial_options) {
    RecordingHandler& dialler = client.dial(dial_options);
    network.run_until([&] { return dialler.close_reason.has_value(); });
    return dialler.close_reason;
  }
  static void replace_credentials(TestEndpoint& endpoint, const Credentials& credentials) {
    endpoint.credentials = credentials;
    endpoint.restart();
  }

  DialOptions options = TestEndpoint::make_dial_options(server);
};

TEST_F(HandshakeTest, FirstRequestIsAnsweredAfterThreeRoundTrips) {
  RecordingHandler& dialler = dial_with_request(*this, options);
  EXPECT_FALSE(dialler.connection->is_established());
  ASSERT_TRUE(network.run_until([&] { return !server.accepted.empty(); }));
  EXPECT_EQ(server.accepted[0].messages, Messages{"request"});
  server.accepted[0].send_text("answer");
  ASSERT_TRUE(network.run_until([&] { return !dialler.messages.empty(); }));

  EXPECT_EQ(dialler.connect_time, Instant{80ms});
  EXPECT_EQ(network.get_time(), Instant{120ms});
  EXPECT_EQ(dialler.connection->get_peer().name, "server");
  EXPECT_EQ(server.accepted[0].connection->get_peer().serial, client.credentials.get_identity().serial);
  EXPECT_EQ(client.get_counters().completed_handshakes, 1);
  EXPECT_EQ(server.get_counters().completed_handshakes, 1);
}

TEST_F(HandshakeTest, ProbeWaitsAtTheCookieAndThenConnectsInOneRoundTrip) {
  options.is_probe = true;
  RecordingHandler& dialler = client.dial(options);
  dialler.connection->start_handshake(network.get_time());  // Has no effect before the cookie.
  network.run_for(100ms);
  network.history.clear();
  network.run_for(4890ms);
  EXPECT_EQ(dialler.reachable_count, 1);
  EXPECT_TRUE(network.history.empty());

  const Instant start_time = network.get_time();
  dialler.connection->start_handshake(start_time);
  network.run_for(1s);
  EXPECT_EQ(dialler.connect_time, start_time + 40ms);
  EXPECT_EQ(server.get_counters().completed_handshakes, 1);
}

TEST_F(HandshakeTest, RotatingDialConnectsOnEitherPathWithASmallMtu) {
  options.rotates_paths = true;
  for (const SocketAddress& dead_address : server.host.addresses) {
    network.filter = [&](const SentDatagram& sent) {
      return sent.bytes.size() <= 548 && sent.destination != dead_address;
    };
    RecordingHandler& dialler = client.dial(options);
    network.run_for(4s);
    EXPECT_TRUE(dialler.connect_time);
  }
}

TEST_F(HandshakeTest, ConfirmedConnectionSendsNothingByItself) {
  connect();
  network.history.clear();
  network.run_for(10s);
  EXPECT_TRUE(network.history.empty());
}

TEST_F(HandshakeTest, DatagramsToTheAcceptorCarryTheWorkerIndex) {
  options.worker_index = 200;
  dial_with_request(*this, options);
  network.run_for(1s);
  ASSERT_EQ(server.accepted.size(), 1);
  for (const SentDatagram& sent : network.history) {
    EXPECT_EQ(sent.bytes[kWorkerByteOffset], sent.source == client.host.addresses[0] ? 200 : 0);
  }
}

TEST_F(HandshakeTest, MessagesSurviveTheLossOfTheLastFlight) {
  network.filter = [&](SentDatagram& sent) {
    return !has_flight(sent, Flight::kClientFinished) || network.get_time() > Instant{1s};
  };
  dial_with_request(*this, options);
  network.run_for(2s);
  ASSERT_EQ(server.accepted.size(), 1);
  EXPECT_EQ(server.accepted[0].messages, Messages{"request"});
}

TEST_F(HandshakeTest, LostConfirmationIsRepeated) {
  network.filter = [&](SentDatagram& sent) {
    return sent.get_type() != DatagramType::kControl || network.get_time() > Instant{1s};
  };
  const RecordingHandler& dialler = client.dial(options);
  network.run_for(10s);
  EXPECT_EQ(dialler.close_reason, std::nullopt);
  EXPECT_EQ(server.accepted.size(), 1);
}

TEST_F(HandshakeTest, OneWorkingPathIsEnough) {
  network.filter = [&](SentDatagram& sent) { return sent.destination != server.host.addresses[0]; };
  connect();
  EXPECT_EQ(server.accepted[0].connection->find_route(0), nullptr);
  EXPECT_NE(server.accepted[0].connection->find_route(1), nullptr);
}

TEST_F(HandshakeTest, LongGrantIsFragmentedIntoSmallDatagrams) {
  Grant grant;
  for (int index = 0; index < 160; ++index)
    grant.subscribe_feeds.push_back(fmt::format("venue-{:04}-camera-main", index));
  replace_credentials(client, issue_credentials(make_client_identity("client", grant)));
  Random random(1);
  network.filter = [&](SentDatagram& sent) { return sent.bytes.size() <= 900 && random.draw_fraction() > 0.3; };
  client.dial(options);
  ASSERT_TRUE(network.run_until([&] { return !server.accepted.empty(); }));
  EXPECT_EQ(server.accepted[0].connection->get_peer().grant.subscribe_feeds, grant.subscribe_feeds);
}

TEST(HandshakeFaultTest, LossDuplicationAndReorderingOnALongPathGiveOneConnection) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    SCOPED_TRACE(seed);
    EndpointPair pair;
    Random random(seed);
    pair.network.filter = [&](SentDatagram& sent) {
      sent.delay = random.draw_duration(300ms, 3s);
      if (random.draw_fraction() < 0.5) pair.network.inject_datagram(sent);
      sent.delay = random.draw_duration(250ms, 350ms);
      return random.draw_fraction() > 0.3;
    };
    RecordingHandler& dialler = pair.client.dial(pair.server);
    pair.network.run_for(12s);
    ASSERT_EQ(pair.server.accepted.size(), 1);
    ASSERT_EQ(dialler.close_reason, std::nullopt);
    pair.network.filter = {};
    dialler.send_text("request");
    pair.network.run_for(1s);
    EXPECT_EQ(pair.server.accepted[0].messages, Messages{"request"});
  }
}

// A join takes two handshakes, each followed by a round trip. Both within 500 ms leaves 210 ms for each handshake.
TEST(HandshakeFaultTest, HandshakeOnOnePathIsFastUnderLoss) {
  EndpointPair pair;
  Random random(7);
  pair.network.filter = [&](SentDatagram& /*sent*/) { return random.draw_fraction() > 0.05; };
  DialOptions options = TestEndpoint::make_dial_options(pair.server);
  options.routes.resize(1);
  int slow_count = 0;
  for (size_t index = 0; index < 300; ++index) {
    const Instant start_time = pair.network.get_time();
    pair.client.dial(options);
    ASSERT_TRUE(pair.network.run_until([&] { return pair.server.accepted.size() > index; }));
    if (pair.network.get_time() - start_time > 210ms) ++slow_count;
  }
  EXPECT_LE(slow_count, 1);
}

TEST(HandshakeFaultTest, SameSeedsGiveTheSameDatagramSizesAndOrder) {
  const auto record_trace = [] {
    EndpointPair pair;
    Random random(3);
    pair.network.filter = [&](SentDatagram& /*sent*/) { return random.draw_fraction() > 0.4; };
    for (int index = 0; index < 20; ++index) pair.client.dial(pair.server);
    pair.network.run_for(30s);
    std::vector<std::pair<size_t, ConnectionId>> trace;
    trace.reserve(pair.network.history.size());
    for (const SentDatagram& sent : pair.network.history) {
      trace.emplace_back(sent.bytes.size(), load_integer<ConnectionId>(&sent.bytes[kConnectionIdOffset]));
    }
    return trace;
  };
  EXPECT_EQ(record_trace(), record_trace());
}

TEST_F(HandshakeTest, SilentPeerTimesOut) {
  server.host.node = nullptr;
  EXPECT_EQ(dial_until_closed(options), CloseReason::kHandshakeTimeout);
  EXPECT_EQ(network.get_time(), Instant{options.handshake_timeout});
  EXPECT_EQ(client.get_counters().failed_handshakes, 1);
}

TEST_F(HandshakeTest, NodeThatStartsLateIsReachedWithinOneInterval) {
  server.host.node = nullptr;
  client.dial(options);
  network.run_for(3s);
  server.restart();
  EXPECT_TRUE(network.run_until([&] { return !server.accepted.empty(); }, 400ms + 100ms));
}

TEST_F(HandshakeTest, AcceptorRestartBeforeTheServerHelloArrivesIsSurvived) {
  network.filter = [&](SentDatagram& sent) { return !has_flight(sent, Flight::kServerHello); };
  client.dial(options);
  network.run_for(200ms);
  server.restart();
  network.filter = {};
  EXPECT_TRUE(network.run_until([&] { return !server.accepted.empty(); }, 1s));
}

TEST_F(HandshakeTest, WrongNameIsUntrustedAndLearnsNoCertificate) {
  options.peer_name = "other";
  EXPECT_EQ(dial_until_closed(options), CloseReason::kUntrusted);
  for (const SentDatagram& sent : network.history) EXPECT_FALSE(has_flight(sent, Flight::kClientFinished));
}

TEST_F(HandshakeTest, ClientCertificateCannotPoseAsANode) {
  replace_credentials(server, issue_credentials(make_client_identity("server")));
  EXPECT_EQ(dial_until_closed(options), CloseReason::kUntrusted);
}

TEST_F(HandshakeTest, AcceptorFromAnotherAuthorityIsUntrusted) {
  replace_credentials(server, issue_credentials(make_node_identity("server"), Authority::generate()));
  EXPECT_EQ(dial_until_closed(options), CloseReason::kUntrusted);
}

TEST_F(HandshakeTest, SignatureVerifiedForOneAuthorityIsNotValidForAnother) {
  connect();
  replace_credentials(client, issue_credentials(make_client_identity("client"), Authority::generate()));
  EXPECT_EQ(dial_until_closed(options), CloseReason::kUntrusted);
  EXPECT_EQ(server.get_counters().failed_handshakes, 0);
}

TEST_F(HandshakeTest, DiallerFromAnotherAuthorityIsToldThatItIsUntrusted) {
  const Credentials foreign = issue_credentials(make_client_identity("client"), Authority::generate());
  // This dialler accepts any acceptor, so that the acceptor gets to see its certificate.
  SSL_CTX_set_cert_verify_callback(
      foreign.get_tls_context(), [](X509_STORE_CTX*, void*) { return 1; }, nullptr);
  replace_credentials(client, foreign);
  EXPECT_EQ(dial_until_closed(options), CloseReason::kUntrusted);
  EXPECT_TRUE(server.accepted.empty());
  EXPECT_EQ(server.get_counters().failed_handshakes, 1);
}

TEST_F(HandshakeTest, ExpiredAcceptorIsRefused) {
  network.run_for(2h);
  replace_credentials(server,
                      issue_credentials({.name = "server", .is_node = true, .expiry = kTestStartWallTime + 1h}));
  EXPECT_EQ(dial_until_closed(options), CloseReason::kExpired);
  EXPECT_TRUE(server.accepted.empty());
}

TEST_F(HandshakeTest, ExpiredDiallerIsRefusedEvenIfItsOwnClockIsBehind) {
  Environment environment =
      make_environment(client.host, issue_credentials({.name = "client", .expiry = kTestStartWallTime - 1h}));
  environment.start_wall_time -= 2h;
  client.endpoint.emplace(environment);
  EXPECT_EQ(dial_until_closed(options), CloseReason::kExpired);
  EXPECT_TRUE(server.accepted.empty());
  EXPECT_EQ(server.get_counters().failed_handshakes, 1);
}

TEST_F(HandshakeTest, RevokedDiallerIsRefused) {
  server.endpoint->set_revoked_serials(network.get_time(), {"ff", client.credentials.get_identity().serial, "00"});
  EXPECT_EQ(dial_until_closed(options), CloseReason::kRevoked);
  EXPECT_TRUE(server.accepted.empty());
}

TEST_F(HandshakeTest, RevokedAcceptorIsRefused) {
  client.endpoint->set_revoked_serials(network.get_time(), {server.credentials.get_identity().serial});
  EXPECT_EQ(dial_until_closed(options), CloseReason::kPeerRevoked);
}

TEST_F(HandshakeTest, NullHandlerClosesTheConnection) {
  server.is_refusing = true;
  const RecordingHandler& dialler = dial_with_request(*this, options);
  network.run_for(1s);
  EXPECT_EQ(dialler.close_reason, CloseReason::kClosedByPeer);
  EXPECT_TRUE(server.accepted.at(0).messages.empty());
}

TEST_F(HandshakeTest, ClosingWhileDiallingEndsTrafficAndCallbacks) {
  const RecordingHandler& dialler = client.dial(options);
  network.run_for(50ms);
  dialler.connection->close();
  network.run_for(10s);
  EXPECT_FALSE(dialler.connect_time || dialler.close_reason);
  EXPECT_EQ(server.endpoint->poll(network.get_time()), kNever);
  EXPECT_EQ(client.endpoint->poll(network.get_time()), kNever);
}

TEST_F(HandshakeTest, NatThatChangesEveryPortCausesBoundedTraffic) {
  uint16_t next_port = 1;
  network.filter = [&](SentDatagram& sent) {
    if (sent.source == client.host.addresses[0]) {
      sent.source.port = next_port++;
    } else {
      sent.destination = client.host.addresses[0];
    }
    return true;
  };
  EXPECT_EQ(dial_until_closed(options), CloseReason::kHandshakeTimeout);
  EXPECT_LT(network.history.size(), 400);
}

}  // namespace
}  // namespace feedrelay
