#include "app/cli/option_checks.h"

#include <sys/stat.h>

#include <CLI/CLI.hpp>
#include <cstdlib>

#include "core/security/identity.h"

namespace feedrelay {
namespace {

struct FileOption {
  const char* name;
  std::string path;  // Empty if the option names no file.
  const char* standard_stream = "/dev/stdout";

  std::string resolve_path() const { return path == "-" ? standard_stream : path; }
};

// A terminal, a socket or /dev/null may serve under two names. std::filesystem::equivalent does not compare pipes.
bool is_same_file(const std::string& first_path, const std::string& second_path) {
  struct stat first {};
  struct stat second {};
  if (stat(first_path.c_str(), &first) != 0 || stat(second_path.c_str(), &second) != 0) return false;
  if (!S_ISREG(first.st_mode) && !S_ISFIFO(first.st_mode)) return first_path == second_path;
  return first.st_dev == second.st_dev && first.st_ino == second.st_ino;
}

Result<> check_distinct_files(const FileOption& media, const std::string& profile_path,
                              const std::string& events_path) {
  const FileOption profile{"--profile", profile_path, "-"};
  const FileOption events{"--events", events_path};
  for (const auto& [first, second] : {std::pair{media, profile}, {media, events}, {events, profile}}) {
    if (is_same_file(first.resolve_path(), second.resolve_path()))
      return make_error("{} and {} are both \"{}\"", first.name, second.name, second.path);
  }
  return {};
}

}  // namespace

CLI::Validator make_range_check(double minimum, double maximum) {
  const auto check = [=](const std::string& text) -> std::string {
    char* end = nullptr;
    const double value = std::strtod(text.c_str(), &end);
    if (!text.empty() && *end == '\0' && value >= minimum && value <= maximum) return {};
    return fmt::format("{} is not a number from {} to {}", quote_text(text), minimum, maximum);
  };
  return {check, fmt::format("[{} - {}]", minimum, maximum)};
}

Result<> check_new_key_path(const std::filesystem::path& path) {
  if (path.empty() || path == "-") return make_error("--output \"{}\" is invalid; expected a file name", path.string());
  if (exists(symlink_status(path))) return make_error("--output {} already exists", path.string());
  if (!is_directory(absolute(path).parent_path())) {
    return make_error("--output {}: there is no directory {}", path.string(), path.parent_path().string());
  }
  return {};
}

Result<> check_feed_option(const std::string& feed) {
  return validate_name(feed).map_error([](const Error& error) { return Error{"--feed: " + error.message}; });
}

Result<> check_input_path(const Url& input, const std::string& profile_path, const std::string& events_path) {
  return check_distinct_files({"--input", input.path, "/dev/stdin"}, profile_path, events_path);
}

Result<> check_distinct_outputs(const Url& first, const Url& second) {
  const std::string path = FileOption{"--output", first.path}.resolve_path();
  if (path == "/dev/null" || !is_same_file(path, FileOption{"--output", second.path}.resolve_path())) return {};
  return make_error("--output {} and --output {} are the same file", first.to_string(), second.to_string());
}

Result<> check_output_path(const Url& output, const std::string& profile_path, const std::string& events_path) {
  return check_distinct_files({"--output", output.path}, profile_path, events_path);
}

}  // namespace feedrelay
