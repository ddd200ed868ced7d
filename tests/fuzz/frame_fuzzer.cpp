// What an authenticated peer sends to the connection itself (tickets, delegations, revocations and MTU frames), and
// tokens. Nothing crashes either end, revokes a certificate, or makes the acceptor mistake who has dialled it.
#include <spdlog/spdlog.h>

#include "tests/support/fuzzed_fields.h"
#include "tests/support/test_endpoint.h"
#include "transport/connection/connection_frames.h"
#include "transport/connection/secure_connection.h"

namespace feedrelay {
namespace {

template <class Frame>
Buffer change_fields(FuzzedDataProvider& input, Frame frame) {
  FieldFuzzer fuzzer(input);
  frame.visit_fields(fuzzer);
  return encode_message(frame);
}

Buffer create_frame(FuzzedDataProvider& input, const ResumptionTicket& ticket) {
  const auto kind = input.ConsumeIntegralInRange(0, 2);
  if (kind == 0) return change_fields(input, TicketFrame{ticket});
  if (kind == 1) return change_fields(input, RevocationFrame{.entries = {{"serial"}}});
  return input.ConsumeBytes<uint8_t>(input.ConsumeIntegralInRange<size_t>(1, kMaxMessageBytes));
}

void run_frames(FuzzedDataProvider& input) {
  static const Credentials kClient = issue_credentials(make_client_identity("client"));
  static const Credentials kServer = issue_credentials(make_node_identity("server"));
  static const Credentials kEdge = issue_credentials(make_node_identity("edge"));
  TestNetwork network;
  TestEndpoint client(network, {make_test_address(1)}, kClient);
  TestEndpoint server(network, {make_test_address(2)}, kServer);
  TestEndpoint edge(network, {make_test_address(3)}, kEdge);
  const auto dial = [&](const TestEndpoint& acceptor) {
    DialOptions options = TestEndpoint::make_dial_options(acceptor);
    options.accepts_delegated_tickets = true;
    RecordingHandler& handler = client.dial(options);
    network.run_for(200ms);
    return &handler;
  };
  const std::array ends{dial(server), &server.accepted.at(0)};

  const TokenKeys edge_keys(kEdge);
  const Identity& issuer = kServer.get_identity();
  const ResumptionTicket ticket = issue_ticket(issuer, kEdge.get_identity(), edge_keys.derive_key(issuer),
                                               kClient.get_identity(), kTestStartWallTime)
                                      .value();
  for (int step = 0; step < 16 && input.remaining_bytes() > 0; ++step) {
    Connection* const sender = ends[input.ConsumeBool() ? 1 : 0]->connection;
    const Buffer frame = create_frame(input, ticket);
    if (sender == nullptr || frame.empty() || frame.size() > kMaxMessageBytes) continue;
    FEEDRELAY_CHECK(!edge_keys.open_token(frame, kTestStartWallTime));
    static_cast<SecureConnection*>(sender)->send_frames_once(std::array{frame});
    sender->send_message(0, Buffer(kMaxMessageBytes, 1));
    network.run_for(input.ConsumeIntegral<uint8_t>() * 4ms);
  }
  dial(input.ConsumeBool() ? server : edge);
  for (const RecordingHandler& handler : edge.accepted) {
    if (handler.connection != nullptr)
      FEEDRELAY_CHECK(handler.connection->get_peer().serial == kClient.get_identity().serial);
  }
  FEEDRELAY_CHECK(kClient.get_revocations().get_size() == 0 && kServer.get_revocations().get_size() == 0);
}

}  // namespace
}  // namespace feedrelay

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  FuzzedDataProvider input(data, size);
  feedrelay::run_frames(input);
  return 0;
}
