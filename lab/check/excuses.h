// Decides which subscriptions an event with gaps_allowed really leaves without a healthy path.
#pragma once

#include <map>
#include <vector>

#include "lab/scenario/plan.h"

namespace feedrelay::lab {

// Packets stamped from `begin` to `end` are excused when they are reported as gaps.
struct ExcuseWindow {
  Duration begin{};
  Duration end{};
};

ExcuseWindow get_excuse_window(const Plan& plan, const PlannedEvent& event);

// The windows of the events on nodes, publishers, paths and venue links, for the subscribers of a feed in `region`.
std::vector<ExcuseWindow> find_network_excuses(const Plan& plan, size_t feed_index, size_t region);

}  // namespace feedrelay::lab
