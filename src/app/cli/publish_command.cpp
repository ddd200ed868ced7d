// feedrelay publish: stamps an encoder's packets, sends them to the venue's ingests, and has them saved.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "app/cli/option_checks.h"
#include "app/cli/process_setup.h"
#include "app/cli/publish_session.h"
#include "platform/port_retry.h"
#include "platform/signal_watcher.h"

namespace feedrelay {
namespace {

struct PublishArguments : ClientArguments {
  std::vector<std::string> urls;
  std::string input_mode = "switch";
  std::string input_return = "auto";
  bool is_standby = false;
  std::string spool_directory;
  double spool_gigabytes = static_cast<double>(SaverOptions{}.max_spool_bytes) / 1e9;
};

Result<InputGroupOptions> load_input_options(const PublishArguments& arguments, const ClientSetup& setup) {
  if (setup.profile.ingests.empty()) {
    return make_error("{} names no ingests, so it cannot publish; it is not a venue's profile", arguments.profile_path);
  }
  InputGroupOptions options{
      .mode = arguments.input_mode == "merge" ? InputMode::kMerge : InputMode::kSwitch,
      .return_mode = arguments.input_return == "manual" ? ReturnMode::kManual : ReturnMode::kAuto};
  for (const std::string& text : arguments.urls) {
    const Result<Url> url = Url::parse(text);
    const Result<> checked = url.and_then(
        [&](const Url& parsed) { return check_input_path(parsed, arguments.profile_path, arguments.events_path); });
    if (!checked) return tl::unexpected(checked.error());
    options.urls.push_back(*url);
  }
  return options;
}

Result<> wait_for_admin_port(const SocketAddress& address) {
  return retry_while_port_is_in_use([&]() -> Result<> {
    if (!is_tcp_port_in_use(address)) return {};
    return make_error("cannot listen on the admin address {}: {}", address.to_string(), describe_errno(EADDRINUSE));
  });
}

ExitStatus run_publish(const PublishArguments& arguments) {
  prepare_node_signals();
  for (const int number : {SIGUSR1, SIGUSR2}) SignalWatcher::queue_signal(number);
  Result<ClientSetup> setup = ClientSetup::load(arguments);
  const Result<InputGroupOptions> inputs =
      setup.and_then([&](const ClientSetup& loaded) { return load_input_options(arguments, loaded); });
  if (!inputs) return report_setup_failure(inputs.error());
  if (const Result<> result = wait_for_admin_port(setup->admin_address); !result)
    return report_setup_failure(result.error());
  const Result<std::unique_ptr<ClientNetwork>> live_network = ClientNetwork::open(setup->interfaces);
  const Result<std::unique_ptr<ClientNetwork>> bulk_network = ClientNetwork::open(setup->interfaces);
  if (!live_network || !bulk_network) {
    return report_failure(ExitStatus::kFailure, live_network ? bulk_network.error() : live_network.error());
  }

  PublishSession session(*setup, *inputs, **live_network, arguments.is_standby);
  if (const Result<>& opened = session.get_open_result(); !opened) return report_setup_failure(opened.error());
  if (!setup->profile.archives.empty()) {
    const Result<> started = session.start_saving(**bulk_network, arguments.spool_directory,
                                                  static_cast<uint64_t>(arguments.spool_gigabytes * 1e9));
    if (!started) return report_failure(ExitStatus::kBadUsage, {"--spool-dir: " + started.error().message});
  }
  for (const Url& url : inputs->urls) spdlog::info("publishing feed \"{}\" from {}", setup->feed, url.to_string());
  return session.run();
}

CommandAction define_command(CLI::App& command) {
  auto arguments = std::make_shared<PublishArguments>();
  add_client_options(command, *arguments);
  command.get_option("--feed")->expected(1)->multi_option_policy(CLI::MultiOptionPolicy::Throw);
  command
      .add_option(
          "--input", arguments->urls,
          "udp://, rtp://, srt:// or rist://HOST:PORT[?OPTIONS], a file, or -; a second one is the backup encoder")
      ->type_name("URL")
      ->allow_extra_args(false)
      ->required();
  command
      .add_option("--input-mode", arguments->input_mode,
                  "merge: the two inputs are the legs of one RTP stream (SMPTE ST 2022-7)")
      ->check(CLI::IsMember({"switch", "merge"}))
      ->capture_default_str();
  command
      .add_option("--input-return", arguments->input_return,
                  "manual: after a failover, stay until SIGUSR1 selects the main encoder or SIGUSR2 the backup")
      ->check(CLI::IsMember({"auto", "manual"}))
      ->capture_default_str();
  command.add_flag("--standby", arguments->is_standby,
                   "Wait beside the feed's active publisher, and take over when it or its encoder fails");
  // The last value counts, so that OPTIONS overrides that of the systemd unit.
  command
      .add_option("--spool-dir", arguments->spool_directory,
                  "Keeps packets until they are saved; the default is ~/.local/state/feedrelay/spool")
      ->type_name("DIR")
      ->take_last();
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
