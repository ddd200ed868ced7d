#include "lab/run/standalone_emulator.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "lab/emulator/emulator.h"
#include "lab/run/host_resources.h"
#include "platform/signal_watcher.h"
#include "platform/worker_pool.h"

namespace feedrelay::lab {
namespace {

constexpr size_t kCoresPerThread = 8;

Result<Host> find_host(const Plan& plan, const std::string& name) {
  for (size_t index = 0; index < plan.nodes.size(); ++index) {
    if (plan.nodes[index].target_name == name) return Host{Host::Kind::kNode, index};
  }
  for (size_t index = 0; index < plan.feeds.size(); ++index) {
    if (fmt::format("publisher:{}", index) == name)
      return Host{Host::Kind::kPublisher, plan.get_publisher_index(index)};
  }
  for (size_t index = 0; index < plan.subscriptions.size(); ++index) {
    if (fmt::format("subscriber:{}", index) == name) return Host{Host::Kind::kSubscriber, index};
  }
  return make_error("the scenario has no host \"{}\"; expected one such as gateway:0:0 or subscriber:0", name);
}

Result<Forwarding> parse_forwarding(const Plan& plan, const std::string& text) {
  const std::vector<std::string> fields = absl::StrSplit(text, ',');
  size_t path_index = 0;
  if (fields.size() != 4 &&
      (fields.size() != 5 || !absl::SimpleAtoi(fields[4], &path_index) || path_index >= plan.get_path_count())) {
    return make_error("--forward {}: expected LISTEN,TARGET,FROM,TO[,PATH] with PATH below {}", text,
                      plan.get_path_count());
  }
  const Result<SocketAddress> listen_address = SocketAddress::parse(fields[0]);
  if (!listen_address) return tl::unexpected(listen_address.error());
  const Result<SocketAddress> target_address = SocketAddress::parse(fields[1]);
  if (!target_address) return tl::unexpected(target_address.error());
  const Result<Host> client = find_host(plan, fields[2]);
  if (!client) return tl::unexpected(client.error());
  return find_host(plan, fields[3]).map([&](Host target) {
    return Forwarding{*listen_address, *target_address, [client](const SocketAddress&) { return *client; }, target,
                      path_index};
  });
}

// No subscription is refused here, so all are candidates for an event's members.
void add_subscription_faults(const Plan& plan, Emulator& emulator) {
  for (const PlannedEvent& event : plan.events) {
    if (!event.is_link_fault() || !event.targets_subscriptions()) continue;
    for (const size_t index : plan.select_subscriptions(event, [](size_t) { return true; })) {
      emulator.add_subscription_fault(event, index);
    }
  }
}

}  // namespace

CommandResult<> run_standalone_emulator(const std::string& scenario_path, const std::vector<std::string>& forwardings) {
  const Result<Scenario> scenario = load_scenario(scenario_path);
  if (!scenario) return make_usage_error(scenario.error());
  const Plan plan = make_plan(*scenario);
  ScenarioClock clock;
  SharedLinks links(plan, clock);
  Emulator emulator(links, 1 + count_available_cores() / kCoresPerThread);
  std::vector<std::string> listen_addresses;
  for (const std::string& text : forwardings) {
    const Result<SocketAddress> address = parse_forwarding(plan, text).and_then([&](Forwarding forwarding) {
      return emulator.add_forwarding(std::move(forwarding));
    });
    if (!address) return make_usage_error(address.error());
    listen_addresses.push_back(address->to_string());
  }
  add_subscription_faults(plan, emulator);

  EventLoop loop;
  const SignalWatcher signal_watcher(loop, {SIGINT, SIGTERM}, [&](Instant, int) { loop.stop(); });
  clock.set_zero(read_monotonic_clock());
  emulator.start();
  std::cout << nlohmann::json{{"event", "ready"}, {"listen_addresses", listen_addresses}} << std::endl;
  loop.run();
  if (const Result<Duration> stopped = emulator.stop(); !stopped) return tl::unexpected(stopped.error());
  uint64_t bytes = 0;
  for (const MeterInterval& interval : links.meter) bytes += interval.live_bytes + interval.bulk_bytes;
  std::cout << nlohmann::json{{"event", "totals"}, {"backbone_ip_bytes", bytes}} << std::endl;
  return {};
}

}  // namespace feedrelay::lab
