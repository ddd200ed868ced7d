#include "control/membership/roster_merge.h"

#include <algorithm>
#include <tuple>

namespace feedrelay {
namespace {

void merge_entry(RosterEntry& held, const RosterEntry& entry) {
  if (held.edge.run_id != entry.edge.run_id) {
    if (held.is_silent && !entry.is_silent) held = entry;
    return;
  }
  if (entry.edge.state > held.edge.state) held.edge = entry.edge;
  held.is_silent &= entry.is_silent;
  held.enrollment_time = std::min(held.enrollment_time, entry.enrollment_time);
}

}  // namespace

std::map<std::string, RosterDecision> merge_rosters(std::span<const RosterEntry* const> entries,
                                                    std::set<SocketAddress> used_addresses) {
  std::set<std::pair<std::string_view, uint64_t>> stopped_runs;
  for (const RosterEntry* entry : entries) {
    if (entry->edge.state == EdgeState::kStopped) stopped_runs.emplace(entry->name, entry->edge.run_id);
  }
  std::map<std::string, RosterDecision> decisions;
  std::vector<RosterDecision*> ranking;
  for (const RosterEntry* entry : entries) {
    if (stopped_runs.contains({entry->name, entry->edge.run_id})) continue;
    const auto [held, is_new] = decisions.try_emplace(entry->name, RosterDecision{*entry});
    if (is_new) ranking.push_back(&held->second);
    merge_entry(held->second.entry, *entry);
  }
  std::ranges::sort(ranking, {}, [](const RosterDecision* decision) {
    const RosterEntry& entry = decision->entry;
    return std::tuple(entry.is_silent, entry.edge.state != EdgeState::kRunning, entry.enrollment_time,
                      std::string_view{entry.name});
  });
  std::map<std::string_view, uint32_t> edge_counts;
  for (RosterDecision* decision : ranking) {
    const RosterEntry& entry = decision->entry;
    uint32_t& edge_count = edge_counts[entry.token_serial];
    if (edge_count >= entry.max_edge_count) {
      decision->verdict = EnrollmentVerdict::kExhausted;
    } else if (std::ranges::any_of(entry.edge.addresses,
                                   [&](const SocketAddress& address) { return used_addresses.contains(address); })) {
      decision->verdict = EnrollmentVerdict::kAddressInUse;
    } else {
      decision->verdict = EnrollmentVerdict::kAccepted;
      ++edge_count;
      used_addresses.insert(entry.edge.addresses.begin(), entry.edge.addresses.end());
    }
  }
  return decisions;
}

}  // namespace feedrelay
