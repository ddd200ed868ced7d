#include "lab/run/run.h"

#include "lab/check/saturation_monitor.h"
#include "lab/emulator/prefault.h"
#include "lab/load/thread_assignment.h"
#include "lab/run/archive_verifier.h"
#include "lab/run/audience.h"
#include "lab/run/cluster.h"
#include "lab/run/deployment.h"
#include "lab/run/proc_file.h"
#include "lab/run/stall_monitor.h"
#include "platform/host_load.h"
#include "platform/signal_watcher.h"

namespace feedrelay::lab {
namespace {

constexpr Duration kConditionInterval = 20ms;
// Start-up goes on without a process that has not connected for this long: the scenario's links may not allow it.
constexpr Duration kConnectTimeout = 15s;
constexpr size_t kMemoryProgressBytes = size_t{32} << 20;
constexpr Duration kMemoryTimeout = 400ms;
// From the last connection to time zero, for link state and load reports to spread.
constexpr Duration kSettlingTime = 1s;
// Waiting for saving or for replays ends after this long without progress. It exceeds ReplayOptions::timeout.
constexpr Duration kArchiveProgressTimeout = 20s;
constexpr Duration kSampleInterval = 1s;
constexpr size_t kSamplesPerProgressLine = 2;
// Beyond those of subscriptions and the emulator: pipes, event loops and replay clients.
constexpr size_t kSpareDescriptorCount = 512;

template <class... Arguments>
void print_progress(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  std::fputs((fmt::format(format, std::forward<Arguments>(arguments)...) + '\n').c_str(), stderr);
}

class Run final : private EventHost {
 public:
  Run(const Plan& plan, const RunOptions& options, const Workspace& workspace, const AddressBlock& addresses,
      const CoreAssignment& cores)
      : plan_(plan),
        sizing_(choose_sizing(plan, options, cores.total_count)),
        context_(plan, options, workspace, addresses, cores),
        signal_watcher_(context_.loop, {SIGINT, SIGTERM, SIGHUP}, [this](Instant, int) { is_interrupted_ = true; }),
        links_(plan, context_.clock),
        emulator_(links_, sizing_.emulator_thread_count,
                  plan.scenario.topology.archives > 0 ? sizing_.emulator_thread_count / 2 : 0),
        wiring_(links_, addresses, emulator_),
        archive_verifier_(context_),
        cluster_(context_, [this](const PublisherNotice& notice) { archive_verifier_.record_saved(notice); }),
        saturation_monitor_(plan, sizing_.edge_worker_count) {}
  // The emulator's threads use `wiring_`.
  ~Run() override { static_cast<void>(emulator_.stop()); }

  Result<Report> execute() {
    return deploy()
        .and_then([&] { return start_cluster(); })
        .and_then([&] { return play_scenario(); })
        .and_then([&] { return verify_archives(); })
        .map([&] { return make_run_report(); });
  }

 private:
  Result<> deploy() {
    std::set<size_t> process_indexes = select_process_subscriptions(plan_, sizing_.subscriber_process_count);
    std::erase_if(process_indexes, [this](size_t index) { return uses_srt(index); });
    size_t descriptor_count = count_max_thread_subscriptions(plan_, sizing_.load_thread_count) + kSpareDescriptorCount +
                              plan_.scenario.srt_sockets + plan_.scenario.srt_groups;
    Result<> result =
        reserve_descriptors(descriptor_count)
            .and_then([&] { return write_deployment(plan_, sizing_, process_indexes, context_.workspace, wiring_); })
            .and_then([&](Deployment deployment) {
              deployment_ = std::move(deployment);
              descriptor_count += wiring_.count_expected_sockets();
              return reserve_descriptors(descriptor_count);
            });
    if (!result) return result;
    LoadSetup setup{.links = links_,
                    .record = context_.record,
                    .credentials = deployment_.rights_holders,
                    .uses_gro = context_.options.uses_gro,
                    .descriptor_count = descriptor_count};
    wiring_.connect_load_generator(setup);
    srt_audience_.emplace(
        SrtSetup{links_, context_.record, deployment_.srt_accesses, setup.local_addresses, setup.uses_gro},
        sizing_.load_thread_count);
    audience_.emplace(context_, emulator_, process_indexes, std::move(setup), sizing_.load_thread_count);
    emulator_.start(sizing_.emulator_heap_bytes);
    return {};
  }

  Result<> start_cluster() {
    print_progress("{}: starting {} nodes and {} publishers", plan_.scenario.name, plan_.nodes.size(),
                   plan_.scenario.feeds.count);
    std::deque<ManagedProcess>& processes = cluster_.get_processes();
    for (ManagedProcess& process : processes) {
      if (Result<> result = process.start(); !result) return result;
    }
    size_t connected_count = 0;
    Result<> result;
    const auto is_finished = [&] {
      while (connected_count < processes.size() && cluster_.is_connected(connected_count)) ++connected_count;
      result = cluster_.check_running();
      return !result || connected_count == processes.size();
    };
    // Nodes that are still touching their packet memory make progress too.
    const auto get_progress = [&] { return connected_count + cluster_.sum_peak_rss_bytes() / kMemoryProgressBytes; };
    if (!wait_until(is_finished, get_progress, kConnectTimeout) && !is_interrupted_) {
      print_progress("{} has not connected; starting regardless", processes[connected_count].get_name());
    }
    if (result) wait_for_packet_memory();
    return result.and_then([&] { return check_interruption(); });
  }

  // Relays serve before they have touched all of it. Their page faults would slow down every process of the host.
  void wait_for_packet_memory() {
    wait_until([] { return false; }, [&] { return cluster_.sum_peak_rss_bytes() / kMemoryProgressBytes; },
               kMemoryTimeout);
  }

  // Publishes nodes.json at time zero.
  Result<> begin_scenario_time() {
    const std::filesystem::path nodes_path = context_.workspace.get_nodes_path();
    const std::filesystem::path staged_path = context_.workspace.get_bulk_directory() / nodes_path.filename();
    if (Result<> result = write_run_file(staged_path, cluster_.format_nodes()); !result) return result;
    context_.clock.set_zero(read_monotonic_clock() + kSettlingTime);
    run_until(0s);
    if (std::rename(staged_path.c_str(), nodes_path.c_str()) != 0) {
      return make_file_error("write", nodes_path);
    }
    const auto gateway = std::find_if(plan_.nodes.begin(), plan_.nodes.end(),
                                      [](const PlannedNode& node) { return node.role == Role::kGateway; });
    print_progress("dashboard: {}/", cluster_.get_admin_url(static_cast<size_t>(gateway - plan_.nodes.begin())));
    return {};
  }

  Result<> play_scenario() {
    StallMonitor stall_monitor(context_.clock);
    driver_.emplace(plan_, static_cast<EventHost&>(*this));
    if (Result<> result = begin_scenario_time(); !result) return result;
    event_timer_.emplace(
        context_.loop, [this](Instant now) { return run_due_events(now); }, kLongAgo);
    const Timer sample_timer(
        context_.loop, [this](Instant now) { return take_sample(now); }, kLongAgo);
    run_until(plan_.get_end_time());
    longest_stall_ = stall_monitor.stop();
    load_result_ = audience_->finish(usage_);
    usage_["load_generator"].cpu_time += srt_audience_->finish(load_result_.totals);
    cluster_.add_usage(usage_);
    return check_interruption();
  }

  Instant run_due_events(Instant now) {
    const Duration time = driver_->run_due_steps(context_.clock.to_scenario_time(now));
    return time >= kForever ? kNever : context_.clock.to_instant(time);
  }

  Instant take_sample(Instant now) {
    const Duration time = context_.clock.to_scenario_time(now);
    context_.record_result("crash", cluster_.check_running());
    const CpuTicks ticks = read_core_ticks(context_.cores.node_cores);
    saturation_monitor_.sample_edges(
        time, compute_busy_fraction(std::exchange(host_ticks_, ticks), ticks), [&](size_t index) {
          const ManagedProcess& process = cluster_.get_process({Host::Kind::kNode, index});
          return SaturationMonitor::NodeUsage{process.read_cpu_time(), process.is_running(),
                                              [&process] { return read_run_queue_time(process.get_pid()); }};
        });
    if (sample_count_++ % kSamplesPerProgressLine == 0 && time > kSampleInterval) {
      const LoadProgress progress = audience_->get_progress();
      const auto bytes = static_cast<double>(progress.delivered_payload_bytes -
                                             std::exchange(delivered_bytes_, progress.delivered_payload_bytes));
      print_progress("{:5.0f} s of {:.0f}: {:5} subscriptions, {:7.2f} Gbit/s, {:11} packets on time, {} missed",
                     to_seconds(time), to_seconds(plan_.get_end_time()), audience_->count_admitted(),
                     bytes * 8e-9 / to_seconds(kSampleInterval * kSamplesPerProgressLine), progress.on_time_packets,
                     progress.missed_packets);
    }
    return context_.clock.to_instant(kSampleInterval * static_cast<int64_t>(sample_count_));
  }

  Result<> verify_archives() {
    if (plan_.scenario.topology.archives == 0) return {};
    const auto get_progress = [&] { return archive_verifier_.get_progress_count(); };
    print_progress("waiting for saving to finish");
    wait_until([&] { return archive_verifier_.is_saving_complete(); }, get_progress, kArchiveProgressTimeout);
    cluster_.destroy_publishers();

    print_progress("replaying {} feeds without their spools", plan_.scenario.feeds.count);
    size_t feed_index = 0;
    const auto start_replays = [&] {
      for (; feed_index < plan_.scenario.feeds.count; ++feed_index) {
        if (archive_verifier_.count_running_replays() >= sizing_.concurrent_replay_count) return false;
        start_replay({.feed = feed_index, .region = plan_.feeds[feed_index].region});
      }
      return archive_verifier_.count_running_replays() == 0;
    };
    if (!wait_until(start_replays, get_progress, kArchiveProgressTimeout)) {
      context_.record_result("replay", make_error("the final replays stopped making progress"));
    }
    return check_interruption();
  }

  Report make_run_report() {
    Measurements measurements{
        .totals = std::move(load_result_.totals),
        .archive = archive_verifier_.finish(),
        .host_stall_max = longest_stall_.length,
        .are_edges_saturated = [this](size_t region,
                                      Duration time) { return saturation_monitor_.is_saturated(region, time); },
        .lacks_cpu_reserve = [this](size_t region,
                                    Duration time) { return saturation_monitor_.lacks_reserve(region, time); }};
    for (ManagedProcess& process : cluster_.get_processes()) process.kill();
    context_.record_result("lab", emulator_.stop().map([&](Duration time) { usage_["emulator"].cpu_time = time; }));
    measurements.totals.failures.merge(context_.failures);
    usage_["load_generator"].peak_rss_bytes = read_proc_bytes("/proc/self/status", "VmHWM:");
    for (const auto& [role, usage] : usage_) {
      measurements.cpu_seconds[role] = to_seconds(usage.cpu_time);
      if (usage.peak_rss_bytes > 0) measurements.peak_rss_mb[role] = usage.peak_rss_bytes / 1e6;
    }
    Report report = make_report(plan_, context_.record, links_.meter, std::move(measurements));
    report["lab"] = {{"cores", context_.cores.total_count},
                     {"node_cores", context_.cores.node_count},
                     {"edge_workers", sizing_.edge_worker_count},
                     {"gateway_workers", sizing_.gateway_worker_count},
                     {"subscriber_processes", sizing_.subscriber_process_count},
                     {"load_threads", sizing_.load_thread_count},
                     {"load_thread_busy_max", load_result_.max_busy_fraction},
                     {"load_thread_lag_max_ms", to_milliseconds(load_result_.max_timer_lag)},
                     {"emulator_lag_max_ms", to_milliseconds(emulator_.get_max_lag())},
                     {"load_received_batches", load_result_.counters.received_batches},
                     {"load_received_datagrams", load_result_.counters.received_datagrams},
                     {"load_sent_datagrams", load_result_.counters.sent_datagrams},
                     {"load_polls", load_result_.counters.polls},
                     {"host_stall_at_s", to_seconds(longest_stall_.time)}};
    const ClockPair now = read_clock_pair();
    report["lab"]["start_unix_time_s"] =
        to_seconds(now.wall_time.time_since_epoch() - context_.clock.to_scenario_time(now.monotonic_time));
    return report;
  }

  void run_until(Duration time) {
    const Instant end_time = context_.clock.to_instant(time);
    while (!is_interrupted_ && read_monotonic_clock() < end_time) context_.loop.run_once(end_time);
  }

  // Runs the loop until `is_finished`. Returns false if interrupted, or if `get_progress` is constant for `timeout`.
  bool wait_until(const std::function<bool()>& is_finished, const std::function<uint64_t()>& get_progress,
                  Duration timeout) {
    uint64_t progress = get_progress();
    for (Instant deadline = read_monotonic_clock() + timeout; !is_interrupted_;) {
      if (is_finished()) return true;
      if (std::exchange(progress, get_progress()) != progress) deadline = read_monotonic_clock() + timeout;
      if (read_monotonic_clock() > deadline) break;
      run_until(context_.clock.read_time() + kConditionInterval);
    }
    return false;
  }

  Result<> check_interruption() const { return is_interrupted_ ? make_error("interrupted") : Result<>(); }

  bool uses_srt(size_t subscription_index) const {
    return plan_.subscriptions[subscription_index].transport != Transport::kNative;
  }

  void stop_process(Host host, const PlannedEvent& event) override { cluster_.get_process(host).stop(event); }
  void restart_process(Host host) override { context_.record_result("lab", cluster_.get_process(host).start()); }
  void set_paused(Host host, bool is_paused) override {
    if (host.kind == Host::Kind::kSubscriber && uses_srt(host.index))
      return srt_audience_->set_stalled(host.index, is_paused);
    if (host.kind == Host::Kind::kSubscriber) return audience_->set_stalled(host.index, is_paused);
    cluster_.get_process(host).set_paused(is_paused);
  }
  // A subscriber in the load generator has no way to read its wall clock after its start.
  void step_clock(Host host, Duration offset) override { context_.preload.step_clock(host, offset); }
  Duration read_cpu_time(Host host) override { return cluster_.get_process(host).read_cpu_time(); }
  void set_cpu_limit(Host host, std::optional<double> cores, Duration /*end*/) override {
    cluster_.get_process(host).set_cpu_limit(cores);
  }
  void request_subscription(size_t subscription_index) override {
    if (uses_srt(subscription_index)) return srt_audience_->request_subscription(subscription_index);
    audience_->request_subscription(subscription_index);
  }
  bool is_admitted(size_t subscription_index) const override {
    return audience_->is_admitted(subscription_index) || srt_audience_->is_admitted(subscription_index);
  }
  void add_subscription_event(size_t subscription_index, const PlannedEvent& event) override {
    if (uses_srt(subscription_index)) return srt_audience_->apply_event(subscription_index, event);
    audience_->apply_event(subscription_index, event);
  }
  void start_replay(const PlannedReplay& replay) override {
    archive_verifier_.start_replay(replay.feed, deployment_.viewer_profiles[replay.region]);
  }

  const Plan& plan_;
  Sizing sizing_;
  RunContext context_;
  bool is_interrupted_ = false;
  SignalWatcher signal_watcher_;
  SharedLinks links_;
  Emulator emulator_;
  Wiring wiring_;
  Deployment deployment_;
  ArchiveVerifier archive_verifier_;
  Cluster cluster_;
  SaturationMonitor saturation_monitor_;
  CpuTicks host_ticks_ = read_core_ticks(context_.cores.node_cores);
  std::optional<Audience> audience_;
  std::optional<SrtAudience> srt_audience_;
  std::optional<EventDriver> driver_;
  std::optional<Timer> event_timer_;  // It runs on after the scenario's end, to undo events.
  size_t sample_count_ = 0;
  uint64_t delivered_bytes_ = 0;
  StallMonitor::Stall longest_stall_;
  LoadResult load_result_;
  UsageByRole usage_;
};

}  // namespace

CommandResult<Report> run_plan(const Plan& plan, const RunOptions& options) {
  if (const auto feature = find_simulation_only_feature(plan.scenario))
    return make_usage_error({fmt::format("{} works only in simulate", *feature)});
  const Result<CoreAssignment> cores = assign_cores(options.node_core_count);
  if (!cores) return make_usage_error(cores.error());
  // The progress output may be a pipe whose reader has left.
  std::signal(SIGPIPE, SIG_IGN);
  keep_heap_memory();
  raise_priority(plan.scenario.delay);
  const Result<AddressBlock> addresses = AddressBlock::claim();
  if (!addresses) return tl::unexpected(addresses.error());
  const auto workspace = Workspace::create(options.work_directory);
  if (!workspace) return make_usage_error(workspace.error());
  return check_free_space(plan, (*workspace)->get_root()).and_then([&] {
    return Run(plan, options, **workspace, *addresses, *cores).execute();
  });
}

}  // namespace feedrelay::lab
