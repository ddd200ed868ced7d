// A context without ALPN makes the handshake of protocol version 1.
#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include "connection/tls_session.h"
#include "tests/support/test_endpoint.h"
#include "wire/control_datagram.h"
#include "wire/handshake_datagram.h"

namespace feedrelay {
namespace {

using namespace std::string_literals;

const std::string kReason = "\x33protocol_version_1_unsupported_upgrade_to_version_3";
const std::string kVersion2Reason = "\x33protocol_version_2_unsupported_upgrade_to_version_3";
const Buffer kVersion2AlpnList{11, 'f', 'e', 'e', 'd', 'r', 'e', 'l', 'a', 'y', '/', '2'};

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

  // Connects with `alpn_list`, sends `request`, and returns the messages that answer it.
  std::vector<std::string> exchange_old_request(const std::string& request, Bytes alpn_list = {}) {
    SSL_CTX_set_alpn_protos(client.credentials.get_tls_context(), alpn_list.data(), alpn_list.size());
    TlsSession tls(client.credentials, ConnectionId{next_id_ + 1});
    HandshakeHeader header{.connection_id = ConnectionId{next_id_}, .flight = Flight::kClientHello};
    next_id_ += 2;
    header.cookie = exchange_flight(header, Buffer{0}).header.cookie;
    const HandshakeDatagram server_hello = exchange_flight(header, tls.process_flight({}).output);
    header.flight = Flight::kClientFinished;
    header.session_id = server_hello.header.session_id;
    send_flight(client.host, route_, header, tls.process_flight(server_hello.fragment).output, 1);

    const HandshakeResult result = tls.export_result(1).value();
    EXPECT_EQ(result.protocol_version, alpn_list.empty() ? 1 : 2);
    std::array<uint8_t, kMaxDatagramBytes> storage;
    const Datagram sealed =
        ControlCipher(result.send_keys.control_secrets[0])
            .seal({.connection_id = header.connection_id}, Buffer(request.begin(), request.end()), storage.data());
    client.host.send(route_, {&sealed, 1});
    network.history.clear();
    network.run_for(100ms);
    std::vector<std::string> replies;
    for (const SentDatagram& sent : network.history) {
      const Datagram datagram = Datagram::from_bytes(sent.bytes);
      const ControlHeader reply_header = ControlHeader::parse(datagram).value();
      const Bytes reply =
          ControlCipher(result.receive_keys.control_secrets[0]).open(reply_header, datagram, storage.data());
      if (!reply_header.is_frame) replies.emplace_back(reply.begin(), reply.end());
    }
    return replies;
  }

 private:
  const Route route_{.remote = server.host.addresses[0]};
  uint64_t next_id_ = 2;
};

// The requests are version 1's PlacementRequest, PublishRequest and first BulkFrame.
TEST_F(VersionTest, AnOldClientIsRefusedInItsOwnFormatWithBothVersions) {
  using Replies = std::vector<std::string>;
  EXPECT_EQ(exchange_old_request("\x20\x07\x03"
                                 "cam\0\0"s),
            Replies{"\x21\x07\x02" + kReason + "\0\0"s});
  EXPECT_EQ(exchange_old_request("\x03\x03"
                                 "cam\x05"),
            Replies{"\x04\x02" + kReason + "\x01\x80\xa8\xd6\xb9\x07\0\0"s});
  EXPECT_EQ(exchange_old_request(std::string(1, '\x40') + std::string(12, '\0')),
            Replies{std::string(1, '\x40') + std::string(20, '\0') + "\x35" + std::string(7, '\0') + "\x44" + kReason});
  EXPECT_EQ(exchange_old_request("\x02"), Replies{});
  EXPECT_TRUE(server.accepted.empty());
  EXPECT_EQ(server.get_counters().failed_handshakes, 4);
}

TEST_F(VersionTest, AVersion2ClientIsRefusedInItsOwnFormatWithBothVersions) {
  using Replies = std::vector<std::string>;
  EXPECT_EQ(exchange_old_request("\x20\x07\x03"
                                 "cam\0\0"s,
                                 kVersion2AlpnList),
            Replies{"\x21\x07\x02" + kVersion2Reason + "\0\0"s});
  const Replies replies = exchange_old_request(
      "\x03\x03"
      "cam\x05\0\x42"s,
      kVersion2AlpnList);
  ASSERT_EQ(replies.size(), 1);
  EXPECT_TRUE(replies[0].starts_with("\x04\x02" + kVersion2Reason + "\x01\x80\xa8\xd6\xb9\x07\0\0\x42"s));
  EXPECT_TRUE(replies[0].ends_with(std::string(7, '\0')));
  EXPECT_TRUE(server.accepted.empty());
}

TEST_F(VersionTest, ADiallerRefusesAVersion2Acceptor) {
  client.restart();
  const auto select_version_2 = [](SSL*, const uint8_t** selected, uint8_t* selected_size, const uint8_t* offered,
                                   unsigned offered_size, void*) {
    EXPECT_EQ(SSL_select_next_proto(const_cast<uint8_t**>(selected), selected_size, kVersion2AlpnList.data(),
                                    kVersion2AlpnList.size(), offered, offered_size),
              OPENSSL_NPN_NEGOTIATED);
    return SSL_TLSEXT_ERR_OK;
  };
  SSL_CTX_set_alpn_select_cb(server.credentials.get_tls_context(), select_version_2, nullptr);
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
