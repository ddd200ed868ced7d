#include "app/daemon/telemetry_service.h"

#include <nlohmann/json.hpp>

#include "operations/monitoring/network_view.h"
#include "operations/monitoring/status_report.h"
#include "operations/monitoring/version_view.h"
#include "platform/clock.h"

namespace feedrelay {
namespace {

// Each edge of a region sends its gateways several batches of delivery reports a second, and none is urgent.
constexpr Duration kControlBatchingInterval = 20ms;

}  // namespace

SendToNode make_node_sender(Relay& relay, Executor& workers) {
  return [&relay, &workers](const std::string& peer, Buffer message) {
    workers.post(0, [&relay, peer, message = std::move(message)](Instant) { relay.send_telemetry(peer, message); });
  };
}

TelemetryService::TelemetryService(std::string node_name, std::shared_ptr<const NetworkConfig> config, Relay& relay,
                                   Executor& workers, EventLoop& control_loop, std::function<NodeSummary()> summarize)
    : node_name_(std::move(node_name)),
      config_(std::move(config)),
      telemetry_(node_name_, config_, std::move(summarize), make_node_sender(relay, workers)),
      records_(node_name_, config_, make_node_sender(relay, workers)),
      poller_(control_loop, [this](Instant now) {
        const std::lock_guard lock(mutex_);
        return telemetry_.poll(now);
      }) {
  control_loop.set_batching_interval(kControlBatchingInterval);
  relay.set_telemetry_handler([this, &control_loop](Instant, const std::string& peer, Bytes message) {
    control_loop.post([this, peer, copy = Buffer(message.begin(), message.end())](Instant now) {
      if (copy.front() >= kFirstMembershipMessageType && membership_handler_)
        return membership_handler_(now, peer, copy);
      if (copy.front() >= kFirstDeliveryMessageType) return records_.receive_message(peer, copy);
      const std::lock_guard lock(mutex_);
      telemetry_.receive_message(read_monotonic_clock(), peer, copy);
    });
  });
}

void TelemetryService::set_config(std::shared_ptr<const NetworkConfig> config) {
  const std::lock_guard lock(mutex_);
  config_ = std::move(config);
  telemetry_.set_config(config_);
  records_.set_config(config_);
}

std::shared_ptr<const NetworkConfig> TelemetryService::get_config() {
  const std::lock_guard lock(mutex_);
  return config_;
}

std::string TelemetryService::format_network_view() {
  const DeliveryView delivery = records_.create_view();
  const std::lock_guard lock(mutex_);
  const Instant now = read_monotonic_clock();
  telemetry_.request_summaries(now);
  nlohmann::json view = create_network_view(*config_, telemetry_.get_summaries(now), delivery);
  view["gateway"] = node_name_;
  view["unix_time"] = read_wall_clock().time_since_epoch() / 1s;
  view["settled"] = telemetry_.is_settled(now, delivery.unreachable_nodes);
  return format_json_text(view);
}

std::string TelemetryService::format_version_view() {
  const std::lock_guard lock(mutex_);
  const Instant now = read_monotonic_clock();
  telemetry_.request_versions(now);
  telemetry_.request_summaries(now);
  const NodeSummaries summaries = telemetry_.get_summaries(now);
  nlohmann::json view = create_version_view(*config_, summaries);
  view["settled"] = telemetry_.is_settled(now) &&
                    std::ranges::none_of(summaries, [](const auto& entry) { return entry.second.versions.empty(); });
  return format_json_text(view);
}

}  // namespace feedrelay
