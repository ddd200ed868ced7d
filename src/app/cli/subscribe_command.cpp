// feedrelay subscribe: releases the packets of a site's feeds to their outputs, each at its slot.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <set>

#include "app/cli/feed_receiver.h"
#include "app/cli/option_checks.h"
#include "app/cli/process_setup.h"
#include "media/endpoints/factory.h"
#include "operations/monitoring/resource_report.h"
#include "operations/monitoring/uplink_report.h"
#include "operations/records/unsent_report_files.h"
#include "platform/signal_watcher.h"

namespace feedrelay {
namespace {

struct SubscribeArguments : ClientArguments {
  std::vector<std::string> urls;
  // Each wake-up costs more CPU than the packets that it releases: journal/output-granularity.md has the figures.
  double granularity_ms = 2;
  bool appends_to_files = false;
};

using Receivers = std::map<std::string, FeedReceiver>;  // By feed.

struct CounterField {
  const char* key;
  const char* help;
  uint64_t DeliveryCounters::*member;
};

constexpr CounterField kCounterFields[] = {
    {"released_packets", "Packets that the output took.", &DeliveryCounters::released_packets},
    {"released_bytes", "Payload bytes that the output took.", &DeliveryCounters::released_bytes},
    {"gap_packets", "Packets reported as gaps.", &DeliveryCounters::gap_packets},
    {"blocked_packets", "Packets in gaps because the output was blocked.", &DeliveryCounters::blocked_packets},
    {"dropped_packets", "Released packets that the output gave up for a receiver.", &DeliveryCounters::dropped_packets},
    {"certain_drops", "Released packets that the output gave up unacknowledged.", &DeliveryCounters::certain_drops},
    {"possible_drops", "Further packets that an SRT decoder may have given up.", &DeliveryCounters::possible_drops},
    {"late_packets", "Packets in gaps that had arrived, but were not released on time.",
     &DeliveryCounters::late_packets},
    {"unread_packets", "Packets that no receiver was connected for.", &DeliveryCounters::unread_packets},
    {"signal_losses", "Times that the signal was lost.", &DeliveryCounters::signal_loss_count},
    {"source_silences", "Times that the feed's encoder fell silent.", &DeliveryCounters::source_silence_count},
};

void write_counters(const StatusSection& section, const DeliveryCounters& counters) {
  for (const CounterField& field : kCounterFields) section.add_counter(field.key, field.help, counters.*field.member);
}

void write_delivery_status(const Receivers& receivers, StatusReport& report) {
  DeliveryCounters total;
  for (const auto& [feed, receiver] : receivers) {
    const FeedSample sample = receiver.get_sample();
    for (const auto& [index, counters] : sample.counters) {
      const StatusSection section = report.get_root().add_item("output", std::to_string(index));
      section.add_state("feed", "The feed that the output takes.", feed);
      write_counters(section, counters);
      for (const CounterField& field : kCounterFields) total.*field.member += counters.*field.member;
    }
    for (const std::string& problem : sample.problems)
      report.add_problem(receivers.size() > 1 ? fmt::format("feed {}: {}", feed, problem) : problem);
  }
  write_counters(report.get_root().add_section("delivery"), total);
}

void reload_profile(ProfileReloader& reloader, Receivers& receivers, EventWriter& events) {
  std::vector<std::string> feeds;
  for (const auto& [feed, receiver] : receivers) {
    if (!receiver.has_ended()) feeds.push_back(feed);
  }
  const Result<ProfileUpdate> update = reloader.reload_profile(feeds, read_wall_clock());
  if (!update) {
    spdlog::error("the profile is rejected, and the previous one stays in use: {}", update.error().message);
    return events.write_event("profile_rejected", {{"reason", update.error().message}});
  }
  for (auto& [feed, receiver] : receivers) receiver.apply_profile(*update);
  const std::string serial = reloader.get_identity().serial;
  spdlog::info("reloaded the profile; the certificate {} {}", update->credentials ? "is now" : "stays", serial);
  events.write_event("profile_reloaded", {{"serial", serial}});
}

// Runs until a stop signal, or until every feed has ended.
ExitStatus run_receivers(ClientSetup& setup, const std::string& profile_path, Receivers& receivers) {
  EventLoop loop;
  ProfileReloader reloader(profile_path, setup.profile, setup.credentials);
  const SignalWatcher signals(loop, list_stop_signals({SIGHUP}), [&](Instant, int signal_number) {
    if (signal_number != SIGHUP) return loop.stop();
    reload_profile(reloader, receivers, setup.events);
  });
  NodeMonitor monitor(true);
  for (auto& [feed, receiver] : receivers) receiver.attach_monitor(monitor);
  const auto admin_server = AdminServer::start(
      {setup.admin_address, receivers.size() > 1 ? "site" : setup.feed, "subscriber", [&](StatusReport& report) {
         monitor.write_status(report);
         write_uplink_status(monitor.get_sample().status.links, setup.interfaces, report);
         write_delivery_status(receivers, report);
         write_certificate_status(reloader.get_identity(), read_wall_clock(), report);
         write_revocation_status(reloader.get_credentials().get_revocations(), read_wall_clock(), report);
       }});
  if (!admin_server) return report_setup_failure(admin_server.error());

  std::map<std::string, UnsentReportFiles> report_files;
  for (auto& [feed, receiver] : receivers) {
    const auto files =
        report_files.try_emplace(feed, profile_path, setup.credentials.get_identity().serial, feed).first;
    for (const UnsentReport& report : files->second.get_loaded_reports()) receiver.add_unsent_report(report);
  }
  std::atomic<size_t> running_count = receivers.size();
  for (auto& [feed, receiver] : receivers) {
    receiver.start([&] {
      if (--running_count == 0) loop.stop();
    });
  }
  // On this thread, because those that release packets must not wait for a disk.
  Timer report_timer(loop, [&](Instant now) {
    for (auto& [feed, files] : report_files) {
      files.set_serial(reloader.get_identity().serial);
      files.store_interim_report(receivers.at(feed).get_sample().interim_report);
    }
    return now + kDeliveryReportInterval;
  });
  report_timer.set_deadline(read_monotonic_clock());
  loop.run();
  for (auto& [feed, receiver] : receivers) receiver.request_stop();
  std::set<ExitStatus> statuses;
  for (auto& [feed, receiver] : receivers) statuses.insert(receiver.join());
  for (auto& [feed, files] : report_files) {
    files.set_serial(reloader.get_identity().serial);
    files.store_reports(receivers.at(feed).get_unsent_reports());
  }
  if (const Result<> recorded = setup.events.flush(); !recorded)
    return report_failure(ExitStatus::kFailure, recorded.error());
  if (statuses.contains(ExitStatus::kFailure)) return ExitStatus::kFailure;
  return statuses.contains(ExitStatus::kSuccess) ? ExitStatus::kSuccess : ExitStatus::kRefused;
}

Result<std::vector<Url>> parse_outputs(const SubscribeArguments& arguments) {
  if (arguments.feeds.size() > 1 && arguments.feeds.size() != arguments.urls.size()) {
    return make_error("--feed is given {} times and --output {} times; give one --feed before each --output",
                      arguments.feeds.size(), arguments.urls.size());
  }
  std::vector<Url> urls;
  for (const std::string& text : arguments.urls) {
    const Result<Url> url = Url::parse(text);
    if (!url) return tl::unexpected(url.error());
    if (url->scheme != Scheme::kFile && std::ranges::count(arguments.urls, text) > 1)
      return make_error("--output {} is given twice", url->to_string());
    urls.push_back(*url);
  }
  return urls;
}

// Opens `urls[index]`, after all before it.
Result<std::unique_ptr<Output>> open_distinct_output(const SubscribeArguments& arguments, std::span<const Url> urls,
                                                     size_t index, const std::string& feed) {
  Result<> checked = check_output_path(urls[index], arguments.profile_path, arguments.events_path);
  for (size_t other = 0; checked && other < index; ++other) checked = check_distinct_outputs(urls[other], urls[index]);
  return checked.and_then([&] {
    return open_feed_output(urls[index], feed, arguments.appends_to_files).map_error([&](const Error& error) {
      return error.add_context("--output " + urls[index].to_string());
    });
  });
}

ExitStatus run_subscribe(const SubscribeArguments& arguments) {
  prepare_node_signals();
  const Result<std::vector<Url>> urls = parse_outputs(arguments);
  if (!urls) return report_failure(ExitStatus::kBadUsage, urls.error());
  Result<ClientSetup> setup = ClientSetup::load(arguments);
  if (!setup) return report_setup_failure(setup.error());
  if (setup->profile.gateways.empty()) {
    return report_failure(
        ExitStatus::kBadUsage,
        {fmt::format("{} names no gateways, so it cannot subscribe; it is not a rights-holder's profile",
                     arguments.profile_path)});
  }
  const auto site = arguments.feeds.size() > 1 ? std::make_shared<SiteBudget>() : nullptr;
  Receivers receivers;
  for (size_t index = 0; index < urls->size(); ++index) {
    const std::string& feed = arguments.feeds.size() > 1 ? arguments.feeds[index] : setup->feed;
    Result<std::unique_ptr<Output>> output = open_distinct_output(arguments, *urls, index, feed);
    if (!output) return report_setup_failure(output.error());
    if (!receivers.contains(feed)) {
      Result<std::unique_ptr<ClientNetwork>> network = ClientNetwork::open(setup->interfaces);
      if (!network) return report_failure(ExitStatus::kFailure, network.error());
      SubscriberOptions options{feed, setup->profile.gateways, from_milliseconds(arguments.granularity_ms), site,
                                index};
      receivers.try_emplace(feed, *setup, std::move(options), std::move(*network));
    }
    receivers.at(feed).add_output(index, std::move(*output),
                                  urls->size() > 1 ? fmt::format("feed \"{}\", output {}: ", feed, index) : "");
    spdlog::info("subscribing to feed \"{}\" for {}", feed, (*urls)[index].to_string());
  }
  return run_receivers(*setup, arguments.profile_path, receivers);
}

CommandAction define_command(CLI::App& command) {
  auto arguments = std::make_shared<SubscribeArguments>();
  add_client_options(command, *arguments);
  command.get_option("--feed")->description("The feed's name; repeat it before each further --output");
  command.add_option("--output", arguments->urls, "udp://, rtp://, srt:// or rist://HOST:PORT[?OPTIONS], a file, or -")
      ->type_name("URL")
      ->allow_extra_args(false)
      ->required();
  command
      .add_option("--granularity-ms", arguments->granularity_ms,
                  "Packets due within this interval leave together; less is smoother and costs more CPU")
      ->check(make_range_check(0.0, 10.0))
      ->capture_default_str();
  command.add_flag("--append", arguments->appends_to_files,
                   "Append to output files, so that a restart keeps the recording");
  command.footer(
      "Runs until SIGINT or SIGTERM (exit status 0) or a final refusal of every feed (3). It retries all else by "
      "itself.\nSIGHUP reloads the profile; an invalid one is rejected and the old one stays.");
  return [arguments] { return run_subscribe(*arguments); };
}

const CommandRegistration kRegistration("subscribe", "Receive a feed and pass it to a decoder", define_command);

}  // namespace
}  // namespace feedrelay
