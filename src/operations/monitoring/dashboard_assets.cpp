#include "operations/monitoring/dashboard_assets.h"

#include <map>

namespace feedrelay {

std::optional<DashboardAsset> find_dashboard_asset(std::string_view path) {
  static const std::map<std::string_view, std::string_view> kFiles{
#include "dashboard_files.inc"
  };
  static const std::map<std::string_view, const char*> kContentTypes{{".html", "text/html; charset=utf-8"},
                                                                     {".css", "text/css; charset=utf-8"},
                                                                     {".js", "text/javascript; charset=utf-8"},
                                                                     {".svg", "image/svg+xml"}};
  const auto file = kFiles.find(path == "/" ? "/index.html" : path);
  if (file == kFiles.end()) return std::nullopt;
  return DashboardAsset{kContentTypes.at(file->first.substr(file->first.rfind('.'))), file->second};
}

}  // namespace feedrelay
