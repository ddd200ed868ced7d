// Remembers an `amend` until a node has confirmed it. Its options refer to the rights before it, such as the numbers of
// the windows, so a repetition has to send the stored amendment and must not apply them again.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "core/base/error.h"
#include "core/security/revocation.h"

namespace feedrelay {

// `command` is any text that identifies the options. The file is grants/SERIAL.pending. Call it before `amendment` is
// stored in the network.toml at `config_path`.
Result<> save_pending_amendment(const std::filesystem::path& config_path, const Revocation& amendment,
                                const std::string& command, uint64_t base_version);
// The version of the last confirmed amendment from which `amendment` derives, or 0. Empty unless `amendment` is
// pending.
std::optional<uint64_t> find_pending_base_version(const std::filesystem::path& config_path,
                                                  const Revocation& amendment);
// True if `command` has signed `amendment`, and no node has confirmed that to it.
bool is_pending_amendment(const std::filesystem::path& config_path, const Revocation& amendment,
                          const std::string& command);
// Does nothing unless is_pending_amendment.
void remove_pending_amendment(const std::filesystem::path& config_path, const Revocation& amendment,
                              const std::string& command);

}  // namespace feedrelay
