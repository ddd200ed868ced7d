#include "cli/option_checks.h"

#include <CLI/CLI.hpp>
#include <cstdlib>
#include <filesystem>

namespace feedrelay {

CLI::Validator make_range_check(double minimum, double maximum) {
  const auto check = [=](const std::string& text) -> std::string {
    char* end = nullptr;
    const double value = std::strtod(text.c_str(), &end);
    if (!text.empty() && *end == '\0' && value >= minimum && value <= maximum) return {};
    return fmt::format("{} is not a number from {} to {}", quote_text(text), minimum, maximum);
  };
  return {check, fmt::format("[{} - {}]", minimum, maximum)};
}

Result<> check_output_path(const Url& output, const std::string& profile_path, const std::string& events_path) {
  if (output.scheme != Scheme::kFile) return {};
  for (const auto& [option, path] : {std::pair{"--profile", profile_path}, std::pair{"--events", events_path}}) {
    std::error_code error;
    if (output.path == path || std::filesystem::equivalent(output.path, path, error))
      return make_error("--output and {} are both \"{}\"", option, path);
  }
  return {};
}

}  // namespace feedrelay
