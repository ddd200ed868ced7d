// feedrelay init: creates whatever a network's directory lacks.
#include <CLI/CLI.hpp>
#include <filesystem>

#include "app/cli/command.h"
#include "app/cli/operator_output.h"
#include "operations/admin/certificate_states.h"
#include "operations/admin/config_file.h"
#include "operations/admin/credential_files.h"
#include "operations/admin/grant_record.h"
#include "operations/admin/text_file.h"

namespace feedrelay {
namespace {

constexpr std::string_view kInitialNetwork =
#include "initial_network.inc"
    ;

// Revocation, not expiry, retires a node: a network must not stop on a date that nobody remembers.
constexpr Duration kNodeCertificateLifetime = std::chrono::years(100);

Result<Authority> load_or_create_authority(const std::filesystem::path& config_path,
                                           std::vector<std::string>& created_paths) {
  const std::filesystem::path path = get_authority_path(config_path);
  if (exists(path)) return load_authority(config_path);
  const std::filesystem::path key_directory = get_node_key_path(config_path, "").parent_path();
  if (exists(key_directory) && !is_empty(key_directory)) {
    return make_error("{} is missing, but {} holds keys that a new authority would not trust; restore the file",
                      path.string(), key_directory.string());
  }
  Authority authority = Authority::generate();
  return save_authority(config_path, authority).map([&] {
    created_paths.push_back(path);
    return authority;
  });
}

Result<> issue_missing_keys(const std::filesystem::path& config_path, const NetworkConfig& config,
                            const Authority& authority, std::vector<std::string>& created_paths) {
  const WallTime now = std::chrono::system_clock::now();
  const CertificateStates states(config);
  for (const NodeConfig& node : config.nodes) {
    const std::filesystem::path path = get_node_key_path(config_path, node.name);
    if (exists(path)) continue;
    Identity identity{.name = node.name, .is_node = true, .expiry = now + kNodeCertificateLifetime};
    identity.issue_time = states.choose_issue_time(identity, now);
    const CredentialsPem pem = authority.issue(identity).value();
    Result<> saved = save_recorded_key(config_path, Credentials::load(pem).value().get_identity(), path,
                                       [&] { return save_node_credentials(config_path, node.name, pem); });
    if (!saved) return saved;
    created_paths.push_back(path);
  }
  return {};
}

ExitStatus create_missing_files(const std::filesystem::path& directory, std::vector<std::string>& created_paths) {
  const std::filesystem::path config_path = directory / "network.toml";
  const Result<> prepared = create_directory_tree(directory);
  if (!prepared) return report_failure(ExitStatus::kBadUsage, prepared.error());
  if (!exists(config_path)) {
    const Result<> created = create_text_file(config_path, kInitialNetwork);
    if (!created) return report_failure(ExitStatus::kFailure, created.error());
    created_paths.push_back(config_path);
  }
  const Result<NetworkConfig> config = load_network_config(config_path);
  if (!config) return report_failure(ExitStatus::kBadUsage, config.error());
  const Result<Authority> authority = load_or_create_authority(config_path, created_paths);
  if (!authority) return report_failure(ExitStatus::kBadUsage, authority.error());
  const Result<> issued = issue_missing_keys(config_path, *config, *authority, created_paths);
  return issued ? ExitStatus::kSuccess : report_failure(ExitStatus::kFailure, issued.error());
}

ExitStatus run_init(const std::filesystem::path& directory, bool is_json) {
  std::vector<std::string> created_paths;
  const ExitStatus status = create_missing_files(directory, created_paths);
  if (is_json) {
    print_json({{"created", created_paths}});
  } else {
    for (const std::string& path : created_paths) fmt::print("created {}\n", path);
  }
  return status;
}

CommandAction define_command(CLI::App& command) {
  auto directory = std::make_shared<std::string>();
  command.add_option("DIR", *directory, "The network's directory")->required();
  command.footer(
      "Creates network.toml (an example for one host), authority.toml and keys/NAME.toml for each node, unless they\n"
      "exist. It never changes a file. Run it again after adding nodes to network.toml.");
  auto is_json = std::make_shared<bool>();
  add_json_flag(command, *is_json);
  return [directory, is_json] { return run_init(*directory, *is_json); };
}

const CommandRegistration kRegistration("init", "Create a network's configuration, authority and node keys",
                                        define_command);

}  // namespace
}  // namespace feedrelay
