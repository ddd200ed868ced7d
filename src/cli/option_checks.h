// Checks of command-line values that several subcommands share.
#pragma once

#include <string>

#include "base/error.h"
#include "media/url.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class Validator;
}

namespace feedrelay {

// Unlike CLI::Range, it rejects NaN.
CLI::Validator make_range_check(double minimum, double maximum);

// Fails if writing to `output` would overwrite the profile or the events file, which is already open.
Result<> check_output_path(const Url& output, const std::string& profile_path, const std::string& events_path);

}  // namespace feedrelay
