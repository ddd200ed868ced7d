// feedrelay grants: lists the certificates that the authority has issued.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <map>

#include "app/cli/command.h"
#include "app/cli/option_checks.h"
#include "operations/admin/certificate_states.h"
#include "operations/admin/config_file.h"
#include "operations/admin/revocation_file.h"

namespace feedrelay {
namespace {

std::string_view describe_state(const CertificateStates& states, const GrantRecord& record, const std::string& now) {
  const std::optional<CertificateState> state = states.find_state(record.to_identity());
  if (state && state != CertificateState::kResumed) return get_state_name(*state);
  if (record.expiry <= now) return "expired";
  return now < record.not_before ? "pending" : "active";
}

// Keeps the grants that expire by `deadline`, unless others of their name continue them beyond it without a break.
// A suspended grant may be resumed, so it counts, but does not renew one that is in force.
void select_expiring_grants(const CertificateStates& states, std::vector<GrantRecord>& records, const std::string& now,
                            const std::string& deadline) {
  std::erase_if(records, [&](const GrantRecord& record) {
    return record.is_token || record.expiry <= now ||
           states.find_state(record.to_identity()) == CertificateState::kRevoked;
  });
  const auto is_suspended = [&](const GrantRecord& record) {
    return states.find_state(record.to_identity()) == CertificateState::kSuspended;
  };
  // By name and whether suspended grants count: the start of the unbroken rights that last beyond `deadline`.
  std::map<std::pair<std::string, bool>, std::string> start_times;
  const auto is_renewed = [&](const GrantRecord& record, bool counts_suspended) {
    const auto start = start_times.find({record.name, counts_suspended});
    return record.expiry > deadline || (start != start_times.end() && start->second <= record.expiry);
  };
  std::vector<GrantRecord> latest_first = records;
  std::ranges::sort(latest_first, std::greater{}, &GrantRecord::expiry);
  for (const GrantRecord& record : latest_first) {
    for (const bool counts_suspended : {true, is_suspended(record)}) {
      if (!is_renewed(record, counts_suspended)) continue;
      std::string& start = start_times.try_emplace({record.name, counts_suspended}, record.not_before).first->second;
      start = std::min(start, record.not_before);
    }
  }
  std::erase_if(records, [&](const GrantRecord& record) { return is_renewed(record, is_suspended(record)); });
}

ExitStatus run_grants(const std::string& config_path, std::optional<double> expiring_days) {
  const Result<NetworkConfig> config = load_network_config(config_path);
  if (!config) return report_failure(ExitStatus::kBadUsage, config.error());
  Result<std::vector<GrantRecord>> records = load_grant_records(config_path);
  if (!records) return report_failure(ExitStatus::kBadUsage, records.error());
  const CertificateStates states(*config);
  const WallTime wall_time = std::chrono::system_clock::now();
  const std::string now = format_record_time(wall_time);
  if (expiring_days) {
    select_expiring_grants(states, *records, now, format_record_time(wall_time + scale_duration(24h, *expiring_days)));
    if (records->empty()) return ExitStatus::kSuccess;
  }
  size_t name_width = std::string_view("NAME").size();
  for (const GrantRecord& record : *records) name_width = std::max(name_width, record.name.size());
  const auto print_row = [&](const auto& name, const auto&... cells) {
    fmt::print("{:{}}  {:16}  {:9}  {:20}  {}\n", name, name_width, cells...);
  };
  print_row("NAME", "SERIAL", "STATE", "EXPIRES", "RIGHTS");
  for (const GrantRecord& record : *records) {
    const std::string_view state = describe_state(states, record, now);
    const bool is_unrestricted = !record.is_node && !record.has_location;
    const std::string rights = record.is_node ? "node" : (is_unrestricted ? "region=* venue=* " : "") + record.rights;
    print_row(record.name, record.serial, state, record.expiry, record.is_token ? "token " + record.rights : rights);
    if (is_unrestricted && state != "revoked" && state != "expired") {
      spdlog::warn("grant {} of {} is valid in every region and venue; to restrict it, revoke it and issue another",
                   record.serial, record.name);
    }
  }
  return expiring_days ? ExitStatus::kFailure : ExitStatus::kSuccess;
}

CommandAction define_command(CLI::App& command) {
  auto config_path = std::make_shared<std::string>();
  command.add_option("--config", *config_path, "network.toml, with grants/ beside it")->required();
  auto expiring_days = std::make_shared<std::optional<double>>();
  command
      .add_option("--expiring-days", *expiring_days,
                  "Only grants that expire within this time and are not renewed; exits 1 if there are any")
      ->type_name("DAYS")
      ->check(make_range_check(0.0, 36500.0));
  return [config_path, expiring_days] { return run_grants(*config_path, *expiring_days); };
}

const CommandRegistration kRegistration("grants", "List the clients' grants and the nodes' keys, with their states",
                                        define_command);

}  // namespace
}  // namespace feedrelay
