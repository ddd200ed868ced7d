// feedrelay grant --import: issues or amends the grants of a CSV file, all or none.
#pragma once

#include <optional>
#include <string>

#include "app/cli/command.h"

namespace feedrelay {

struct ImportOptions {
  std::string config_path;
  std::string csv_path;
  std::string output_directory;
  std::optional<std::string> time_zone;
  std::string date_order;  // "dmy", "mdy" or empty.
  bool is_dry_run = false;
  bool is_json = false;
};

ExitStatus run_import(const ImportOptions& options);

}  // namespace feedrelay
