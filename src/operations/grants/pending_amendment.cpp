#include "operations/grants/pending_amendment.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "operations/admin/grant_record.h"
#include "operations/admin/text_file.h"

namespace feedrelay {
namespace {

std::filesystem::path get_pending_path(const std::filesystem::path& config_path, const Revocation& amendment) {
  return get_grant_record_path(config_path, amendment.serial).replace_extension(".pending");
}

std::string format_pending_amendment(const Revocation& amendment, const std::string& command) {
  return fmt::format("version: {}\ncommand: {}\nbase: ", amendment.version, command);
}

}  // namespace

Result<> save_pending_amendment(const std::filesystem::path& config_path, const Revocation& amendment,
                                const std::string& command, uint64_t base_version) {
  return replace_text_file(get_pending_path(config_path, amendment),
                           fmt::format("{}{}\n", format_pending_amendment(amendment, command), base_version));
}

std::optional<uint64_t> find_pending_base_version(const std::filesystem::path& config_path,
                                                  const Revocation& amendment) {
  const std::string text = read_text_file(get_pending_path(config_path, amendment)).value_or("");
  uint64_t base_version = 0;
  if (!text.starts_with(fmt::format("version: {}\n", amendment.version)) ||
      !absl::SimpleAtoi(text.substr(text.rfind(' ')), &base_version))
    return {};
  return base_version;
}

bool is_pending_amendment(const std::filesystem::path& config_path, const Revocation& amendment,
                          const std::string& command) {
  return read_text_file(get_pending_path(config_path, amendment))
      .value_or("")
      .starts_with(format_pending_amendment(amendment, command));
}

void remove_pending_amendment(const std::filesystem::path& config_path, const Revocation& amendment,
                              const std::string& command) {
  if (!is_pending_amendment(config_path, amendment, command)) return;
  const std::filesystem::path path = get_pending_path(config_path, amendment);
  if (std::error_code error; !remove(path, error) && error)
    spdlog::warn("cannot remove {}: {}", path.string(), error.message());
}

}  // namespace feedrelay
