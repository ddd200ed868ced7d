// What the options of `feedrelay amend` make of a client's rights.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/security/rights.h"

namespace feedrelay {

// What is unset or empty stays as it is.
struct RightsChange {
  std::optional<uint32_t> priority;
  std::optional<uint32_t> max_subscriptions;
  // These apply to the selected windows.
  std::vector<std::string> feeds;
  std::vector<std::string> added_feeds;
  std::vector<std::string> removed_feeds;
  std::optional<WallTime> not_before;
  std::optional<WallTime> expiry;
  std::optional<bool> allows_replay;
  // At most one of these is set. Otherwise the only window is selected, or those in progress if they end together.
  std::vector<size_t> window_numbers;  // From 1.
  bool selects_all_windows = false;
  bool adds_window = false;
  std::vector<size_t> removed_window_numbers;
};

// The windows of the result are in the order of their starts.
Result<Rights> apply_rights_change(Rights rights, const RightsChange& change, WallTime now);
// For a start that the operator has named, once `window.allows_replay` is set. A live-only window that starts at 0 gets
// is_start_implicit, which changes none of its rights and distinguishes it from one without a start.
void set_window_start(RightsWindow& window, WallTime start);
// Sorts the windows, removes repeated ones, and rounds each inwards to whole milliseconds.
void normalize_windows(Rights& rights);

}  // namespace feedrelay
