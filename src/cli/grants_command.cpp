// feedrelay grants: lists the certificates that the authority has issued.
#include <CLI/CLI.hpp>
#include <algorithm>

#include "admin/certificate_states.h"
#include "admin/config_file.h"
#include "admin/revocation_file.h"
#include "cli/command.h"

namespace feedrelay {
namespace {

std::string_view describe_state(const NetworkConfig& config, const GrantRecord& record, const std::string& now) {
  const std::optional<CertificateState> state = find_certificate_state(config, record.serial);
  if (state && state != CertificateState::kResumed) return get_state_name(*state);
  if (record.expiry <= now) return "expired";
  return now < record.not_before ? "pending" : "active";
}

ExitStatus run_grants(const std::string& config_path) {
  const Result<NetworkConfig> config = load_network_config(config_path);
  if (!config) return report_failure(ExitStatus::kBadUsage, config.error());
  const Result<std::vector<GrantRecord>> records = load_grant_records(config_path);
  if (!records) return report_failure(ExitStatus::kBadUsage, records.error());
  size_t name_width = std::string_view("NAME").size();
  for (const GrantRecord& record : *records) name_width = std::max(name_width, record.name.size());
  const auto print_row = [&](const auto& name, const auto&... cells) {
    fmt::print("{:{}}  {:16}  {:9}  {:20}  {}\n", name, name_width, cells...);
  };
  print_row("NAME", "SERIAL", "STATE", "EXPIRES", "RIGHTS");
  const std::string now = format_record_time(std::chrono::system_clock::now());
  for (const GrantRecord& record : *records) {
    print_row(record.name, record.serial, describe_state(*config, record, now), record.expiry,
              record.is_node ? "node" : record.rights);
  }
  return ExitStatus::kSuccess;
}

CommandAction define_command(CLI::App& command) {
  auto config_path = std::make_shared<std::string>();
  command.add_option("--config", *config_path, "network.toml, with grants/ beside it")->required();
  return [config_path] { return run_grants(*config_path); };
}

const CommandRegistration kRegistration("grants", "List the clients' grants and the nodes' keys, with their states",
                                        define_command);

}  // namespace
}  // namespace feedrelay
