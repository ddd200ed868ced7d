// feedrelay grants: lists the certificates that the authority has issued.
#include <absl/strings/ascii.h>
#include <fnmatch.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <map>

#include "app/cli/command.h"
#include "app/cli/operator_output.h"
#include "app/cli/option_checks.h"
#include "app/cli/time_options.h"
#include "operations/admin/certificate_states.h"
#include "operations/admin/config_file.h"
#include "operations/admin/revocation_file.h"

namespace feedrelay {
namespace {

struct GrantsOptions {
  std::string config_path;
  std::optional<std::string> name;
  std::optional<std::string> region;
  std::optional<std::string> venue;
  std::optional<std::string> feed;
  std::optional<std::string> time;
  std::vector<std::string> states;
  std::optional<double> expiring_days;
  bool is_json = false;
};

struct Row {
  GrantRecord record;
  Identity identity;  // With its amendment.
  std::string_view state;
};

bool has_window(const Identity& client, const std::optional<std::string>& feed, std::optional<WallTime> time) {
  return !client.is_node && std::ranges::any_of(get_rights(client).windows, [&](const RightsWindow& window) {
    return (!feed || matches_feed(window.feeds, *feed)) &&
           (!time || (window.get_live_start() <= *time && *time < window.end));
  });
}

std::string_view describe_state(const CertificateStates& states, const Identity& identity, WallTime now) {
  const std::optional<CertificateState> state = states.find_state(identity);
  if (state && state != CertificateState::kResumed) return get_state_name(*state);
  if (identity.expiry <= now) return "expired";
  return identity.is_node || has_window(identity, {}, now) ? "active" : "pending";
}

// Keeps the grants that expire by `deadline`, unless others of their name continue them beyond it without a break.
// A suspended grant may be resumed, so it counts, but does not renew one that is in force.
void select_expiring_grants(std::vector<Row>& rows, WallTime now, WallTime deadline) {
  std::erase_if(rows, [&](const Row& row) {
    return row.record.is_token || row.identity.expiry <= now || row.state == "revoked";
  });
  // By name and whether suspended grants count: the start of the unbroken rights that last beyond `deadline`.
  std::map<std::pair<std::string, bool>, WallTime> start_times;
  const auto is_renewed = [&](const Identity& identity, bool counts_suspended) {
    const auto start = start_times.find({identity.name, counts_suspended});
    return identity.expiry > deadline || (start != start_times.end() && start->second <= identity.expiry);
  };
  std::vector<Row> latest_first = rows;
  std::ranges::sort(latest_first, std::greater{}, [](const Row& row) { return row.identity.expiry; });
  for (const Row& row : latest_first) {
    const Grant& grant = row.identity.grant;
    const WallTime live_start = grant.is_start_implicit ? WallTime{} : grant.not_before;
    for (const bool counts_suspended : {true, row.state == "suspended"}) {
      if (!is_renewed(row.identity, counts_suspended)) continue;
      WallTime& start = start_times.try_emplace({row.identity.name, counts_suspended}, live_start).first->second;
      start = std::min(start, live_start);
    }
  }
  std::erase_if(rows, [&](const Row& row) { return is_renewed(row.identity, row.state == "suspended"); });
}

// A grant of release 0.1.0.
bool is_unrestricted(const Identity& identity) {
  return !identity.is_node && identity.grant.region.empty() && identity.grant.venue.empty();
}

bool matches_filters(const GrantsOptions& options, std::optional<WallTime> time, const Row& row) {
  const Identity& identity = row.identity;
  const auto matches_location = [&](const std::optional<std::string>& expected, const std::string& location) {
    return !expected || *expected == location || is_unrestricted(identity);
  };
  return (!options.name || fnmatch(options.name->c_str(), identity.name.c_str(), FNM_CASEFOLD) == 0 ||
          absl::AsciiStrToLower(*options.name) == identity.serial) &&
         matches_location(options.region, identity.grant.region) &&
         matches_location(options.venue, identity.grant.venue) &&
         (options.states.empty() || std::ranges::count(options.states, row.state) > 0) &&
         ((!options.feed && !time) || has_window(identity, options.feed, time));
}

std::string describe_rights(const Row& row) {
  if (row.record.is_token)
    return fmt::format("token {} count={}", summarize_rights(row.identity), row.record.max_edge_count);
  if (row.record.is_node) return "node";
  return (is_unrestricted(row.identity) ? "region=* venue=* " : "") + summarize_rights(row.identity);
}

// The windows are listed only for a name, so that an unfiltered table has one line for each grant.
void print_table(const std::vector<Row>& rows, bool lists_windows) {
  size_t name_width = std::string_view("NAME").size();
  for (const Row& row : rows) name_width = std::max(name_width, row.identity.name.size());
  const auto print_row = [&](const auto& name, const auto&... cells) {
    fmt::print("{:{}}  {:16}  {:9}  {:20}  {}\n", name, name_width, cells...);
  };
  print_row("NAME", "SERIAL", "STATE", "EXPIRES", "RIGHTS");
  for (const Row& row : rows) {
    const Identity& identity = row.identity;
    print_row(identity.name, identity.serial, row.state, format_record_time(identity.expiry), describe_rights(row));
    if (!lists_windows || !identity.amendment || identity.amendment->windows.size() == 1) continue;
    size_t number = 0;
    for (const RightsWindow& window : identity.amendment->windows)
      fmt::print("  window {}: {}\n", ++number, describe_window(window));
  }
}

nlohmann::json describe_rows_as_json(const std::vector<Row>& rows) {
  nlohmann::json document = nlohmann::json::array();
  for (const Row& row : rows) {
    nlohmann::json& entry = document.emplace_back(describe_identity_as_json(row.identity));
    entry["state"] = row.state;
    if (row.record.is_token)
      entry.update({{"kind", "token"}, {"region", row.identity.grant.region}, {"count", row.record.max_edge_count}});
  }
  return document;
}

ExitStatus run_grants(const GrantsOptions& options) {
  const WallTime now = std::chrono::system_clock::now();
  std::optional<WallTime> time;
  const Result<NetworkConfig> config =
      parse_time("--at", options.time, now, time)
          .and_then([&] { return options.feed ? check_feed_option(*options.feed) : Result<>{}; })
          .and_then([&] { return load_network_config(options.config_path); });
  if (!config) return report_failure(ExitStatus::kBadUsage, config.error());
  const Result<std::vector<GrantRecord>> records = load_grant_records(options.config_path);
  if (!records) return report_failure(ExitStatus::kBadUsage, records.error());
  const CertificateStates states(*config);
  std::vector<Row> rows;
  for (const GrantRecord& record : *records) {
    const Identity identity = states.get_amended_identity(record);
    rows.push_back({record, identity, describe_state(states, identity, now)});
  }
  if (options.expiring_days) select_expiring_grants(rows, now, now + scale_duration(24h, *options.expiring_days));
  std::erase_if(rows, [&](const Row& row) { return !matches_filters(options, time, row); });
  if (options.is_json) {
    print_json(describe_rows_as_json(rows));
  } else if (!options.expiring_days || !rows.empty()) {
    print_table(rows, options.name.has_value());
  }
  for (const Row& row : rows) {
    if (!is_unrestricted(row.identity) || row.state == "revoked" || row.state == "expired") continue;
    spdlog::warn("grant {} of {} is valid in every region and venue; to restrict it, revoke it and issue another",
                 row.identity.serial, row.identity.name);
  }
  return options.expiring_days && !rows.empty() ? ExitStatus::kFailure : ExitStatus::kSuccess;
}

CommandAction define_command(CLI::App& command) {
  auto options = std::make_shared<GrantsOptions>();
  command.add_option("--config", options->config_path, "network.toml, with grants/ beside it")->required();
  command.add_option("NAME,--name", options->name, "Only this name or serial, with its windows; * matches any text");
  command.add_option("--region", options->region, "Only the grants for this region");
  command.add_option("--venue", options->venue, "Only the grants for this venue");
  command.add_option("--feed", options->feed, "Only the clients that may take or publish this feed");
  command.add_option("--at", options->time, "Only the clients with a window at this time: RFC 3339, or now")
      ->type_name("TIME");
  command.add_option("--state", options->states, "Only these states; pending is before or between windows")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember({"active", "pending", "expired", "suspended", "revoked"}));
  command
      .add_option("--expiring-days", options->expiring_days,
                  "Only grants that expire within this time and are not renewed; exits 1 if there are any")
      ->type_name("DAYS")
      ->check(make_range_check(0.0, 36500.0));
  add_json_flag(command, options->is_json);
  return [options] { return run_grants(*options); };
}

const CommandRegistration kRegistration("grants", "List the clients' grants and the nodes' keys, with their states",
                                        define_command);

}  // namespace
}  // namespace feedrelay
