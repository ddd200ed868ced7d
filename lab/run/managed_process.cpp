#include "lab/run/managed_process.h"

#include <sys/resource.h>

#include <csignal>

#include "lab/emulator/prefault.h"
#include "lab/run/deployment.h"
#include "lab/run/host_resources.h"
#include "lab/run/power_loss.h"
#include "lab/run/synthetic_publisher.h"

namespace feedrelay::lab {
namespace {

// Nothing must wait behind hundreds of edges that one gateway has woken together. But the kernel balances
// idle-priority threads badly, so they are used only if the lab could not raise its own priority.
Priority choose_edge_priority(const Topology& topology, size_t core_count) {
  const size_t edge_count = topology.regions * topology.edges_per_region;
  if (edge_count <= core_count) return Priority::kBusyEdge;
  return edge_count > 4 * core_count && getpriority(PRIO_PROCESS, 0) >= 0 ? Priority::kIdle : Priority::kSmallEdge;
}

Priority choose_priority(const Plan& plan, Host host, size_t core_count) {
  if (plan.scenario.delay <= kMinRankedDelay) return Priority::kNormal;
  if (host.kind == Host::Kind::kPublisher) return Priority::kVenue;
  switch (plan.nodes[host.index].role) {
    case Role::kIngest:
      return Priority::kVenue;
    case Role::kEdge:
      return choose_edge_priority(plan.scenario.topology, core_count);
    case Role::kArchive:
      return Priority::kArchive;
    default:
      return Priority::kNormal;
  }
}

namespace fs = std::filesystem;

// Most of a smaller process is shared libraries.
constexpr size_t kMinPageReserveBytes = size_t{32} << 20;

bool has_disk(const Plan& plan, Host host) {
  return host.kind == Host::Kind::kNode ? plan.nodes[host.index].role == Role::kArchive
                                        : plan.scenario.topology.archives > 0;
}

bool ever_loses_power(const Plan& plan, Host host) {
  return std::any_of(plan.events.begin(), plan.events.end(), [&](const PlannedEvent& event) {
    return event.power_loss &&
           (host.kind == Host::Kind::kNode ? event.targets_node(host.index) : event.targets_publisher(host.index));
  });
}

void remove_directory(const fs::path& directory) {
  std::error_code ignored;
  fs::remove_all(directory, ignored);
}

}  // namespace

ManagedProcess::ManagedProcess(RunContext& context, Host host, int output_descriptor)
    : context_(context),
      host_(host),
      output_descriptor_(output_descriptor),
      name_(host.kind == Host::Kind::kNode ? context.plan.nodes[host.index].name : get_publisher_name(host.index)),
      has_disk_(has_disk(context.plan, host)),
      logs_changes_(has_disk_ && ever_loses_power(context.plan, host)),
      disk_directory_(context.workspace.get_bulk_directory() / name_) {}

Result<> ManagedProcess::start() {
  kill();
  earlier_usage_ = read_usage();
  page_holder_ = {};
  process_.reset();
  ++start_count_;
  return prepare_disk()
      .and_then([&] { return make_options(); })
      .and_then(ChildProcess::start)
      .map([&](std::unique_ptr<ChildProcess> process) {
        process_ = std::move(process);
        is_stopped_ = false;
        is_paused_ = false;
        if (cpu_limit_cores_) update_throttle();
      });
}

void ManagedProcess::stop(const PlannedEvent& event) {
  has_lost_power_ |= event.power_loss;
  is_wiped_ |= event.action == Action::kWipeDisk;
  if (event.action == Action::kDrain) {
    context_.record_result("crash", check_running());
    if (is_running()) process_->send_signal(SIGTERM);
    is_stopped_ = true;
    return;
  }
  kill();
  if (!process_ || !event.duration || page_holder_.joinable()) return;
  const auto size = static_cast<size_t>(process_->read_usage().peak_rss_bytes);
  if (size < kMinPageReserveBytes) return;
  page_holder_ = std::jthread([this, size](const std::stop_token& stop) {
    set_priority(Priority::kBackground);
    process_->wait_for_exit();
    hold_pages(size, stop);
  });
}

void ManagedProcess::kill() {
  context_.record_result("crash", check_running());
  if (process_) process_->send_signal(SIGKILL);
  is_stopped_ = true;
  throttle_.reset();
}

void ManagedProcess::destroy() {
  kill();
  if (process_) process_->wait_for_exit();
  remove_directory(disk_directory_);
}

void ManagedProcess::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  update_throttle();
}

void ManagedProcess::set_cpu_limit(std::optional<double> cores) {
  cpu_limit_cores_ = cores;
  update_throttle();
}

// A throttle's signals would end a pause.
void ManagedProcess::update_throttle() {
  throttle_.reset();
  if (!process_) return;
  process_->send_signal(is_paused_ ? SIGSTOP : SIGCONT);
  if (cpu_limit_cores_ && !is_paused_) throttle_.emplace(*process_, *cpu_limit_cores_);
}

Result<> ManagedProcess::check_running() {
  if (!is_running() || !process_->poll_exit_status()) return {};
  is_stopped_ = true;
  return make_error("{} {}", name_, process_->describe_exit());
}

std::string ManagedProcess::get_role() const {
  return std::string(host_.kind == Host::Kind::kNode ? get_role_name(context_.plan.nodes[host_.index].role)
                                                     : "publisher");
}

Duration ManagedProcess::read_cpu_time() const {
  return earlier_usage_.cpu_time + (process_ ? process_->read_cpu_time() : Duration{});
}

ProcessUsage ManagedProcess::read_usage() {
  ProcessUsage usage = earlier_usage_;
  if (process_) usage.merge(process_->read_usage());
  return usage;
}

Result<> ManagedProcess::prepare_disk() try {
  if (!has_disk_) return {};
  const bool has_lost_power = std::exchange(has_lost_power_, false);
  if (std::exchange(is_wiped_, false)) {
    // Deleting gigabytes takes long enough to delay the next event.
    const fs::path old_directory = fmt::format("{}.wiped-{}", disk_directory_.string(), start_count_);
    fs::rename(disk_directory_, old_directory);
    removal_ = std::async(std::launch::async, remove_directory, old_directory);
    undo_logs_.clear();
  }
  fs::create_directories(get_data_directory());
  return has_lost_power ? discard_unsynced_changes(get_data_directory(), std::exchange(undo_logs_, {})) : Result<>();
} catch (const fs::filesystem_error& error) {
  return make_error("cannot prepare the disk of {}: {}", name_, error.what());
}

Result<ProcessOptions> ManagedProcess::make_options() {
  ProcessOptions options{.arguments = list_arguments(), .log_path = context_.workspace.get_log_path(name_)};
  options.priority = choose_priority(context_.plan, host_, context_.cores.node_count);
  if (host_.kind == Host::Kind::kNode) options.cores = context_.cores.node_cores;
  if (host_.kind != Host::Kind::kNode) options.standard_output = output_descriptor_;
  Result<> result = context_.preload.add_clock_variables(host_, options.environment);
  if (result && logs_changes_) {
    undo_logs_.push_back(disk_directory_ / fmt::format("undo-{}.log", start_count_));
    result = context_.preload.add_undo_log_variables(get_data_directory(), undo_logs_.back(),
                                                     context_.options.ignores_sync, options.environment);
  }
  return result.map([&] { return options; });
}

std::vector<std::string> ManagedProcess::list_arguments() const {
  const Workspace& workspace = context_.workspace;
  if (host_.kind == Host::Kind::kPublisher) {
    return {get_sibling_path("feedrelay-lab"),
            kSyntheticPublisherCommand,
            workspace.get_scenario_path(),
            std::to_string(context_.plan.scenario.seed),
            std::to_string(host_.index),
            workspace.get_profile_path(name_),
            get_data_directory(),
            std::to_string(context_.publication_memory.get_descriptor())};
  }
  std::vector<std::string> arguments{get_sibling_path("feedrelay"),
                                     has_disk_ ? "archive" : "relay",
                                     "--config",
                                     workspace.get_config_path(),
                                     "--node",
                                     name_};
  if (has_disk_) arguments.insert(arguments.end(), {"--data-dir", get_data_directory()});
  if (context_.options.uses_on_demand_memory) arguments.emplace_back("--on-demand-memory");
  return arguments;
}

}  // namespace feedrelay::lab
