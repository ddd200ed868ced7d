// The CSV file of `feedrelay grant --import`: one row per holder, package and window.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "operations/grants/cell_values.h"

namespace feedrelay {

struct SheetWindow {
  size_t line_number = 0;
  std::vector<std::string> feeds;  // Empty only for a venue.
  std::optional<WallTime> not_before;
  std::optional<WallTime> expiry;
  bool excludes_replay = false;
};

// A cell of the holder may be empty in some of its rows, and must be equal in the others.
struct SheetHolder {
  std::string name;
  std::optional<std::string> region;  // Exactly one of these two is set.
  std::optional<std::string> venue;
  std::optional<std::string> output;  // A file name without a directory.
  std::optional<bool> is_for_srt;
  std::optional<uint32_t> priority;
  std::optional<uint32_t> max_subscriptions;
  std::vector<SheetWindow> windows;  // At least one.
};

struct RightsSheet {
  std::vector<SheetHolder> holders;  // In the order of their first rows.
  std::vector<std::string> ignored_columns;
};

// The error has one line for each faulty row.
Result<RightsSheet> parse_rights_sheet(std::string_view bytes, const TimeConventions& conventions);
// Joins the first of `messages`, which are not empty, into one error.
Error join_errors(const std::vector<std::string>& messages);

}  // namespace feedrelay
