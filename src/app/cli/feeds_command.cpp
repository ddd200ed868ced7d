// feedrelay feeds: lists the feeds that a rights-holder may take, and their states.
#include <CLI/CLI.hpp>

#include "app/cli/client_setup.h"
#include "app/cli/command.h"
#include "app/cli/process_setup.h"
#include "control/admission/client/directory_client.h"
#include "operations/admin/credential_files.h"
#include "operations/monitoring/delivery_report.h"
#include "operations/monitoring/text_table.h"
#include "platform/client_network.h"
#include "roles/subscriber/catalog_client.h"

namespace feedrelay {
namespace {

using nlohmann::json;

struct FeedsArguments {
  std::string profile_path;
  std::vector<std::string> interfaces;
  bool prints_json = false;
};

json describe_time(uint64_t unix_ms) {
  const auto limited_ms = static_cast<int64_t>(std::min<uint64_t>(unix_ms, Duration::max() / 1ms));
  return unix_ms != 0 ? json(format_utc_time(WallTime{limited_ms * 1ms})) : json();
}

json describe_entry(const CatalogEntry& entry) {
  json windows = json::array();
  for (const CatalogWindow& window : entry.windows)
    windows.push_back({{"start", describe_time(window.start_ms)}, {"end", describe_time(window.end_ms)}});
  return {{"name", entry.feed},
          {"state", entry.state},
          {"bitrate_mbps", entry.bitrate.to_mbps()},
          {"may_subscribe", entry.may_subscribe},
          {"may_replay", entry.may_replay},
          {"windows", windows}};
}

std::string format_permission(const json& value) { return value.get<bool>() ? "yes" : "no"; }

std::string format_windows(const json& windows) {
  if (windows.empty()) return "-";
  const json& start = windows[0].at("start");
  return fmt::format("{}until {}{}", start.is_null() ? "" : format_cell(start) + " ", format_cell(windows[0].at("end")),
                     windows.size() > 1 ? fmt::format(", and {} more", windows.size() - 1) : "");
}

void print_catalog(const std::string& holder, const CatalogReply& catalog, bool prints_json) {
  json feeds = json::array();
  for (const CatalogEntry& entry : catalog.entries) feeds.push_back(describe_entry(entry));
  const bool has_limit = catalog.max_subscriptions > 0;
  if (prints_json) {
    return fmt::print("{}\n",
                      format_json_text({{"holder", holder},
                                        {"priority", catalog.priority},
                                        {"max_subscriptions", has_limit ? json(catalog.max_subscriptions) : json()},
                                        {"feeds", feeds}}));
  }
  fmt::print("{} has rights to {} feed{}{}\n", holder, feeds.size(), feeds.size() == 1 ? "" : "s",
             has_limit ? fmt::format(", and may receive {} at a time", catalog.max_subscriptions) : "");
  fmt::print("{}", format_table({{"FEED", "name"},
                                 {"STATE", "state"},
                                 {"MBIT/S", "bitrate_mbps"},
                                 {"LIVE", "may_subscribe", format_permission},
                                 {"REPLAY", "may_replay", format_permission},
                                 {"WINDOW", "windows", format_windows}},
                                feeds));
}

ExitStatus run_feeds(const FeedsArguments& arguments) {
  exit_on_stop_signals();
  const Result<Profile> profile =
      check_interfaces(arguments.interfaces).and_then([&] { return load_profile(arguments.profile_path); });
  if (!profile) return report_setup_failure(profile.error());
  if (profile->gateways.empty()) {
    return report_failure(ExitStatus::kBadUsage,
                          {arguments.profile_path + " names no gateways; it is not a rights-holder's profile"});
  }
  const Result<std::unique_ptr<ClientNetwork>> network = ClientNetwork::open(arguments.interfaces);
  if (!network) return report_failure(ExitStatus::kFailure, network.error());
  const Credentials credentials = open_client_credentials(*profile, arguments.profile_path);
  EventLoop loop;
  CatalogClient client((*network)->create_environment(credentials), profile->gateways);
  const HostedNode hosted(loop, (*network)->get_udp_network(), client);
  while (!client.is_finished()) loop.run_once();
  if (client.get_catalog()) {
    print_catalog(credentials.get_identity().name, *client.get_catalog(), arguments.prints_json);
    return ExitStatus::kSuccess;
  }
  if (const std::optional<CloseReason> reason = client.get_rejection())
    return report_failure(ExitStatus::kRefused, {"the gateways refuse the profile: " + get_rejection_reason(*reason)});
  return report_failure(ExitStatus::kFailure,
                        {fmt::format("none of the gateways of {} has answered", arguments.profile_path)});
}

CommandAction define_command(CLI::App& command) {
  auto arguments = std::make_shared<FeedsArguments>();
  command.add_option("--profile", arguments->profile_path, "A rights-holder's profile")->type_name("FILE")->required();
  command.add_flag("--json", arguments->prints_json, "Print one JSON object");
  add_interface_option(command, arguments->interfaces);
  command.footer("A gateway answers, so the list includes the amendments of the grant.");
  return [arguments] { return run_feeds(*arguments); };
}

const CommandRegistration kRegistration("feeds", "List the feeds that a rights-holder may take, and their states",
                                        define_command);

}  // namespace
}  // namespace feedrelay
