// feedrelay check: validates files without starting anything.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <map>

#include "app/cli/command.h"
#include "app/cli/operator_output.h"
#include "operations/admin/config_file.h"
#include "operations/admin/credential_files.h"
#include "operations/admin/grant_record.h"
#include "operations/admin/toml_json.h"
#include "platform/listen_addresses.h"

namespace feedrelay {
namespace {

struct CheckOptions {
  std::string config_path;
  std::optional<std::string> node_name;
  std::optional<std::string> profile_path;
  bool is_json = false;
};

std::string describe_credentials(const Credentials& credentials, bool is_json) {
  const Identity identity = AmendedIdentity(credentials).get();
  if (!identity.is_node && identity.grant.region.empty() && identity.grant.venue.empty())
    spdlog::warn("the grant of {} is valid in every region and venue", identity.name);
  return is_json ? format_json(describe_identity_as_json(identity)) : describe_identity(identity);
}

// Any two archives may hold a packet's two copies, and a host cannot see what its virtual disk or file server shares.
void warn_of_adjacent_archives(const NetworkConfig& config) {
  std::map<std::string, std::vector<std::string>> archives_by_region;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == Role::kArchive) archives_by_region[node.region].push_back(node.name);
  }
  for (const auto& [region, archives] : archives_by_region) {
    if (archives.size() < 2) continue;
    spdlog::warn(
        "the archives {} are in region {}, and count as separate copies; make sure that their virtual disks or file "
        "servers share no hardware, which they cannot detect",
        fmt::join(archives, ", "), region);
  }
}

void warn_of_outputs_without_grant(const NetworkConfig& config) {
  for (const OutputConfig& output : config.outputs) {
    const auto is_grant = [&](const Revocation& entry) {
      return !entry.srt_grant.empty() && entry.name == output.client;
    };
    if (std::ranges::none_of(config.revocations, is_grant))
      spdlog::warn("{} is not called until `feedrelay grant --srt --name {}`", output.address.to_string(),
                   output.client);
  }
}

// Only the node itself fails on such a conflict, so the other nodes still load the file.
Result<> check_listen_addresses(const NodeConfig& node) {
  const bool is_archive = node.role == Role::kArchive;
  if (!is_archive && !node.srt_address) return {};
  for (const SocketAddress& other :
       is_archive ? node.get_bulk_listen_addresses() : std::vector{node.get_srt_listen_address()}) {
    for (const SocketAddress& address : node.get_listen_addresses()) {
      if (!covers_address(address, other) && !covers_address(other, address)) continue;
      return make_error("node \"{}\" cannot bind both {} and its {} address {}; give them different ports", node.name,
                        address.to_string(), is_archive ? "bulk" : "SRT", other.to_string());
    }
  }
  return {};
}

Result<std::string> describe_file(const CheckOptions& options) {
  if (options.profile_path) {
    return load_profile(*options.profile_path).map([&](const Profile& profile) {
      return describe_credentials(open_client_credentials(profile, *options.profile_path), options.is_json);
    });
  }
  const Result<NetworkConfig> config = load_network_config(options.config_path);
  if (!config) return tl::unexpected(config.error());
  for (const NodeConfig& node : config->nodes) {
    if (options.node_name.value_or(node.name) != node.name) continue;
    if (const Result<> valid = check_listen_addresses(node); !valid)
      return tl::unexpected(valid.error().add_context(options.config_path));
  }
  if (!options.node_name) {
    warn_of_adjacent_archives(*config);
    warn_of_outputs_without_grant(*config);
    const std::string text = format_network_config(*config);
    return options.is_json ? format_json(nlohmann::json::parse(convert_toml_to_json(text))) : text;
  }
  if (config->find_node(*options.node_name) == nullptr) {
    return make_error("{} has no node named \"{}\"", options.config_path, *options.node_name);
  }
  return load_node_credentials(options.config_path, *options.node_name).and_then([&](const Credentials& credentials) {
    return add_configured_revocations(credentials, *config, options.config_path).map([&] {
      return describe_credentials(credentials, options.is_json);
    });
  });
}

ExitStatus run_check(const CheckOptions& options) {
  const Result<std::string> description = describe_file(options);
  if (!description) return report_setup_failure(description.error());
  fmt::print("{}", *description);
  return ExitStatus::kSuccess;
}

CommandAction define_command(CLI::App& command) {
  auto options = std::make_shared<CheckOptions>();
  CLI::App* file = command.add_option_group("File")->require_option(1);
  file->set_help_all_flag();
  CLI::Option* config =
      file->add_option("--config", options->config_path, "A network.toml; prints it as it was understood");
  file->add_option("--profile", options->profile_path, "A client profile; prints its grant");
  command.add_option("--node", options->node_name, "Also check this node's key, and print its identity instead")
      ->needs(config);
  add_json_flag(command, options->is_json);
  return [options] { return run_check(*options); };
}

const CommandRegistration kRegistration("check", "Validate a configuration, a node's key or a profile", define_command);

}  // namespace
}  // namespace feedrelay
