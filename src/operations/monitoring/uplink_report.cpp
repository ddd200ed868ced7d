#include "operations/monitoring/uplink_report.h"

#include <fmt/format.h>

#include <algorithm>

namespace feedrelay {
namespace {

bool is_usable(const LinkStatus& link, size_t path_index) {
  const PathState state = link.paths[path_index].state;
  return state != PathState::kDown && state != PathState::kSmallMtu;
}

bool is_in_use(const LinkStatus& link) {
  for (size_t index = 0; index < link.paths.size(); ++index) {
    if (link.feed_count > 0 && is_usable(link, index)) return true;
  }
  return false;
}

void write_interface(std::span<const LinkStatus> links, std::span<const std::string> interfaces, size_t interface_index,
                     StatusReport& report) {
  // An idle link is probed so rarely that its paths count as usable for seconds after they fail.
  const bool ignores_idle_links = std::ranges::any_of(links, is_in_use);
  bool is_healthy = false;
  uint64_t media_bytes = 0;
  for (const LinkStatus& link : links) {
    for (size_t index = interface_index; index < link.paths.size(); index += interfaces.size()) {
      is_healthy |= is_usable(link, index) && (link.feed_count > 0 || !ignores_idle_links);
      media_bytes += link.paths[index].media_bytes;
    }
  }
  const StatusSection section = report.get_root().add_item("uplink", interfaces[interface_index]);
  section.add_flag("healthy", "Whether a node in use answers through the interface.", is_healthy);
  section.add_counter("media_bytes", "Media carried by the current connections, with all headers.", media_bytes);
  if (!is_healthy) report.add_problem(fmt::format("uplink {} reaches no node in use", interfaces[interface_index]));
}

}  // namespace

void write_uplink_status(std::span<const LinkStatus> links, std::span<const std::string> interfaces,
                         StatusReport& report) {
  for (size_t index = 0; index < interfaces.size(); ++index) write_interface(links, interfaces, index, report);
  if (!interfaces.empty()) return;
  for (const LinkStatus& link : links) {
    std::vector<size_t> dead_indexes;
    for (size_t index = 0; index < link.paths.size(); ++index) {
      if (!is_usable(link, index)) dead_indexes.push_back(index);
    }
    // If no path works, the node may be at fault, and another one replaces it.
    if (dead_indexes.size() == link.paths.size()) continue;
    for (const size_t index : dead_indexes) report.add_problem(fmt::format("path {} to {} is down", index, link.peer));
  }
}

}  // namespace feedrelay
