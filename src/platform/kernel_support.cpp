#include "platform/kernel_support.h"

#include <spdlog/spdlog.h>

#include <mutex>
#include <set>

namespace feedrelay {

void log_missing_feature(std::string_view feature, std::string_view min_version, std::string_view effect) {
  static std::mutex mutex;
  static std::set<std::string_view> logged_features;
  const std::lock_guard lock(mutex);
  if (logged_features.insert(feature).second)
    spdlog::info("this kernel does not provide {} (Linux {} or later), so {}", feature, min_version, effect);
}

}  // namespace feedrelay
