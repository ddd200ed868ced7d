// What `publish` and `subscribe` have in common: their options, profile, events file and admin server.
#pragma once

#include <string>
#include <vector>

#include "core/config/network_config.h"
#include "media/endpoints/event_writer.h"
#include "operations/monitoring/admin_server.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace feedrelay {

struct ClientArguments {
  std::string profile_path;
  std::vector<std::string> feeds;
  std::vector<std::string> interfaces;
  std::string events_path;
  std::string admin_address = AdminOptions{}.address.to_string();
};

void add_interface_option(CLI::App& command, std::vector<std::string>& interfaces);
void add_client_options(CLI::App& command, ClientArguments& arguments);

struct ClientSetup {
  std::string feed;  // The first one. Empty with `subscribe --outputs`.
  Profile profile;
  Credentials credentials;
  std::vector<std::string> interfaces;
  EventWriter events;
  SocketAddress admin_address;

  // Every failure is one of usage or configuration.
  static Result<ClientSetup> load(const ClientArguments& arguments);
};

}  // namespace feedrelay
