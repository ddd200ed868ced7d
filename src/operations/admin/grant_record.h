// What the authority remembers of a certificate that it issued, so that an operator can find its serial later.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "core/security/identity.h"

namespace feedrelay {

struct GrantRecord {
  std::string name;
  bool is_node = false;
  std::string serial;
  // As format_record_time writes them, so they compare as text. `not_before` may be empty.
  std::string expiry;
  std::string not_before;
  std::string rights;  // The other properties, on one line.
  WallTime issue_time;
  bool has_location = false;  // A region or a venue. A grant of release 0.1.0 has none, and is valid in all.
  bool is_token = false;      // A join token. It is revoked like a node.

  // Has only the fields that decide which revocations apply.
  Identity to_identity() const {
    return {.name = name, .is_node = is_node, .serial = serial, .issue_time = issue_time};
  }
};

// RFC 3339 in UTC, in whole seconds.
std::string format_record_time(WallTime time);
// One "key: value" line per property.
std::string describe_identity(const Identity& identity);

// Writes grants/SERIAL.txt, in the directory of the network.toml at `config_path`, and then calls `save_key`, so that
// no key exists whose serial is unknown. If that fails and leaves no file at `key_path`, the record is removed again.
Result<> save_recorded_key(const std::filesystem::path& config_path, const Identity& identity,
                           const std::filesystem::path& key_path, const std::function<Result<>()>& save_key);
// All records beside `config_path`: clients first, then by name and expiry.
Result<std::vector<GrantRecord>> load_grant_records(const std::filesystem::path& config_path);

}  // namespace feedrelay
