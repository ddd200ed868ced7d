#include "lab/run/preload.h"

#include <fcntl.h>

#include <algorithm>

#include "lab/preload/undo_log.h"
#include "lab/run/child_process.h"

namespace feedrelay::lab {
namespace {

size_t count_clocks(const Plan& plan) {
  return plan.nodes.size() + plan.subscriptions.size() + plan.get_publisher_count();
}

void initialize_skew(ClockSkew& skew, const ClockError& error, Instant now) {
  skew.anchor_ns = now.time_since_epoch().count();
  skew.drift_fraction = error.drift;
  skew.wall_offset_ns = error.offset.count();
  // The monotonic clock starts at boot and cannot be negative, so it errs in the other direction instead.
  skew.monotonic_offset_ns = (now + error.offset > Instant{} ? error.offset : -error.offset).count();
}

}  // namespace

Preload::Preload(const Plan& plan)
    : plan_(plan),
      library_path_(get_sibling_path("feedrelay-lab-preload.so")),
      library_(open(library_path_.c_str(), O_RDONLY)),
      memory_(count_clocks(plan) * sizeof(ClockSkew)),
      skews_(static_cast<ClockSkew*>(memory_.get_data()), count_clocks(plan)) {
  const Instant now = read_monotonic_clock();
  auto skew = skews_.begin();
  for (const PlannedNode& node : plan.nodes) initialize_skew(*skew++, node.clock, now);
  for (const PlannedSubscription& subscription : plan.subscriptions) initialize_skew(*skew++, subscription.clock, now);
}

Result<> Preload::add_clock_variables(Host host, std::vector<std::string>& environment) const {
  const size_t index = get_clock_index(host);
  const bool has_steps = std::any_of(plan_.events.begin(), plan_.events.end(),
                                     [](const Event& event) { return event.action == Action::kClockStep; });
  if (!has_steps && skews_[index].drift_fraction == 0 && skews_[index].monotonic_offset_ns == 0) return {};
  environment.push_back(fmt::format("{}=/proc/self/fd/{}", kClockFileVariable, memory_.get_descriptor()));
  environment.push_back(fmt::format("{}={}", kClockIndexVariable, index));
  return add_library_variables(environment);
}

Result<> Preload::add_undo_log_variables(const std::filesystem::path& data_directory,
                                         const std::filesystem::path& log_path, bool ignores_sync,
                                         std::vector<std::string>& environment) const {
  environment.push_back(fmt::format("{}={}", kDataDirectoryVariable, data_directory.string()));
  environment.push_back(fmt::format("{}={}", kUndoLogVariable, log_path.string()));
  if (ignores_sync) environment.push_back(fmt::format("{}=1", kIgnoreSyncVariable));
  return add_library_variables(environment);
}

void Preload::step_clock(Host host, Duration offset) { skews_[get_clock_index(host)].wall_offset_ns += offset.count(); }

size_t Preload::get_clock_index(Host host) const {
  if (host.kind == Host::Kind::kPublisher) return plan_.nodes.size() + plan_.subscriptions.size() + host.index;
  return host.kind == Host::Kind::kNode ? host.index : plan_.nodes.size() + host.index;
}

Result<> Preload::add_library_variables(std::vector<std::string>& environment) const {
  if (!library_.is_open()) return make_error("cannot open {}; build all targets", library_path_.string());
  // By descriptor, because LD_PRELOAD cannot hold a path with a space or a colon.
  const std::string variable = fmt::format("LD_PRELOAD=/proc/self/fd/{}", library_.get());
  if (std::find(environment.begin(), environment.end(), variable) != environment.end()) return {};
  environment.push_back(variable);
  const char* sanitizer_options = std::getenv("ASAN_OPTIONS");
  environment.push_back(
      fmt::format("ASAN_OPTIONS=verify_asan_link_order=0:{}", sanitizer_options != nullptr ? sanitizer_options : ""));
  return {};
}

}  // namespace feedrelay::lab
