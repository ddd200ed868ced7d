// The files of src/operations/monitoring/dashboard/, compiled into the program.
#pragma once

#include <optional>
#include <string_view>

namespace feedrelay {

struct DashboardAsset {
  const char* content_type;
  std::string_view body;
};

// `path` is the path of a URL.
std::optional<DashboardAsset> find_dashboard_asset(std::string_view path);

}  // namespace feedrelay
