#include "app/daemon/joined_edge.h"

#include <spdlog/spdlog.h>

#include "core/base/loopback.h"
#include "core/security/revocation_list.h"
#include "operations/admin/config_file.h"
#include "operations/admin/grant_record.h"
#include "operations/admin/revocation_file.h"
#include "platform/host_environment.h"

namespace feedrelay {
namespace {

constexpr Duration kFirstWarningTime = 3s;
constexpr Duration kWarningInterval = 30s;
// A gateway that misses the departure learns it from a sibling, or from the edge's silence.
constexpr Duration kDepartureTimeout = 500ms;

// Path N of a link joins address N of both nodes.
Result<> check_addresses(const std::vector<SocketAddress>& addresses, const std::vector<NodeContact>& gateways) {
  for (const NodeContact& gateway : gateways) {
    for (size_t index = 0; index < std::min(addresses.size(), gateway.addresses.size()); ++index) {
      const SocketAddress& remote = gateway.addresses[index];
      const bool has_other_version = addresses[index].is_ipv4() != remote.is_ipv4();
      if (!has_other_version && (!is_loopback(addresses[index]) || is_loopback(remote))) continue;
      return make_error("--address {} {} {} of gateway {}", addresses[index].to_string(),
                        has_other_version ? "has another IP version than" : "is on loopback, unlike",
                        remote.to_string(), gateway.name);
    }
  }
  return {};
}

DataRate find_lowest_uplink_rate(const NetworkConfig& config, const std::string& region) {
  DataRate rate = kUnlimitedRate;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == Role::kEdge && node.region == region) rate = std::min(rate, node.uplink_rate);
  }
  return rate;
}

}  // namespace

Result<std::unique_ptr<JoinedEdge>> JoinedEdge::open(JoinOptions options) {
  const Result<TokenFile> file = load_token_file(options.token_path);
  if (!file) return tl::unexpected(file.error());
  Result<EdgeStateDirectory> directory = EdgeStateDirectory::open(options.state_directory);
  if (!directory) return tl::unexpected(directory.error().add_context("--state-dir"));
  const Credentials credentials = certify_edge(file->token, directory->get_private_key(), true).value();
  const Credentials client_credentials = certify_edge(file->token, directory->get_private_key(), false).value();
  EnrollmentState state = directory->load_enrollment(credentials.get_identity().token.value().serial);
  if (state.gateways.empty()) state.gateways = file->gateways;
  if (const Result<> valid = check_addresses(options.node.addresses, state.gateways); !valid)
    return tl::unexpected(valid.error());
  FEEDRELAY_CHECK(credentials.get_revocations().add_entries(file->revocations));
  open_revocation_cache(credentials, directory->get_key_path());
  std::vector<Revocation> node_entries = credentials.get_revocations().get_snapshot().entries;
  std::erase_if(node_entries, [](const Revocation& entry) { return !entry.concerns_node; });
  FEEDRELAY_CHECK(client_credentials.get_revocations().add_entries(node_entries));
  return UdpNetwork::open_client().map([&](std::unique_ptr<UdpNetwork> network) {
    return std::unique_ptr<JoinedEdge>(new JoinedEdge(std::move(options), std::move(*directory), credentials,
                                                      client_credentials, std::move(state), std::move(network)));
  });
}

JoinedEdge::JoinedEdge(JoinOptions options, EdgeStateDirectory directory, Credentials credentials,
                       Credentials client_credentials, EnrollmentState state, std::unique_ptr<UdpNetwork> network)
    : options_(std::move(options)),
      directory_(std::move(directory)),
      credentials_(std::move(credentials)),
      terms_(credentials_.get_identity().token.value()),
      state_(std::move(state)),
      network_(std::move(network)),
      client_(create_host_environment(*network_, std::move(client_credentials)), options_.node.addresses,
              state_.receipts) {
  options_.node.name = credentials_.get_identity().name;
  options_.node.role = Role::kEdge;
  options_.node.region = terms_.region;
  client_.set_gateways(state_.gateways);
}

Result<> JoinedEdge::run() {
  // The gateways judge the expiry too. This check needs none of them.
  if (state_.receipts.empty() && read_wall_clock() >= terms_.get_expiry()) {
    refusal_ = Error{fmt::format("join token {} ({}) expired at {}", terms_.name, terms_.serial,
                                 format_record_time(terms_.get_expiry()))};
    return tl::unexpected(*refusal_);
  }
  Result<> result = wait_for_enrollment().and_then(std::bind_front(&JoinedEdge::run_relay, this));
  leave_network();
  if (refusal_) return tl::unexpected(*refusal_);
  return result;
}

Result<std::shared_ptr<const NetworkConfig>> JoinedEdge::wait_for_enrollment() {
  EventLoop loop;
  const HostedNode hosted(loop, *network_, client_);
  const Timer warning(
      loop,
      [this](Instant now) {
        if (!client_.has_reply())
          spdlog::warn("no gateway of region {} has answered; this edge keeps trying", terms_.region);
        return now + kWarningInterval;
      },
      read_monotonic_clock() + kFirstWarningTime);
  std::optional<std::string> text;
  while (!text) {
    loop.run_once();
    const Instant now = read_monotonic_clock();
    refusal_ = client_.find_refusal(now);
    if (refusal_) return tl::unexpected(*refusal_);
    if (client_.is_accepted(now)) text = client_.take_config_text();
  }
  return apply_config_text(*text);
}

Result<std::shared_ptr<const NetworkConfig>> JoinedEdge::apply_config_text(const std::string& text) {
  return parse_network_config(text, "the gateways' configuration").map([this](NetworkConfig config) {
    if (!options_.uplink_rate) options_.uplink_rate = find_lowest_uplink_rate(config, terms_.region);
    options_.node.uplink_rate = *options_.uplink_rate;
    config.nodes.push_back(options_.node);
    state_.gateways = list_gateways(config, terms_.region);
    client_.set_gateways(state_.gateways);
    save_state();
    return std::make_shared<const NetworkConfig>(std::move(config));
  });
}

void JoinedEdge::save_state() {
  state_.receipts = client_.get_receipts();
  directory_.save_enrollment(state_);
}

Result<> JoinedEdge::run_relay(std::shared_ptr<const NetworkConfig> config) {
  const NodeConfig& node = options_.node;
  spdlog::info("enrolled as {} in region {}, with {}", node.name, node.region,
               node.uplink_rate < kUnlimitedRate ? fmt::format("an uplink of {} Mbit/s", node.uplink_rate.to_mbps())
                                                 : "no uplink limit");
  const Result<std::unique_ptr<RelayHost>> opened =
      RelayHost::open({{}, std::move(config), node, credentials_, options_.uses_on_demand_memory});
  if (!opened) return tl::unexpected(opened.error());
  RelayHost& host = **opened;
  client_.start_running(node.uplink_rate);
  const HostedNode hosted(host.get_control_loop(), *network_, client_);
  const Poller review(host.get_control_loop(), [&](Instant now) {
    review_enrollment(now, host);
    return kNever;
  });
  return host.run();
}

void JoinedEdge::review_enrollment(Instant now, RelayHost& host) {
  if (const std::optional<std::string> text = client_.take_config_text()) host.apply_config(apply_config_text(*text));
  if (state_.receipts != client_.get_receipts()) save_state();
  if (refusal_ || host.is_stopping()) return;
  refusal_ = client_.find_refusal(now);
  if (refusal_) host.start_draining(now);
}

void JoinedEdge::leave_network() {
  client_.stop_running();
  EventLoop loop;
  const HostedNode hosted(loop, *network_, client_);
  const Instant deadline = read_monotonic_clock() + kDepartureTimeout;
  while (!client_.is_forgotten() && read_monotonic_clock() < deadline) loop.run_once(deadline);
}

}  // namespace feedrelay
