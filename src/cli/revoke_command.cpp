// feedrelay revoke: adds a certificate's serial to network.toml.
#include <fcntl.h>
#include <sys/file.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "admin/config_file.h"
#include "admin/grant_record.h"
#include "admin/text_file.h"
#include "cli/command.h"
#include "runtime/file_descriptor.h"

namespace feedrelay {
namespace {

struct RevokeOptions {
  std::string config_path;
  std::string serial;
  bool allows_unrecorded = false;
};

// Returns the text of network.toml with the serial revoked.
Result<std::string> add_revocation(const RevokeOptions& options) {
  const Result<std::string> serial = parse_serial(options.serial);
  if (!serial) return tl::unexpected(serial.error());
  Result<std::string> text = read_text_file(options.config_path);
  if (!text) return text;
  const Result<NetworkConfig> config = parse_network_config(*text, options.config_path);
  if (!config) return tl::unexpected(config.error());
  if (std::count(config->revoked_serials.begin(), config->revoked_serials.end(), *serial) != 0) return text;

  // A mistyped serial would otherwise leave the intended grant in force without notice.
  const std::filesystem::path record_path = get_grant_record_path(options.config_path, *serial);
  if (!options.allows_unrecorded && !exists(record_path)) {
    return make_error("{} does not exist; check the serial, or pass --force", record_path.string());
  }
  *text += format_revocation(*serial);
  return parse_network_config(*text, options.config_path + " with the revocation appended")
      .map([&](const NetworkConfig& /*revised*/) { return *text; });
}

// Waits for other revocations, which would otherwise overwrite this one. The lock is on the directory, because the file
// is replaced. A file system without such locks does not prevent the revocation.
FileDescriptor lock_config_directory(const std::filesystem::path& config_path) {
  std::error_code error;
  FileDescriptor directory(open(canonical(config_path, error).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  flock(directory.get(), LOCK_EX);
  return directory;
}

ExitStatus run_revoke(const RevokeOptions& options) {
  const FileDescriptor lock = lock_config_directory(options.config_path);
  const Result<std::string> text = add_revocation(options);
  if (!text) return report_failure(ExitStatus::kBadUsage, text.error());
  const Result<> replaced = replace_text_file(options.config_path, *text);
  if (!replaced) return report_failure(ExitStatus::kFailure, replaced.error());
  fmt::print("revoked {}; copy {} to every node and reload it\n", options.serial, options.config_path);
  return ExitStatus::kSuccess;
}

CommandAction define_command(CLI::App& command) {
  auto options = std::make_shared<RevokeOptions>();
  command.add_option("--config", options->config_path, "The network.toml to change")->required();
  command.add_option("SERIAL", options->serial, "As printed by `grant` and `check`, and listed in grants/")->required();
  command.add_flag("--force", options->allows_unrecorded, "Accept a serial that grants/ does not list");
  command.footer("A node ends the holder's connections when it reloads network.toml (SIGHUP).");
  return [options] { return run_revoke(*options); };
}

const CommandRegistration kRegistration("revoke", "Revoke a client's grant or a node's key", define_command);

}  // namespace
}  // namespace feedrelay
