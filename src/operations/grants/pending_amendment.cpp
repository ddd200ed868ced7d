#include "operations/grants/pending_amendment.h"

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
  return fmt::format("version: {}\ncommand: {}\n", amendment.version, command);
}

}  // namespace

Result<> save_pending_amendment(const std::filesystem::path& config_path, const Revocation& amendment,
                                const std::string& command) {
  return replace_text_file(get_pending_path(config_path, amendment), format_pending_amendment(amendment, command));
}

bool is_pending_amendment(const std::filesystem::path& config_path, const Revocation& amendment,
                          const std::string& command) {
  return read_text_file(get_pending_path(config_path, amendment)) == format_pending_amendment(amendment, command);
}

void remove_pending_amendment(const std::filesystem::path& config_path, const Revocation& amendment,
                              const std::string& command) {
  if (!is_pending_amendment(config_path, amendment, command)) return;
  const std::filesystem::path path = get_pending_path(config_path, amendment);
  if (std::error_code error; !remove(path, error) && error)
    spdlog::warn("cannot remove {}: {}", path.string(), error.message());
}

}  // namespace feedrelay
