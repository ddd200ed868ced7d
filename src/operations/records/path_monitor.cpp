#include "operations/records/path_monitor.h"

#include <fmt/format.h>

#include <algorithm>

namespace feedrelay {
namespace {

// The paths of a new connection are down until their first probe is answered.
constexpr Duration kMinFailureDuration = 2s;

}  // namespace

void PathMonitor::review(Instant now, const NetworkConfig& config, const std::string& region,
                         std::span<const LinkStatus> links) {
  const auto is_up = [](const PathStatus& path) { return path.state != PathState::kDown; };
  std::map<std::pair<std::string, size_t>, bool> path_states;  // By the other end and the index: up on any link.
  for (const LinkStatus& link : links) {
    if (!link.is_upstream || std::ranges::none_of(link.paths, is_up)) continue;
    const NodeConfig* peer = config.find_node(link.peer);
    if (peer == nullptr || (peer->region == region && peer->role != Role::kIngest)) continue;
    for (size_t index = 0; index < link.paths.size(); ++index)
      path_states[{peer->region == region ? peer->name : peer->region, index}] |= is_up(link.paths[index]);
  }
  const std::map<std::string, Instant> previous_times = std::exchange(failure_times_, {});
  for (const auto& [key, is_path_up] : path_states) {
    if (is_path_up) continue;
    const std::string path =
        fmt::format("path {} between {} and {}", key.second, std::min(key.first, region), std::max(key.first, region));
    failure_times_[path] = previous_times.contains(path) ? previous_times.at(path) : now;
  }
}

std::map<std::string, Instant> PathMonitor::list_failed_paths(Instant now) const {
  std::map<std::string, Instant> paths = failure_times_;
  std::erase_if(paths, [&](const auto& entry) { return now - entry.second < kMinFailureDuration; });
  return paths;
}

}  // namespace feedrelay
