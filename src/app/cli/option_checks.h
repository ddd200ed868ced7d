// Checks of command-line values that several subcommands share.
#pragma once

#include <filesystem>
#include <string>

#include "core/base/error.h"
#include "media/common/url.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class Validator;
}

namespace feedrelay {

// Unlike CLI::Range, it rejects NaN.
CLI::Validator make_range_check(double minimum, double maximum);

// For the --output of a new key. Call it before the key is recorded, so that a mistyped path leaves no record.
Result<> check_new_key_path(const std::filesystem::path& path);

// Fails if `feed`, the value of --feed, is not a valid name.
Result<> check_feed_option(const std::string& feed);

// Fail if two of `input` or `output`, the profile and the events file, which is already open, are the same file.
Result<> check_input_path(const Url& input, const std::string& profile_path, const std::string& events_path);
// Fails if two open outputs are one file, other than /dev/null.
Result<> check_distinct_outputs(const Url& first, const Url& second);
Result<> check_output_path(const Url& output, const std::string& profile_path, const std::string& events_path);

}  // namespace feedrelay
