// Telemetry messages: whatever a node reports, the gateway can still render its view.
#include <nlohmann/json.hpp>

#include "operations/monitoring/network_view.h"
#include "operations/monitoring/status_report.h"
#include "operations/monitoring/status_text.h"
#include "transport/connection/connection.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace feedrelay;
  static const auto config = std::make_shared<const NetworkConfig>(
      NetworkConfig{.nodes = {{.name = "a", .role = Role::kGateway, .region = "east", .addresses = {{}}},
                              {.name = "b", .role = Role::kGateway, .region = "west", .addresses = {{}}},
                              {.name = "c", .role = Role::kEdge, .region = "west", .addresses = {{}}}},
                    .feeds = {{.name = "f"}}});
  Telemetry telemetry(
      "a", config, [] { return NodeSummary{LoadSummary{}}; },
      [](const std::string&, const Buffer& message) { FEEDRELAY_CHECK(message.size() <= kMaxMessageBytes); });
  telemetry.receive_message(Instant{}, "b", {data, size});
  telemetry.poll(Instant{1s});
  nlohmann::json view = create_network_view(*config, telemetry.get_summaries(Instant{1s}), {.is_current = true});
  view["gateway"] = "a";
  FEEDRELAY_CHECK(!format_network_status(nlohmann::json::parse(format_json_text(view))).empty());
  return 0;
}
