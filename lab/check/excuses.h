// Decides which subscriptions an event with gaps_allowed really leaves without a healthy path.
#pragma once

#include <vector>

#include "lab/scenario/plan.h"

namespace feedrelay::lab {

// Packets stamped from `begin` to `end` are excused when they are reported as gaps.
struct ExcuseWindow {
  Duration begin{};
  Duration end{};
  // Not so the packets of this last part: the rest of a cut is then an interruption that a healthy path may have.
  Duration healthy_tail{};
};

bool overlaps_window(const std::vector<ExcuseWindow>& windows, Duration begin, Duration end);
bool is_packet_excused(const std::vector<ExcuseWindow>& windows, Duration publish_time);

// When the target of `event` counts as healthy again.
Duration get_recovery_time(const Event& event);

ExcuseWindow get_excuse_window(const Plan& plan, const PlannedEvent& event);

// The window of an event on subscribers or access links, for a member that takes a feed in `region`.
ExcuseWindow find_subscriber_excuse(const Plan& plan, const PlannedEvent& event, size_t feed_index, size_t region);

// What six round trips of the shortest undisturbed chain leave of the delay.
Duration find_spare_delay(const Plan& plan, size_t feed_index, size_t region);

// The windows of the events on nodes, publishers, paths and venue links, for the subscribers of a feed in `region`.
std::vector<ExcuseWindow> find_network_excuses(const Plan& plan, size_t feed_index, size_t region);

}  // namespace feedrelay::lab
