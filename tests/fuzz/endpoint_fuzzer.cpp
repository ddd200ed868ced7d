// Two endpoints on a network that the input controls: it drops, delays, repeats, corrupts and truncates their
// datagrams. Whatever it does, at most one connection results, and each message arrives intact and at most once.
#include <fuzzer/FuzzedDataProvider.h>

#include "tests/support/test_endpoint.h"

namespace feedrelay {
namespace {

bool disturb_datagram(FuzzedDataProvider& input, TestNetwork& network, SentDatagram& sent) {
  const auto actions = input.ConsumeIntegral<uint8_t>();
  if ((actions & 1) != 0) network.inject_datagram(sent);
  if ((actions & 2) != 0) sent.delay = input.ConsumeIntegral<uint8_t>() * 4ms;
  if ((actions & 4) != 0) {
    const size_t offset = input.ConsumeIntegralInRange<size_t>(0, sent.bytes.size() - 1);
    sent.bytes[offset] ^= input.ConsumeIntegral<uint8_t>();
  }
  if ((actions & 8) != 0) sent.bytes.resize(input.ConsumeIntegralInRange<size_t>(0, 1600));
  if ((actions & 16) != 0) sent.source.port += input.ConsumeIntegralInRange<uint16_t>(0, 2);
  if ((actions & 0xe0) == 0xa0) std::swap(sent.source, sent.destination);
  return (actions & 0xe0) != 0xe0;
}

void check_messages(std::vector<std::string> received, const std::vector<std::string>& sent) {
  std::sort(received.begin(), received.end());
  FEEDRELAY_CHECK(std::includes(sent.begin(), sent.end(), received.begin(), received.end()));
}

}  // namespace
}  // namespace feedrelay

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace feedrelay;
  static const Credentials kClientCredentials = issue_credentials(make_client_identity("client"));
  static const Credentials kServerCredentials = issue_credentials(make_node_identity("server"));
  FuzzedDataProvider input(data, size);
  TestNetwork network;
  TestEndpoint client(network, {make_test_address(1), make_test_address(1, 9001)}, kClientCredentials);
  TestEndpoint server(network, {make_test_address(2), make_test_address(3)}, kServerCredentials);
  network.filter = [&](SentDatagram& sent) { return disturb_datagram(input, network, sent); };

  RecordingHandler& dialler = client.dial(server);
  const std::vector<std::string> messages{"a", "b", "c", "d", "e", "f"};
  for (const std::string& message : messages) {
    network.run_for(90ms);
    for (const RecordingHandler* end : {&dialler, server.accepted.empty() ? nullptr : &server.accepted.front()}) {
      if (end == nullptr || end->connection == nullptr) continue;
      end->connection->enable_media_input();
      end->send_text(message, message[0] % 2);
    }
  }
  // A frame is repeated until it is acknowledged, so the input can keep the connection alive for as long as it lasts.
  network.run_for(12s);
  network.filter = nullptr;
  network.run_for(18s);
  FEEDRELAY_CHECK(server.accepted.size() <= 1 && dialler.close_reason && dialler.sequences.empty());
  check_messages(dialler.messages, messages);
  for (const RecordingHandler& acceptor : server.accepted) check_messages(acceptor.messages, messages);
  FEEDRELAY_CHECK(server.endpoint->poll(network.get_time()) == kNever);
  return 0;
}
