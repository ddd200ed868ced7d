#include "app/cli/operator_output.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "core/security/rights.h"
#include "media/endpoints/event_writer.h"
#include "operations/admin/grant_record.h"

namespace feedrelay {
namespace {

using nlohmann::json;

json describe_window_as_json(const RightsWindow& window) {
  const auto describe_start = [](WallTime time) {
    return time == WallTime{} ? json() : json(format_record_time(time));
  };
  return {{"feeds", window.feeds},
          {"not_before", describe_start(window.get_live_start())},
          {"expires", format_record_time(window.end)},
          {"replay", window.allows_replay},
          {"replay_from", describe_start(window.allows_replay ? window.start : WallTime{})}};
}

}  // namespace

void add_json_flag(CLI::App& command, bool& is_json) {
  command.add_flag("--json", is_json, "Print the result as one JSON document");
}

ExitStatus report_failure_lines(ExitStatus status, const Error& error) {
  const std::vector<std::string> lines = absl::StrSplit(error.message, '\n');
  for (const std::string& line : lines) report_failure(status, {line});
  return status;
}

std::string format_json(const json& document) {
  return document.dump(2, ' ', false, json::error_handler_t::replace) + "\n";
}

void print_json(const json& document) { fmt::print("{}", format_json(document)); }

json describe_identity_as_json(const Identity& identity) {
  json document{{"name", identity.name}, {"serial", identity.serial}, {"expires", format_record_time(identity.expiry)}};
  if (identity.is_node) {
    document["kind"] = "node";
    return document;
  }
  const Rights rights = get_rights(identity);
  const auto describe_location = [](const std::string& name) { return name.empty() ? json() : json(name); };
  document.update({{"kind", rights.is_for_publisher ? "venue" : "holder"},
                   {"region", describe_location(identity.grant.region)},
                   {"venue", describe_location(identity.grant.venue)},
                   {"priority", rights.priority},
                   {"max_subscriptions", rights.max_subscriptions == 0 ? json() : json(rights.max_subscriptions)},
                   {"amended", identity.amendment != nullptr}});
  for (const RightsWindow& window : rights.windows) document["windows"].push_back(describe_window_as_json(window));
  return document;
}

json describe_epochs_as_json(const std::vector<RecordedEpoch>& epochs) {
  json entries = json::array();
  for (const RecordedEpoch& epoch : epochs) {
    entries.push_back({{"feed", epoch.feed},
                       {"epoch", static_cast<uint64_t>(epoch.epoch)},
                       {"epoch_start", format_event_time(epoch.first_timestamp)},
                       {"epoch_end", format_event_time(epoch.last_timestamp)},
                       {"first_sequence", epoch.range.begin},
                       {"last_sequence", epoch.range.end - 1}});
  }
  return entries;
}

void print_identity(const Identity& identity, bool is_json) {
  if (is_json) return print_json(describe_identity_as_json(identity));
  fmt::print("{}", describe_identity(identity));
}

}  // namespace feedrelay
