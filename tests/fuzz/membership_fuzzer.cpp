// Membership messages: whatever edges and gateways send, a token's count holds and every listed edge is valid.
#include <fuzzer/FuzzedDataProvider.h>

#include "control/membership/edge_registry.h"
#include "tests/support/fuzzed_fields.h"
#include "tests/support/test_join_token.h"
#include "tests/support/test_network.h"
#include "transport/connection/connection.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace feedrelay;
  constexpr uint32_t kMaxEdgeCount = 2;
  static const Credentials kGateway = issue_credentials(make_node_identity("a"));
  static const JoinTerms kTerms = verify_join_token(issue_test_token(kMaxEdgeCount, 20s)).value();
  static const auto kConfig = std::make_shared<const NetworkConfig>(
      NetworkConfig{.nodes = {{.name = "a", .role = Role::kGateway, .region = "eu"},
                              {.name = "b", .role = Role::kGateway, .region = "us"}}});
  const auto check_size = [](const auto& /*peer*/, const Buffer& message) {
    FEEDRELAY_CHECK(message.size() <= kMaxMessageBytes);
  };
  const auto check_edges = [](const std::vector<NodeConfig>& edges) {
    FEEDRELAY_CHECK(std::ranges::count(edges, "eu", &NodeConfig::region) <= kMaxEdgeCount);
    for (const NodeConfig& edge : edges)
      FEEDRELAY_CHECK(edge.role == Role::kEdge && validate_name(edge.name) && !edge.addresses.empty());
  };
  EdgeRegistry registry({.credentials = kGateway, .start_wall_time = kTestStartWallTime},
                        {check_size, check_size, check_edges});
  registry.set_config(kConfig, std::string(3000, 'x'));

  FuzzedDataProvider input(data, size);
  for (Instant now; input.remaining_bytes() > 0; now += input.ConsumeIntegral<uint8_t>() * 4ms) {
    const auto index = input.ConsumeIntegralInRange<uint8_t>(1, 4);
    const Identity identity{.name = fmt::format("edge-{}", index), .token = kTerms};
    EnrollmentRequest request{{.state = EdgeState::kRunning, .addresses = {make_test_address(index)}}};
    FieldFuzzer{input}(request);
    registry.receive_edge_message(now, PeerId{index}, identity, encode_message(request));
    if (input.ConsumeBool()) {
      Roster roster{{{.name = "remote", .max_edge_count = 1, .edge = request.edge}}};
      FieldFuzzer{input}(roster);
      const Buffer bytes = encode_message(roster);
      const Document document({bytes.begin(), bytes.end()});
      registry.receive_gateway_message(now, "b", encode_message(RosterOffer{document.get_digest()}));
      registry.poll(now);
      for (const Buffer& part : document.answer_request({document.get_digest()}))
        registry.receive_gateway_message(now, "b", part);
    } else {
      const Buffer message = input.ConsumeBytes<uint8_t>(input.ConsumeIntegralInRange<size_t>(0, 24));
      registry.receive_edge_message(now, PeerId{index}, identity, message);
      registry.receive_gateway_message(now, "b", message);
    }
    FEEDRELAY_CHECK(registry.poll(now) > now);
  }
  return 0;
}
