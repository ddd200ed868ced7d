// What the authority remembers of a certificate that it issued, so that an operator can find its serial later.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "security/identity.h"

namespace feedrelay {

// One "key: value" line per property.
std::string describe_identity(const Identity& identity);

// grants/SERIAL.txt, in the directory of the network.toml at `config_path`.
std::filesystem::path get_grant_record_path(const std::filesystem::path& config_path, std::string_view serial);
Result<> save_grant_record(const std::filesystem::path& config_path, const Identity& identity);

}  // namespace feedrelay
