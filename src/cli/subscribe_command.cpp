// feedrelay subscribe: releases one feed's packets to an output, each at its slot.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "cli/client_setup.h"
#include "cli/command.h"
#include "cli/option_checks.h"
#include "cli/process_setup.h"
#include "media/delivery.h"
#include "monitoring/node_monitor.h"
#include "monitoring/uplink_report.h"
#include "node/subscriber.h"
#include "runtime/client_network.h"
#include "runtime/signal_watcher.h"
#include "runtime/thread_watchdog.h"
#include "runtime/time_slice.h"

namespace feedrelay {
namespace {

struct SubscribeArguments : ClientArguments {
  std::string url;
  // Each wake-up costs more CPU than the packets that it releases: journal/output-granularity.md has the figures.
  double granularity_ms = 2;
};

// A subscriber is unhealthy for this long after it has missed a packet.
constexpr Duration kGapMemory = 3s;

struct SubscriptionSample {
  DeliveryCounters counters;
  Verdict verdict;
  std::string suspension_reason;
  bool has_recent_gap = false;
};

void write_subscription_status(const SubscriptionSample& sample, StatusReport& report) {
  const StatusSection section = report.get_root().add_section("delivery");
  const DeliveryCounters& counters = sample.counters;
  section.add_counter("released_packets", "Packets that the output took.", counters.released_packets);
  section.add_counter("released_bytes", "Payload bytes that the output took.", counters.released_bytes);
  section.add_counter("gap_packets", "Packets reported as gaps.", counters.gap_packets);
  section.add_counter("blocked_packets", "Packets in gaps because the output was blocked.", counters.blocked_packets);
  section.add_counter("dropped_packets", "Released packets that the output gave up for a receiver.",
                      counters.dropped_packets);
  section.add_counter("late_packets", "Packets in gaps that had arrived, but were not released on time.",
                      counters.late_packets);
  section.add_counter("unread_packets", "Packets that no receiver was connected for.", counters.unread_packets);
  section.add_counter("signal_losses", "Times that the signal was lost.", counters.signal_loss_count);
  section.add_counter("source_silences", "Times that the feed's encoder fell silent.", counters.source_silence_count);
  if (sample.verdict.decision != Decision::kAccepted) {
    report.add_problem(fmt::format("the subscription is not accepted: {}", sample.verdict.reason));
  }
  if (sample.has_recent_gap) report.add_problem("the output has just missed packets");
  if (!sample.suspension_reason.empty()) {
    report.add_problem(fmt::format("the subscription is suspended: {}", sample.suspension_reason));
  }
}

class SubscribeSession final : public SubscriberListener {
 public:
  SubscribeSession(ClientSetup& setup, Duration granularity, ClientNetwork& network, Output& output)
      : setup_(setup),
        network_(network.get_udp_network()),
        output_(output),
        delivery_(output, setup.events),
        subscriber_(network.create_environment(setup.credentials), {setup.feed, setup.profile.gateways, granularity},
                    *this) {}

  ExitStatus run() {
    const HostedNode hosted_subscriber(loop_, network_, subscriber_);
    // After the subscriber's poller, so that it writes in the same iteration what the subscriber releases.
    const Poller delivery_poller(loop_, [this](Instant now) { return poll_delivery(now); });
    const SignalWatcher signals(loop_, {SIGINT, SIGTERM}, [this](Instant, int) { loop_.stop(); });
    NodeMonitor monitor;
    monitor.add_worker(loop_, network_, [this](Instant now) { return subscriber_.get_status(now); });
    const Sampler<SubscriptionSample> sampler(loop_, [this](Instant now) { return create_sample(now); });
    const auto admin_server =
        AdminServer::start({setup_.admin_address, setup_.feed, "subscriber", [&](StatusReport& report) {
                              monitor.write_status(report);
                              write_uplink_status(monitor.get_sample().status.links, setup_.interfaces, report);
                              write_subscription_status(*sampler.get_latest(), report);
                            }});
    if (!admin_server) return report_failure(ExitStatus::kBadUsage, admin_server.error());
    request_short_time_slice();
    const ThreadWatchdog watchdog(loop_.get_sleep_state(), [this] { loop_.post([](Instant) {}); });
    loop_.run();
    subscriber_.close();
    subscriber_.poll(read_monotonic_clock());
    return finish();
  }

  void on_verdict(Instant /*now*/, const Verdict& verdict) override {
    verdict_ = verdict;
    setup_.events.write_verdict(setup_.feed, verdict);
    if (verdict.is_final_refusal()) loop_.stop();
  }
  void on_release(Instant now, Instant deadline, std::span<const Packet* const> packets, const MediaKey& key) override {
    delivery_.on_release(now, deadline, packets, key);
  }
  void on_gap(Instant now, EpochId epoch, SequenceRange range) override { delivery_.on_gap(now, epoch, range); }
  void on_late_packet(Duration lateness) override { delivery_.on_late_packet(lateness); }
  void on_epoch_changed(Instant now, EpochId epoch) override { delivery_.on_epoch_changed(now, epoch); }
  void on_signal_changed(Instant now, bool has_signal) override { delivery_.on_signal_changed(now, has_signal); }
  void on_source_changed(Instant now, bool is_silent) override { delivery_.on_source_changed(now, is_silent); }
  void on_suspended(Instant now, const std::string& reason) override {
    suspension_reason_ = reason;
    delivery_.report_suspension(now, reason);
  }
  void on_resumed(Instant /*now*/) override {
    suspension_reason_.clear();
    delivery_.report_resumption();
  }
  OutputLosses get_output_losses() const override {
    const DeliveryCounters& counters = delivery_.get_counters();
    return {counters.blocked_packets + counters.dropped_packets, counters.late_packets};
  }

 private:
  SubscriptionSample create_sample(Instant now) {
    const DeliveryCounters& counters = delivery_.get_counters();
    const uint64_t missed_count = counters.gap_packets + counters.dropped_packets;
    if (std::exchange(missed_count_, missed_count) != missed_count) gap_time_ = now;
    return {counters, verdict_, suspension_reason_, now - gap_time_ < kGapMemory};
  }

  Instant poll_delivery(Instant now) {
    const Instant deadline = delivery_.poll(now);
    if (!delivery_.get_result()) loop_.stop();
    return deadline;
  }

  ExitStatus finish() {
    delivery_.finish(read_monotonic_clock());
    const Result<> written = delivery_.get_result().and_then([this] { return output_.finish(); });
    const Result<> recorded = setup_.events.flush();
    if (!written || !recorded)
      return report_failure(ExitStatus::kFailure, written ? recorded.error() : written.error());
    return verdict_.is_final_refusal() ? ExitStatus::kRefused : ExitStatus::kSuccess;
  }

  ClientSetup& setup_;
  UdpNetwork& network_;
  Output& output_;
  EventLoop loop_;
  Verdict verdict_{Decision::kQueued, "no answer yet"};
  std::string suspension_reason_;
  uint64_t missed_count_ = 0;  // At the last sample.
  Instant gap_time_ = kLongAgo;
  Delivery delivery_;
  Subscriber subscriber_;
};

Result<> check_setup(const SubscribeArguments& arguments, const ClientSetup& setup, const Url& url) {
  if (setup.profile.gateways.empty()) {
    return make_error("{} names no gateways, so it cannot subscribe; it is not a rights-holder's profile",
                      arguments.profile_path);
  }
  return check_output_path(url, arguments.profile_path, arguments.events_path);
}

ExitStatus run_subscribe(const SubscribeArguments& arguments) {
  exit_on_stop_signals();
  const Result<Url> url = Url::parse(arguments.url);
  if (!url) return report_failure(ExitStatus::kBadUsage, url.error());
  Result<ClientSetup> setup = ClientSetup::load(arguments);
  const Result<> checked =
      setup.and_then([&](const ClientSetup& loaded) { return check_setup(arguments, loaded, *url); });
  if (!checked) return report_failure(ExitStatus::kBadUsage, checked.error());
  const Result<std::unique_ptr<Output>> output = open_feed_output(*url, setup->feed);
  if (!output)
    return report_failure(ExitStatus::kBadUsage,
                          {fmt::format("--output {}: {}", url->to_string(), output.error().message)});
  const Result<std::unique_ptr<ClientNetwork>> network = ClientNetwork::open(setup->interfaces);
  if (!network) return report_failure(ExitStatus::kFailure, network.error());
  spdlog::info("subscribing to feed \"{}\" for {}", setup->feed, url->to_string());
  return SubscribeSession(*setup, from_milliseconds(arguments.granularity_ms), **network, **output).run();
}

CommandAction define_command(CLI::App& command) {
  auto arguments = std::make_shared<SubscribeArguments>();
  add_client_options(command, *arguments);
  command.add_option("--output", arguments->url, "udp://, rtp://, srt:// or rist://HOST:PORT[?OPTIONS], a file, or -")
      ->type_name("URL")
      ->required();
  command
      .add_option("--granularity-ms", arguments->granularity_ms,
                  "Packets due within this interval leave together; less is smoother and costs more CPU")
      ->check(make_range_check(0.0, 10.0))
      ->capture_default_str();
  command.footer("Runs until SIGINT or SIGTERM (exit status 0) or a final refusal (3). It retries all else by itself.");
  return [arguments] { return run_subscribe(*arguments); };
}

const CommandRegistration kRegistration("subscribe", "Receive a feed and pass it to a decoder", define_command);

}  // namespace
}  // namespace feedrelay
