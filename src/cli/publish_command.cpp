// feedrelay publish: stamps an encoder's packets, sends them to the venue's ingests, and has them saved.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "cli/option_checks.h"
#include "cli/process_setup.h"
#include "cli/publish_session.h"

namespace feedrelay {
namespace {

struct PublishArguments : ClientArguments {
  std::string spool_directory;
  double spool_gigabytes = static_cast<double>(SaverOptions{}.max_spool_bytes) / 1e9;
};

Result<> check_setup(const PublishArguments& arguments, const ClientSetup& setup) {
  if (setup.profile.ingests.empty()) {
    return make_error("{} names no ingests, so it cannot publish; it is not a venue's profile", arguments.profile_path);
  }
  return check_input_path(setup.url, arguments.profile_path, arguments.events_path);
}

ExitStatus run_publish(const PublishArguments& arguments) {
  exit_on_stop_signals();
  Result<ClientSetup> setup = ClientSetup::load(arguments);
  const Result<> checked = setup.and_then([&](const ClientSetup& loaded) { return check_setup(arguments, loaded); });
  if (!checked) return report_failure(ExitStatus::kBadUsage, checked.error());
  const Result<std::unique_ptr<UdpNetwork>> live_network = UdpNetwork::open_client();
  const Result<std::unique_ptr<UdpNetwork>> bulk_network = UdpNetwork::open_client();
  if (!live_network || !bulk_network) {
    return report_failure(ExitStatus::kFailure, live_network ? bulk_network.error() : live_network.error());
  }

  PublishSession session(*setup, **live_network);
  if (const Result<> opened = session.open_input(); !opened) {
    return report_failure(ExitStatus::kBadUsage,
                          {fmt::format("--input {}: {}", setup->url.to_string(), opened.error().message)});
  }
  if (!setup->profile.archives.empty()) {
    const Result<> started = session.start_saving(**bulk_network, arguments.spool_directory,
                                                  static_cast<uint64_t>(arguments.spool_gigabytes * 1e9));
    if (!started) return report_failure(ExitStatus::kBadUsage, {"--spool-dir: " + started.error().message});
  }
  spdlog::info("publishing feed \"{}\" from {}", setup->feed, setup->url.to_string());
  return session.run();
}

CommandAction define_command(CLI::App& command) {
  auto arguments = std::make_shared<PublishArguments>();
  add_client_options(command, *arguments);
  command.add_option("--input", arguments->url, "udp://, rtp://, srt:// or rist://HOST:PORT[?OPTIONS], a file, or -")
      ->type_name("URL")
      ->required();
  command
      .add_option("--spool-dir", arguments->spool_directory,
                  "Keeps packets until they are saved; the default is ~/.local/state/feedrelay/spool")
      ->type_name("DIR");
  command.add_option("--spool-gb", arguments->spool_gigabytes, "The spool's size limit")
      ->check(make_range_check(0.001, 1e6))
      ->capture_default_str();
  command.footer(
      "Runs until the input ends, SIGINT or SIGTERM (exit status 0), or a final refusal (3). Before it exits, it "
      "waits\n"
      "until the last packet is delivered and saved.");
  return [arguments] { return run_publish(*arguments); };
}

const CommandRegistration kRegistration("publish", "Send an encoder's stream into the network as a feed",
                                        define_command);

}  // namespace
}  // namespace feedrelay
