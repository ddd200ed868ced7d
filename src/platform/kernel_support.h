// Logs the optional features of Linux that the host lacks.
#pragma once

#include <string_view>

namespace feedrelay {

// Logs once per process and `feature`, which is a literal.
void log_missing_feature(std::string_view feature, std::string_view min_version, std::string_view effect);

}  // namespace feedrelay
