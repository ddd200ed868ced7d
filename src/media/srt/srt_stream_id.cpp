#include "media/srt/srt_stream_id.h"

#include <absl/strings/str_split.h>
#include <openssl/crypto.h>

#include <map>
#include <optional>
#include <string>

namespace feedrelay {
namespace {

constexpr std::string_view kAccessControlPrefix = "#!::";
using StreamIdFields = std::map<std::string, std::string>;

bool is_same_secret(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

// Returns nothing for free-form text, and if a key has several values.
std::optional<StreamIdFields> parse_fields(std::string_view stream_id) {
  if (!stream_id.starts_with(kAccessControlPrefix)) return std::nullopt;
  StreamIdFields fields;
  const std::string list(stream_id.substr(kAccessControlPrefix.size()));
  for (const absl::string_view item : absl::StrSplit(list, ',', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> field = absl::StrSplit(item, absl::MaxSplits('=', 1));
    if (fields.insert(field).first->second != field.second) return std::nullopt;
  }
  return fields;
}

}  // namespace

bool matches_stream_id(std::string_view expected, std::string_view actual) {
  if (expected.empty()) return true;
  const std::optional<StreamIdFields> expected_fields = parse_fields(expected);
  std::optional<StreamIdFields> actual_fields = parse_fields(actual);
  if (!expected_fields || !actual_fields) return is_same_secret(expected, actual);
  // The defaults of the mode and the type, from libsrt's access control guidelines.
  actual_fields->insert({{"m", "request"}, {"t", "stream"}});
  bool is_match = true;
  for (const auto& [key, value] : *expected_fields)
    is_match &= actual_fields->contains(key) && is_same_secret(value, actual_fields->at(key));
  return is_match;
}

}  // namespace feedrelay
