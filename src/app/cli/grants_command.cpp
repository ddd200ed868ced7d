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

// A grant of release 0.1.0.
bool is_unrestricted(const Identity& identity) {
  return !identity.is_node && identity.grant.region.empty() && identity.grant.venue.empty();
}

// A suspended grant may be resumed, so it counts, but does not renew one that is in force.
bool can_renew(const Row& renewal, const Row& row) {
  const Grant& grant = renewal.identity.grant;
  if (renewal.identity.is_node != row.identity.is_node || (renewal.state == "suspended" && row.state != "suspended") ||
      grant.publish_feeds.empty() != row.identity.grant.publish_feeds.empty())
    return false;
  return is_unrestricted(renewal.identity) || is_unrestricted(row.identity) ||
         (grant.region == row.identity.grant.region && grant.venue == row.identity.grant.venue);
}

// The feeds of the windows that end with the grant. A pattern stands for itself while it matches no feed.
std::vector<std::string> list_last_feeds(const NetworkConfig& config, const Identity& client) {
  std::vector<std::string> feeds;
  for (const RightsWindow& window : get_rights(client).windows) {
    if (window.end < client.expiry) continue;
    for (const std::string& pattern : window.feeds) {
      const size_t previous_count = feeds.size();
      for (const FeedConfig& feed : config.feeds) {
        if (matches_feed({pattern}, feed.name)) feeds.push_back(feed.name);
      }
      if (feeds.size() == previous_count) feeds.push_back(pattern);
    }
  }
  return feeds;
}

// Whether `candidates`, which have the name of `row`, continue each of its feeds beyond `deadline` without a break.
bool is_renewed(const NetworkConfig& config, const Row& row, std::span<const Row> candidates, WallTime deadline) {
  std::vector<RightsWindow> windows;
  for (const Row& candidate : candidates) {
    if (can_renew(candidate, row))
      std::ranges::move(get_rights(candidate.identity).windows, std::back_inserter(windows));
  }
  if (row.identity.is_node) return std::ranges::max(windows, {}, &RightsWindow::end).end > deadline;
  std::ranges::sort(windows, {}, &RightsWindow::get_live_start);
  return std::ranges::all_of(list_last_feeds(config, row.identity), [&](const std::string& feed) {
    WallTime end = row.identity.expiry;
    for (const RightsWindow& window : windows) {
      if (window.get_live_start() <= end && matches_feed(window.feeds, feed)) end = std::max(end, window.end);
    }
    return end > deadline;
  });
}

// Keeps the grants that expire by `deadline` without a renewal.
void select_expiring_grants(const NetworkConfig& config, std::vector<Row>& rows, WallTime now, WallTime deadline) {
  std::erase_if(rows, [&](const Row& row) {
    return row.record.is_token || row.identity.expiry <= now || row.state == "revoked";
  });
  std::map<std::string, std::vector<Row>> rows_by_name;
  for (const Row& row : rows) rows_by_name[row.identity.name].push_back(row);
  std::erase_if(rows, [&](const Row& row) {
    return row.identity.expiry > deadline || is_renewed(config, row, rows_by_name[row.identity.name], deadline);
  });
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
  if (options.expiring_days)
    select_expiring_grants(*config, rows, now, now + scale_duration(24h, *options.expiring_days));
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
