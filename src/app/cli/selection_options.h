// The options with which `replay` and `delete` select a part of a recording, and the table that shows it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "archive/replay/selection.h"
#include "core/base/error.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace feedrelay {

// As text, because CLI11 wraps negative and oversized numbers around.
struct SelectionArguments {
  std::optional<std::string> from;
  std::optional<std::string> to;
  std::optional<std::string> epoch;
  std::optional<std::string> first_sequence;
  std::optional<std::string> last_sequence;
  double timeout_seconds = 15;

  bool has_bound() const { return from || to || epoch || first_sequence || last_sequence; }
};

void add_selection_options(CLI::App& command, SelectionArguments& arguments);
Result<Selection> parse_selection(const std::string& feed, const SelectionArguments& arguments, WallTime now);
std::string format_epoch_table(const std::vector<RecordedEpoch>& epochs);

}  // namespace feedrelay
