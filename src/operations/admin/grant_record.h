// What the authority remembers of a certificate that it issued, so that an operator can find its serial later.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "core/security/rights.h"

namespace feedrelay {

struct GrantRecord {
  std::string name;
  bool is_node = false;
  std::string serial;
  WallTime expiry;
  WallTime issue_time;
  Grant grant;                  // Of a token only the region. Its start is in whole seconds.
  uint32_t max_edge_count = 0;  // Of a token.
  bool is_token = false;        // A join token. It is revoked like a node.

  Identity to_identity() const {
    return {
        .name = name, .is_node = is_node, .grant = grant, .serial = serial, .expiry = expiry, .issue_time = issue_time};
  }
};

// RFC 3339 in UTC, in whole seconds.
std::string format_record_time(WallTime time);
// One "key: value" line per property.
std::string describe_identity(const Identity& identity);
// A client's location and rights as "key=value" words. Of several windows only their number.
std::string summarize_rights(const Identity& client);
std::string describe_window(const RightsWindow& window);

std::filesystem::path get_grant_record_path(const std::filesystem::path& config_path, const std::string& serial);
// Fails if load_grant_records would reject the text.
Result<std::string> format_grant_record(const Identity& identity);

// Writes grants/SERIAL.txt, in the directory of the network.toml at `config_path`, and then calls `save_key`, so that
// no key exists whose serial is unknown. If that fails and leaves no file at `key_path`, the record is removed again.
Result<> save_recorded_key(const std::filesystem::path& config_path, const Identity& identity,
                           const std::filesystem::path& key_path, const std::function<Result<>()>& save_key);
// All records beside `config_path`: clients first, then by name and expiry.
Result<std::vector<GrantRecord>> load_grant_records(const std::filesystem::path& config_path);

}  // namespace feedrelay
