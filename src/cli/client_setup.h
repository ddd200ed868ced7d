// What `publish` and `subscribe` have in common: their options, profile, events file and admin server.
#pragma once

#include <string>

#include "media/event_writer.h"
#include "media/url.h"
#include "monitoring/admin_server.h"
#include "routing/network_config.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace feedrelay {

struct ClientArguments {
  std::string profile_path;
  std::string feed;
  std::string url;
  std::string events_path;
  std::string admin_address = AdminOptions{}.address.to_string();
};

// Adds all but the URL.
void add_client_options(CLI::App& command, ClientArguments& arguments);

struct ClientSetup {
  std::string feed;
  Profile profile;
  Credentials credentials;
  Url url;
  EventWriter events;
  SocketAddress admin_address;

  // Every failure is one of usage or configuration.
  static Result<ClientSetup> load(const ClientArguments& arguments);
};

}  // namespace feedrelay
