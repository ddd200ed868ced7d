// A context without ALPN makes the handshake of protocol version 1.
#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include "core/security/protocol_version.h"
#include "core/wire/control_datagram.h"
#include "core/wire/handshake_datagram.h"
#include "tests/support/test_endpoint.h"
#include "transport/connection/connection_frames.h"
#include "transport/connection/tls_session.h"

namespace feedrelay {
namespace {

Buffer create_alpn_list(int version) {
  const std::string list = version == 1 ? "" : "\013feedrelay/" + std::to_string(version);
  return {list.begin(), list.end()};
}

class VersionTest : public testing::Test, public EndpointPair {
 protected:
  VersionTest() { client.host.node = nullptr; }

  // Returns the server's first answer.
  HandshakeDatagram exchange_flight(const HandshakeHeader& header, Bytes flight) {
    network.history.clear();
    send_flight(client.host, route_, header, flight, 1);
    network.run_for(100ms);
    return HandshakeDatagram::parse(Datagram::from_bytes(network.history.at(1).bytes)).value();
  }

  // Completes a handshake of `version`, and returns the reason of the Close frame that answers it.
  std::optional<CloseReason> dial_with_version(int version) {
    const Buffer alpn_list = create_alpn_list(version);
    SSL_CTX_set_alpn_protos(client.credentials.get_tls_context(), alpn_list.data(), alpn_list.size());
    TlsSession tls(client.credentials, ConnectionId{next_id_ + 1});
    HandshakeHeader header{.connection_id = ConnectionId{next_id_}, .flight = Flight::kClientHello};
    next_id_ += 2;
    header.cookie = exchange_flight(header, Buffer{0}).header.cookie;
    const HandshakeDatagram server_hello = exchange_flight(header, tls.process_flight({}).output);
    header.flight = Flight::kClientFinished;
    header.session_id = server_hello.header.session_id;
    send_flight(client.host, route_, header, tls.process_flight(server_hello.fragment).output, 1);
    network.history.clear();
    network.run_for(100ms);

    const HandshakeResult result = tls.export_result(1).value();
    EXPECT_EQ(result.protocol_version, version);
    std::array<uint8_t, kMaxDatagramBytes> storage;
    for (const SentDatagram& sent : network.history) {
      const Datagram datagram = Datagram::from_bytes(sent.bytes);
      const std::optional<ControlHeader> reply_header = ControlHeader::parse(datagram);
      if (!reply_header) continue;
      const Bytes reply =
          ControlCipher(result.receive_keys.control_secrets[0]).open(*reply_header, datagram, storage.data());
      if (const auto frame = decode_message<CloseFrame>(reply)) return frame->reason;
    }
    return std::nullopt;
  }

 private:
  const Route route_{.remote = server.host.addresses[0]};
  uint64_t next_id_ = 2;
};

TEST_F(VersionTest, AnAcceptorClosesTheConnectionOfEachOlderVersion) {
  for (int version = 1; version < kProtocolVersion; ++version)
    EXPECT_EQ(dial_with_version(version), CloseReason::kVersionMismatch) << version;
  EXPECT_TRUE(server.accepted.empty());
  EXPECT_EQ(server.get_counters().failed_handshakes, kProtocolVersion - 1);
  EXPECT_EQ(dial_with_version(kProtocolVersion), std::nullopt);
  EXPECT_EQ(server.accepted.size(), 1);
  EXPECT_EQ(server.get_counters().refusal_times.size(), kProtocolVersion - 1);
}

TEST_F(VersionTest, BothEndsLearnThePeersReleaseAndTheCommonCapabilities) {
  TlsSession dialler(client.credentials, ConnectionId{3}, {}, {"1.0", 0b011});
  TlsSession acceptor(server.credentials, ConnectionId{2}, {}, {"1.1", 0b110});
  const Buffer server_hello = acceptor.process_flight(dialler.process_flight({}).output).output;
  ASSERT_EQ(acceptor.process_flight(dialler.process_flight(server_hello).output).status, TlsSession::Status::kComplete);
  EXPECT_EQ(dialler.export_result(1).value().peer_version, (SoftwareVersion{"1.1", 0b010}));
  EXPECT_EQ(acceptor.export_result(1).value().peer_version, (SoftwareVersion{"1.0", 0b010}));
}

TEST_F(VersionTest, AnAcceptorCountsAClientsVersionWhileItIsConnected) {
  client.restart();
  const PeerVersion expected{client.credentials.get_identity().name, false, kProtocolVersion,
                             get_own_version().release};
  for (int round = 0; round < 2; ++round) {  // The second handshake is a resumed one.
    const RecordingHandler& dialler = client.dial(server);
    network.run_for(1s);
    EXPECT_EQ(server.get_counters().client_connections, (std::map<PeerVersion, uint32_t>{{expected, 1}}));
    dialler.connection->close();
    network.run_for(1s);
    EXPECT_TRUE(server.get_counters().client_connections.empty());
  }
}

TEST(AppendedFields, AMessageOfAnEarlierOrALaterReleaseIsDecoded) {
  Buffer message = encode_message(SoftwareVersion{"1.0", 5});
  message.push_back(42);
  EXPECT_EQ(decode_message<SoftwareVersion>(message), (SoftwareVersion{"1.0", 5}));
  message.resize(message.size() - 2);
  EXPECT_EQ(decode_message<SoftwareVersion>(message), (SoftwareVersion{"1.0", 0}));
  message.push_back(0x80);
  EXPECT_EQ(decode_message<SoftwareVersion>(message), std::nullopt);
}

TEST_F(VersionTest, ADiallerRefusesAnAcceptorOfThePreviousVersion) {
  client.restart();
  const auto select_previous_version = [](SSL*, const uint8_t** selected, uint8_t* selected_size,
                                          const uint8_t* offered, unsigned offered_size, void*) {
    static const Buffer kOwnList = create_alpn_list(kProtocolVersion - 1);
    EXPECT_EQ(SSL_select_next_proto(const_cast<uint8_t**>(selected), selected_size, kOwnList.data(), kOwnList.size(),
                                    offered, offered_size),
              OPENSSL_NPN_NEGOTIATED);
    return SSL_TLSEXT_ERR_OK;
  };
  SSL_CTX_set_alpn_select_cb(server.credentials.get_tls_context(), select_previous_version, nullptr);
  const RecordingHandler& dialler = client.dial(server);
  network.run_for(1s);
  EXPECT_EQ(dialler.close_reason, CloseReason::kVersionMismatch);
  EXPECT_TRUE(server.accepted.empty());
}

TEST_F(VersionTest, ADiallerRefusesAnOldAcceptor) {
  client.restart();
  SSL_CTX_set_alpn_select_cb(server.credentials.get_tls_context(), nullptr, nullptr);
  const RecordingHandler& dialler = client.dial(server);
  network.run_for(1s);
  EXPECT_EQ(dialler.close_reason, CloseReason::kVersionMismatch);
  EXPECT_TRUE(server.accepted.empty());
}

}  // namespace
}  // namespace feedrelay
