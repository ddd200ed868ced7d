// What the authority remembers of a certificate that it issued, so that an operator can find its serial later.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "security/identity.h"

namespace feedrelay {

struct GrantRecord {
  std::string name;
  bool is_node = false;
  std::string serial;
  // As format_record_time writes them, so they compare as text. `not_before` may be empty.
  std::string expiry;
  std::string not_before;
  std::string rights;  // The other properties, on one line.
};

// RFC 3339 in UTC, in whole seconds.
std::string format_record_time(WallTime time);
// One "key: value" line per property.
std::string describe_identity(const Identity& identity);

// grants/SERIAL.txt, in the directory of the network.toml at `config_path`.
Result<> save_grant_record(const std::filesystem::path& config_path, const Identity& identity);
// All records beside `config_path`: clients first, then by name and expiry.
Result<std::vector<GrantRecord>> load_grant_records(const std::filesystem::path& config_path);

}  // namespace feedrelay
