#include "app/cli/client_setup.h"

#include <CLI/CLI.hpp>

#include "app/cli/option_checks.h"
#include "operations/admin/credential_files.h"
#include "platform/client_network.h"

namespace feedrelay {

void add_interface_option(CLI::App& command, std::vector<std::string>& interfaces) {
  command
      .add_option("--interface", interfaces, "Send through this network interface; repeat it to bond several uplinks")
      ->type_name("NAME")
      ->allow_extra_args(false);
}

void add_client_options(CLI::App& command, ClientArguments& arguments) {
  command.add_option("--profile", arguments.profile_path, "The profile that `feedrelay grant` wrote")
      ->type_name("FILE")
      ->required();
  command.add_option("--feed", arguments.feeds, "The feed's name")
      ->type_name("NAME")
      ->allow_extra_args(false)
      ->required();
  command
      .add_option("--events", arguments.events_path,
                  "Append events to this file as JSON Lines; - is the standard output")
      ->type_name("FILE");
  command
      .add_option("--admin", arguments.admin_address,
                  "Serve /metrics, /status and /health here; port 0 is any free port")
      ->type_name("IP:PORT")
      ->capture_default_str();
  add_interface_option(command, arguments.interfaces);
}

Result<ClientSetup> ClientSetup::load(const ClientArguments& arguments) {
  for (const std::string& feed : arguments.feeds) {
    if (const Result<> valid = check_feed_option(feed); !valid) return tl::unexpected(valid.error());
  }
  if (const Result<> valid = check_interfaces(arguments.interfaces); !valid) return tl::unexpected(valid.error());
  const Result<SocketAddress> admin_address = SocketAddress::parse(arguments.admin_address);
  if (!admin_address) return make_error("--admin: {}", admin_address.error().message);
  const Result<Profile> profile = load_profile(arguments.profile_path);
  if (!profile) return tl::unexpected(profile.error());
  Result<EventWriter> events = EventWriter::open(arguments.events_path);
  if (!events) return tl::unexpected(events.error().add_context("--events"));
  return ClientSetup{arguments.feeds.empty() ? "" : arguments.feeds.front(),
                     *profile,
                     open_client_credentials(*profile, arguments.profile_path),
                     arguments.interfaces,
                     std::move(*events),
                     *admin_address};
}

}  // namespace feedrelay
