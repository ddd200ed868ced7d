#include <gtest/gtest.h>

#include <numeric>

#include "core/wire/media_key.h"
#include "tests/support/test_endpoint.h"
#include "tests/support/test_feed.h"

namespace feedrelay {
namespace {

using Messages = std::vector<std::string>;
using Sequences = std::vector<Sequence>;

// Sends the sequence numbers from 0 to `packet_count` - 1.
void send_packets(const RecordingHandler& sender, size_t path_index, size_t packet_count, Bytes trailing_message = {}) {
  std::vector<PacketRef> references;
  std::vector<const Packet*> packets;
  for (Sequence sequence = 0; sequence < packet_count; ++sequence) {
    references.push_back(Packet::seal({.epoch = EpochId{1}, .sequence = sequence}, Buffer(1316), MediaKey::generate()));
    packets.push_back(references.back().get());
  }
  sender.connection->send_media(path_index, packets, trailing_message);
}

class ConnectionTest : public testing::Test, public EndpointPair {
 protected:
  void run_one_way() { network.run_for(network.one_way_delay); }
  void rebind_client() { client.host.addresses = {make_test_address(1, 9001)}; }

  RecordingHandler& dialler = connect();
  RecordingHandler& acceptor = server.accepted.back();
};

TEST_F(ConnectionTest, MessagesArriveOnTheirPathInBothDirections) {
  for (size_t path_index = 0; path_index < 2; ++path_index) {
    dialler.send_text("up", path_index);
    acceptor.send_text("down", path_index);
    run_one_way();
    EXPECT_EQ(dialler.last_path_index, path_index);
    EXPECT_EQ(acceptor.last_path_index, path_index);
    EXPECT_EQ(network.history.back().source, server.host.addresses[path_index]);
  }
  dialler.send_text("no such path", 2);
  run_one_way();
  EXPECT_EQ(acceptor.messages, (Messages{"up", "up"}));
  EXPECT_EQ(dialler.messages, (Messages{"down", "down"}));
}

TEST_F(ConnectionTest, BatchOfLargestMessagesIsEncryptedAndAsLargeAsMedia) {
  const Buffer message(kMaxMessageBytes, 'x');
  dialler.connection->send_messages(0, std::vector<Bytes>(100, message));
  const Buffer datagram = network.history.back().bytes;
  EXPECT_LT(std::count(datagram.begin(), datagram.end(), 'x'), 50);
  send_packets(dialler, 0, 1);
  EXPECT_EQ(network.history.back().bytes.size(), datagram.size());
  run_one_way();
  EXPECT_EQ(acceptor.messages, Messages(100, std::string(kMaxMessageBytes, 'x')));
}

TEST_F(ConnectionTest, AnOversizedMessageIsDroppedAlone) {
  const Buffer small_message{'a'};
  for (const size_t size : {kMaxMessageBytes + 1, 100 * kMaxMessageBytes}) {
    const Buffer large_message(size, 'x');
    const PacketRef packet = make_test_packet(EpochId{1}, size, 0s, false, 8);
    dialler.connection->send_messages(0, std::vector<Bytes>{small_message, large_message, small_message});
    dialler.connection->send_message(0, large_message);
    dialler.connection->send_unsplit_message(0, large_message);
    dialler.connection->send_media(0, std::array{packet.get()}, large_message);
  }
  acceptor.connection->enable_media_input();
  run_one_way();
  EXPECT_EQ(acceptor.messages, Messages(4, "a"));
  EXPECT_EQ(acceptor.sequences.size(), 2);
}

TEST_F(ConnectionTest, ReplayedMessageIsCountedAndDropped) {
  dialler.send_text("once");
  network.inject_datagram(network.history.back());
  run_one_way();
  EXPECT_EQ(acceptor.messages, Messages{"once"});
  EXPECT_EQ(server.get_counters().replayed_datagrams, 1);
}

TEST_F(ConnectionTest, EveryBitOfAMessageOrPacketIsAuthenticated) {
  acceptor.connection->enable_media_input();
  // The first measurement of the MTU would otherwise accompany the packet.
  dialler.connection->probe_mtu(0);
  network.run_for(100ms);
  network.filter = [&](SentDatagram& sent) {
    for (size_t bit = 0; bit < sent.bytes.size() * 8; ++bit) {
      SentDatagram corrupted = sent;
      corrupted.bytes[bit / 8] ^= 1 << (bit % 8);
      network.inject_datagram(corrupted);
    }
    return true;
  };
  send_packets(dialler, 0, 1, Buffer{'a'});
  network.history.clear();
  run_one_way();
  EXPECT_EQ(acceptor.messages, Messages{"a"});
  EXPECT_EQ(acceptor.sequences, Sequences{0});
  EXPECT_TRUE(network.history.empty());
  const EndpointCounters& counters = server.get_counters();
  EXPECT_EQ(counters.malformed_datagrams + counters.unauthenticated_datagrams + counters.replayed_datagrams,
            (1359 + 36) * 8);
}

TEST_F(ConnectionTest, ReflectedDatagramsAreRejected) {
  dialler.connection->enable_media_input();
  network.filter = [](SentDatagram& sent) {
    std::swap(sent.source, sent.destination);
    if (sent.get_type() == DatagramType::kControl) sent.bytes[2] ^= 1;
    return true;
  };
  for (int index = 0; index < 20; ++index) send_packets(dialler, 0, 1, Buffer{'a'});
  run_one_way();
  EXPECT_TRUE(dialler.messages.empty());
  EXPECT_TRUE(dialler.sequences.empty());
}

TEST_F(ConnectionTest, MediaArrivesAsOneRunOnceEnabled) {
  send_packets(acceptor, 1, 3);
  run_one_way();
  EXPECT_EQ(dialler.media_call_count, 0);

  dialler.connection->enable_media_input();
  send_packets(acceptor, 1, 100, Buffer{'a'});
  run_one_way();
  Sequences expected(100);
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(dialler.sequences, expected);
  EXPECT_EQ(dialler.media_call_count, 1);
  EXPECT_EQ(dialler.last_path_index, 1);
  EXPECT_EQ(dialler.messages, Messages{"a"});
}

TEST_F(ConnectionTest, TagOfAParsedPacketIsStillVerified) {
  dialler.connection->enable_media_input();
  send_packets(acceptor, 0, 2);
  const SentDatagram sent = network.history.back();
  Datagram authentic = Datagram::from_bytes(sent.bytes);
  const PacketRef packet = Packet::parse(authentic.body);
  authentic.packet = packet.get();
  Datagram forged = authentic;
  forged.tag = Datagram::from_bytes(network.history.end()[-2].bytes).tag;
  client.endpoint->receive(network.get_time(), {sent.destination, sent.source}, std::array{forged, authentic});
  EXPECT_EQ(dialler.sequences, Sequences{1});
}

TEST_F(ConnectionTest, NewestEnabledConnectionReceivesMediaUntilItCloses) {
  dialler.connection->enable_media_input();
  RecordingHandler& second_dialler = client.dial(server);
  second_dialler.connection->enable_media_input();
  network.run_for(1s);
  send_packets(acceptor, 0, 1);
  send_packets(server.accepted.back(), 0, 2);
  run_one_way();
  EXPECT_EQ(second_dialler.sequences, (Sequences{0, 1}));
  EXPECT_TRUE(dialler.sequences.empty());

  second_dialler.connection->close();
  send_packets(acceptor, 0, 1);
  run_one_way();
  EXPECT_EQ(dialler.sequences, Sequences{0});
}

TEST_F(ConnectionTest, PathsWithOneRemoteAddressAreToldApartByTheLocalAddress) {
  client.host.addresses.push_back(make_test_address(4));
  const SocketAddress remote = server.host.addresses[0];
  RecordingHandler& bonded =
      client.dial({.peer_name = "server", .routes = {{client.host.addresses[1], remote}, {{}, remote}}});
  bonded.connection->enable_media_input();
  network.run_for(1s);
  for (size_t path_index = 0; path_index < 2; ++path_index) {
    send_packets(server.accepted.back(), path_index, 1);
    run_one_way();
    EXPECT_EQ(bonded.media_call_count, path_index + 1);
    EXPECT_EQ(bonded.last_path_index, path_index);
  }
}

TEST_F(ConnectionTest, TwoNodesMayDialEachOtherOnTheSameAddresses) {
  TestEndpoint gateway(network, {make_test_address(5)}, issue_credentials(make_node_identity("gateway")));
  RecordingHandler& at_gateway = gateway.dial(server);
  RecordingHandler& at_server = server.dial(gateway);
  at_gateway.connection->enable_media_input();
  at_server.connection->enable_media_input();
  network.run_for(1s);
  send_packets(server.accepted.back(), 0, 1);
  send_packets(gateway.accepted.back(), 0, 2);
  run_one_way();
  EXPECT_EQ(at_gateway.sequences, Sequences{0});
  EXPECT_EQ(at_server.sequences, (Sequences{0, 1}));
}

TEST_F(ConnectionTest, RebindingTakesEffectAfterOneRoundTrip) {
  acceptor.connection->enable_media_input();
  rebind_client();
  dialler.send_text("moved");
  run_one_way();
  EXPECT_EQ(acceptor.messages, Messages{"moved"});
  EXPECT_EQ(acceptor.connection->find_route(0)->remote.port, 9000);
  network.run_for(2 * network.one_way_delay);
  EXPECT_EQ(acceptor.connection->find_route(0)->remote.port, 9001);
  EXPECT_EQ(acceptor.connection->find_route(1)->remote.port, 9000);

  acceptor.send_text("followed");
  send_packets(dialler, 0, 1);
  run_one_way();
  EXPECT_EQ(dialler.messages, Messages{"followed"});
  EXPECT_EQ(acceptor.sequences, Sequences{0});
}

TEST_F(ConnectionTest, DelayedMessageFromTheOldAddressCausesNoChallenge) {
  network.one_way_delay = 1s;
  dialler.send_text("delayed");
  network.one_way_delay = 20ms;
  rebind_client();
  dialler.send_text("moved");
  network.run_for(100ms);
  network.history.clear();
  network.run_for(2s);
  EXPECT_EQ(acceptor.messages, (Messages{"moved", "delayed"}));
  EXPECT_TRUE(network.history.empty());
}

TEST_F(ConnectionTest, AddressThatDoesNotAnswerGetsOneChallengeAndNoMedia) {
  const SocketAddress unvalidated = make_test_address(9);
  network.filter = [&](SentDatagram& sent) {
    if (sent.source == client.host.addresses[0]) sent.source = unvalidated;
    return true;
  };
  for (int index = 0; index < 10; ++index) dialler.send_text("from elsewhere");
  network.run_for(1s);
  send_packets(acceptor, 0, 10);
  EXPECT_EQ(std::count_if(network.history.begin(), network.history.end(),
                          [&](const SentDatagram& sent) { return sent.destination == unvalidated; }),
            1);
}

TEST_F(ConnectionTest, PathThatWasDownDuringTheHandshakeIsLearnedLater) {
  network.filter = [&](SentDatagram& sent) { return sent.destination != server.host.addresses[1]; };
  const RecordingHandler& second_dialler = connect();
  network.filter = {};
  second_dialler.send_text("probe", 1);
  network.run_for(3 * network.one_way_delay);
  const Route* route = server.accepted.back().connection->find_route(1);
  ASSERT_NE(route, nullptr);
  EXPECT_EQ(*route, (Route{server.host.addresses[1], client.host.addresses[0]}));
}

TEST_F(ConnectionTest, ClosingInsideACallbackEndsCallbacksAndTellsThePeer) {
  acceptor.message_action = [&] { acceptor.connection->close(); };
  dialler.send_text("first");
  dialler.send_text("second");
  network.run_for(1s);
  EXPECT_EQ(acceptor.messages, Messages{"first"});
  EXPECT_EQ(acceptor.close_reason, std::nullopt);
  EXPECT_EQ(dialler.close_reason, CloseReason::kClosedByPeer);
}

TEST_F(ConnectionTest, MediaPostponesTheIdleTimeout) {
  dialler.connection->enable_media_input();
  network.run_for(10s);
  send_packets(acceptor, 0, 1);
  run_one_way();
  server.restart();
  network.run_for(15s - 1ms);
  EXPECT_EQ(dialler.close_reason, std::nullopt);
  network.run_for(1ms);
  EXPECT_EQ(dialler.close_reason, CloseReason::kIdleTimeout);
}

TEST_F(ConnectionTest, RevocationClosesBothEndsOfThatConnectionOnly) {
  TestEndpoint other(network, {make_test_address(5)}, issue_credentials(make_client_identity("other")));
  const RecordingHandler& other_dialler = other.dial(server);
  network.run_for(1s);
  server.endpoint->set_revoked_serials(network.get_time(), {client.credentials.get_identity().serial});
  run_one_way();
  EXPECT_EQ(acceptor.close_reason, CloseReason::kRevoked);
  EXPECT_EQ(dialler.close_reason, CloseReason::kRevoked);
  EXPECT_EQ(other_dialler.close_reason, std::nullopt);
}

TEST_F(ConnectionTest, ExpiryClosesAnEstablishedConnection) {
  TestEndpoint other(network, {make_test_address(5)},
                     issue_credentials({.name = "other", .expiry = kTestStartWallTime + 7s}));
  const RecordingHandler& other_dialler = other.dial(server);
  ASSERT_TRUE(network.run_until([&] { return !server.accepted.empty() && server.accepted.back().close_reason; }));
  EXPECT_EQ(network.get_time(), Instant{7s});
  run_one_way();
  EXPECT_EQ(other_dialler.close_reason, CloseReason::kExpired);
  EXPECT_EQ(server.accepted.back().close_reason, CloseReason::kExpired);
}

}  // namespace
}  // namespace feedrelay
