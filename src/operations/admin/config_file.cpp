#include "operations/admin/config_file.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <limits>

#include "core/security/revocation_list.h"
#include "operations/admin/config_values.h"
#include "operations/admin/output_config.h"
#include "operations/admin/revocation_file.h"
#include "operations/admin/text_file.h"
#include "platform/host_resolver.h"
#include "transport/connection/connection.h"

namespace feedrelay {
namespace {

// In the order of their enumerations.
constexpr std::array<std::string_view, 3> kBondingNames{"auto", "broadcast", "backup"};
const std::array<std::string_view, 4> kRoleNames{get_role_name(Role::kIngest), get_role_name(Role::kGateway),
                                                 get_role_name(Role::kEdge), get_role_name(Role::kArchive)};

constexpr double kMinDelayMilliseconds = 10;
constexpr double kMaxDelayMilliseconds = 60'000;
constexpr double kMinRateMbps = 0.001;
constexpr double kMaxFeedMbps = 10'000;
constexpr int64_t kMaxWorkerCount = 256;  // A datagram selects its worker with one byte.

// `inf` stands for no limit.
DataRate read_capacity(const TomlValue& value) {
  return std::min(kUnlimitedRate,
                  DataRate::from_mbps(value.get_number(kMinRateMbps, std::numeric_limits<double>::infinity())));
}

// Whether to read `value`, which only nodes of `required_role` have.
bool is_key_of_role(const TomlValue& value, const NodeConfig& node, Role required_role) {
  if (value && node.role != required_role) {
    value.reject(fmt::format("only a node with role \"{}\" has this key", get_role_name(required_role)));
  }
  return node.role == required_role;
}

NodeConfig read_node(const TomlValue& table, const HostResolver& resolver) {
  NodeConfig node{.name = read_name(table["name"]),
                  .role = static_cast<Role>(table["role"].get_choice(kRoleNames)),
                  .region = read_name(table["region"]),
                  .addresses = read_dial_addresses(table["addresses"], resolver)};
  if (const TomlValue value = table["venue"]; is_key_of_role(value, node, Role::kIngest)) node.venue = read_name(value);
  if (const TomlValue value = table["listen_addresses"]) node.listen_addresses = read_listen_addresses(value, resolver);
  if (const TomlValue value = table["bulk_addresses"]; is_key_of_role(value, node, Role::kArchive)) {
    node.bulk_addresses = read_dial_addresses(value, resolver);
  }
  if (const TomlValue value = table["bulk_listen_addresses"]; value && is_key_of_role(value, node, Role::kArchive)) {
    node.bulk_listen_addresses = read_listen_addresses(value, resolver);
  }
  if (const TomlValue value = table["admin_address"]) node.admin_address = read_listen_address(value, resolver);
  if (const TomlValue value = table["srt_address"]; value && is_key_of_role(value, node, Role::kEdge)) {
    node.srt_address = read_listen_address(value, resolver);
  }
  if (const TomlValue value = table["uplink_mbps"]) node.uplink_rate = read_capacity(value);
  if (const TomlValue value = table["workers"]) node.worker_count = value.get_integer(0, kMaxWorkerCount);
  if (const TomlValue value = table["draining"]) node.is_draining = value.get_bool();
  return node;
}

// Reads the tables of one file, and checks the references between them.
class NetworkReader {
 public:
  explicit NetworkReader(HostResolver resolver) : resolver_(std::move(resolver)) {}

  NetworkConfig read(const TomlValue& root) && {
    read_settings(root);
    read_nodes(root["nodes"]);
    for (const TomlValue& table : root["feeds"].get_elements()) read_feed(table);
    for (const TomlValue& table : root["route_overrides"].get_elements()) read_route_override(table);
    for (const TomlValue& table : root["revocations"].get_elements()) read_revocation(table);
    for (const TomlValue& table : root["outputs"].get_elements()) read_outputs(table, config_);
    read_srt_grants(root["srt_grants"], config_.revocations);
    read_amendments(root["amendments"], config_.revocations);
    return std::move(config_);
  }

 private:
  void read_settings(const TomlValue& root) {
    if (const TomlValue value = root["delay_ms"]) config_.delay = read_delay(value);
    if (const TomlValue value = root["bonding"]) config_.bonding = read_bonding_mode(value);
    const TomlValue path_rates = root["path_rates_mbps"];
    for (const TomlValue& element : path_rates.get_elements()) config_.path_rates.push_back(read_capacity(element));
    if (config_.path_rates.size() > kMaxPaths) path_rates.reject(fmt::format("expected at most {} paths", kMaxPaths));
    if (const TomlValue value = root["damp_paths"]) config_.damps_paths = value.get_bool();
    if (const TomlValue value = root["suppress_reports"]) config_.suppresses_reports = value.get_bool();
  }

  void read_nodes(const TomlValue& array) {
    const std::vector<TomlValue> tables = array.get_elements();
    if (tables.empty()) array.reject("expected at least one [[nodes]] table");
    absl::flat_hash_set<std::string> gateway_regions;
    for (const TomlValue& table : tables) {
      const NodeConfig& node = config_.nodes.emplace_back(read_node(table, resolver_));
      if (!node_names_.insert(node.name).second) table["name"].reject(fmt::format("duplicate name \"{}\"", node.name));
      claim_addresses(table["addresses"], node.addresses, node.name);
      claim_addresses(table["bulk_addresses"], node.bulk_addresses, node.name);
      if (node.srt_address && !node.addresses.empty())
        claim_addresses(table["srt_address"], {node.get_srt_dial_address()}, node.name);
      if (node.role == Role::kGateway) gateway_regions.insert(node.region);
      if (node.role == Role::kIngest) venues_.insert(node.venue);
    }
    for (size_t index = 0; index < tables.size(); ++index) {
      const std::string& region = config_.nodes[index].region;
      if (gateway_regions.contains(region)) continue;
      tables[index]["region"].reject(fmt::format("no gateway has region \"{}\" (names are case-sensitive)", region));
    }
  }

  void claim_addresses(const TomlValue& value, const std::vector<SocketAddress>& addresses, const std::string& name) {
    for (const SocketAddress& address : addresses) {
      const auto [owner, is_new] = address_owners_.try_emplace(address, name);
      if (!is_new) value.reject(fmt::format("{} is already used by node \"{}\"", address.to_string(), owner->second));
    }
  }

  void read_feed(const TomlValue& table) {
    const FeedConfig& feed = config_.feeds.emplace_back(
        FeedConfig{.name = read_name(table["name"]),
                   .venue = read_name(table["venue"]),
                   .bitrate = DataRate::from_mbps(table["bitrate_mbps"].get_number(kMinRateMbps, kMaxFeedMbps))});
    if (!feed_names_.insert(feed.name).second) table["name"].reject(fmt::format("duplicate name \"{}\"", feed.name));
    if (!venues_.contains(feed.venue)) {
      table["venue"].reject(fmt::format("no ingest has venue \"{}\" (names are case-sensitive)", feed.venue));
    }
  }

  std::string read_node_reference(const TomlValue& value) const {
    std::string name = read_name(value);
    if (!node_names_.contains(name))
      value.reject(fmt::format("no node is named \"{}\" (names are case-sensitive)", name));
    return name;
  }

  void read_route_override(const TomlValue& table) {
    RouteOverride route{.from = read_node_reference(table["from"]), .to = read_node_reference(table["to"])};
    if (const TomlValue value = table["addresses"]) route.addresses = read_dial_addresses(value, resolver_);
    if (const TomlValue value = table["bulk_addresses"]) route.bulk_addresses = read_dial_addresses(value, resolver_);
    if (route.addresses.empty() && route.bulk_addresses.empty()) {
      table["addresses"].reject("missing key; expected addresses, bulk_addresses or both");
    }
    if (!overridden_links_.emplace(route.from, route.to).second) {
      table.reject(fmt::format("duplicate override from \"{}\" to \"{}\"", route.from, route.to));
    }
    config_.route_overrides.push_back(std::move(route));
  }

  void read_revocation(const TomlValue& table) {
    if (table["signature"]) return config_.revocations.push_back(read_signed_revocation(table));
    const TomlValue serial = table["serial"];
    config_.revoked_serials.push_back(serial.check(parse_serial(serial.get_string())));
  }

  const HostResolver resolver_;
  NetworkConfig config_;
  absl::flat_hash_set<std::string> node_names_;
  absl::flat_hash_set<std::string> feed_names_;
  absl::flat_hash_set<std::string> venues_;
  absl::flat_hash_set<std::pair<std::string, std::string>> overridden_links_;
  absl::flat_hash_map<SocketAddress, std::string> address_owners_;
};

std::string format_rate(DataRate rate) { return rate >= kUnlimitedRate ? "inf" : fmt::format("{}", rate.to_mbps()); }

std::string format_settings(const NetworkConfig& config) {
  std::vector<std::string> path_rates(config.path_rates.size());
  std::transform(config.path_rates.begin(), config.path_rates.end(), path_rates.begin(), format_rate);
  return fmt::format(
      "delay_ms = {}\nbonding = \"{}\"\npath_rates_mbps = [{}]\ndamp_paths = {}\nsuppress_reports = {}\n",
      std::chrono::duration<double, std::milli>(config.delay).count(),
      kBondingNames.at(static_cast<size_t>(config.bonding)), fmt::join(path_rates, ", "), config.damps_paths,
      config.suppresses_reports);
}

std::string format_node(const NodeConfig& node) {
  std::string text = fmt::format("\n[[nodes]]\nname = {}\nrole = \"{}\"\nregion = {}\n", quote_toml_string(node.name),
                                 get_role_name(node.role), quote_toml_string(node.region));
  if (!node.venue.empty()) text += fmt::format("venue = {}\n", quote_toml_string(node.venue));
  text += format_addresses("addresses", node.addresses);
  text += format_addresses("listen_addresses", node.listen_addresses);
  text += format_addresses("bulk_addresses", node.bulk_addresses);
  text += format_addresses("bulk_listen_addresses", node.bulk_listen_addresses);
  if (node.admin_address) text += fmt::format("admin_address = \"{}\"\n", node.admin_address->to_string());
  if (node.srt_address) text += fmt::format("srt_address = \"{}\"\n", node.srt_address->to_string());
  if (node.uplink_rate < kUnlimitedRate) text += fmt::format("uplink_mbps = {}\n", format_rate(node.uplink_rate));
  if (node.worker_count != 0) text += fmt::format("workers = {}\n", node.worker_count);
  if (node.is_draining) text += "draining = true\n";
  return text;
}

}  // namespace

Result<NetworkConfig> parse_network_config(std::string_view text, std::string file_name, const HostResolver& resolver) {
  return TomlDocument::parse(text, std::move(file_name)).and_then([&](const TomlDocument& document) {
    bool is_transient = false;
    const HostResolver observed_resolver = [&](const std::string& host) {
      return resolver(host).or_else([&](const Error& error) { is_transient |= error.is_transient; });
    };
    NetworkConfig config = NetworkReader(resolver ? observed_resolver : resolver).read(document.get_root());
    return document.finish().map([&] { return std::move(config); }).map_error([&](const Error& error) {
      return Error{error.message, is_transient};
    });
  });
}

Result<NetworkConfig> load_network_config(const std::filesystem::path& path, const HostResolver& resolver) {
  // Before the read, so that a concurrent replacement cannot give the old contents the new version.
  std::error_code error;
  const std::filesystem::file_time_type write_time = last_write_time(path, error);
  const Duration unix_time = error ? 0s : std::chrono::file_clock::to_sys(write_time).time_since_epoch();
  return read_text_file(path)
      .and_then([&](const std::string& text) { return parse_network_config(text, path, resolver); })
      .map([&](NetworkConfig config) {
        config.version = static_cast<uint64_t>(std::max<int64_t>(unix_time.count(), 0));
        return config;
      });
}

Result<> store_entries(const std::filesystem::path& config_path, std::span<const Revocation> entries) {
  return read_text_file(config_path).and_then([&](const std::string& text) -> Result<> {
    const std::string merged = merge_signed_revocations(text, entries);
    if (merged.size() > kMaxTextFileBytes)
      return make_error("{} would exceed {} bytes", config_path.string(), kMaxTextFileBytes);
    return parse_network_config(merged, config_path.string() + " with the new entries", resolve_host)
        .and_then([&](const NetworkConfig&) { return replace_text_file(config_path, merged); });
  });
}

std::string format_network_config(const NetworkConfig& config) {
  std::string text = format_settings(config);
  for (const NodeConfig& node : config.nodes) text += format_node(node);
  for (const FeedConfig& feed : config.feeds) {
    text += fmt::format("\n[[feeds]]\nname = {}\nvenue = {}\nbitrate_mbps = {}\n", quote_toml_string(feed.name),
                        quote_toml_string(feed.venue), format_rate(feed.bitrate));
  }
  for (const RouteOverride& route : config.route_overrides) {
    text += fmt::format("\n[[route_overrides]]\nfrom = {}\nto = {}\n{}{}", quote_toml_string(route.from),
                        quote_toml_string(route.to), format_addresses("addresses", route.addresses),
                        format_addresses("bulk_addresses", route.bulk_addresses));
  }
  for (const OutputConfig& output : config.outputs) text += format_output(output);
  for (const std::string& serial : config.revoked_serials)
    text += fmt::format("\n[[revocations]]\nserial = {}\n", quote_toml_string(serial));
  return text + format_signed_revocations(config.revocations);
}

Duration read_delay(const TomlValue& value) {
  return from_milliseconds(value.get_number(kMinDelayMilliseconds, kMaxDelayMilliseconds));
}

BondingMode read_bonding_mode(const TomlValue& value) {
  return static_cast<BondingMode>(value.get_choice(kBondingNames));
}

Result<> add_configured_revocations(const Credentials& credentials, const NetworkConfig& config,
                                    const std::filesystem::path& config_path) {
  RevocationList& list = credentials.get_revocations();
  if (const Result<> added = list.add_entries(config.revocations); !added)
    return make_error("{}: {}", config_path.string(), added.error().message);
  for (const std::string& serial : config.revoked_serials) {
    if (!list.is_denied(serial))
      spdlog::warn("clients are not told of the unsigned revocation of {0}; run `feedrelay revoke {0}`", serial);
  }
  return {};
}

Result<> validate_reload(const NetworkConfig& running, const NetworkConfig& reloaded, std::string_view node_name) {
  const NodeConfig* old_node = running.find_node(node_name);
  const NodeConfig* new_node = reloaded.find_node(node_name);
  FEEDRELAY_CHECK(old_node != nullptr);
  if (new_node == nullptr) return make_error("node \"{}\" is missing from the new configuration", node_name);
  const std::pair<std::string_view, bool> comparisons[] = {
      {"role", old_node->role == new_node->role},
      {"region", old_node->region == new_node->region},
      {"venue", old_node->venue == new_node->venue},
      {"addresses", old_node->get_listen_addresses() == new_node->get_listen_addresses()},
      {"bulk_addresses", old_node->get_bulk_listen_addresses() == new_node->get_bulk_listen_addresses()},
      {"admin_address", old_node->admin_address == new_node->admin_address},
      {"srt_address", old_node->srt_address == new_node->srt_address},
      {"workers", old_node->worker_count == new_node->worker_count},
  };
  for (const auto& [key, is_unchanged] : comparisons) {
    if (!is_unchanged) return make_error("changing the {} of node \"{}\" requires a restart", key, node_name);
  }
  return {};
}

}  // namespace feedrelay
