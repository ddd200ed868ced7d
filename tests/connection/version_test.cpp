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

const std::string kReason = "\x33protocol_version_1_unsupported_upgrade_to_version_2";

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

  // Connects as version 1 does, sends `request`, and returns the messages that answer it.
  std::vector<std::string> exchange_old_request(const std::string& request) {
    SSL_CTX_set_alpn_protos(client.credentials.get_tls_context(), nullptr, 0);
    TlsSession tls(client.credentials, ConnectionId{next_id_ + 1});
    HandshakeHeader header{.connection_id = ConnectionId{next_id_}, .flight = Flight::kClientHello};
    next_id_ += 2;
    header.cookie = exchange_flight(header, Buffer{0}).header.cookie;
    const HandshakeDatagram server_hello = exchange_flight(header, tls.process_flight({}).output);
    header.flight = Flight::kClientFinished;
    header.session_id = server_hello.header.session_id;
    send_flight(client.host, route_, header, tls.process_flight(server_hello.fragment).output, 1);

    const HandshakeResult result = tls.export_result(1).value();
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
