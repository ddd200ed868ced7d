#include "media/srt/srt_stream_id.h"

#include <openssl/crypto.h>

#include "transport/srt/srt_stream_id.h"

namespace feedrelay {
namespace {

bool is_same_secret(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace

bool matches_stream_id(std::string_view expected, std::string_view actual) {
  if (expected.empty()) return true;
  const std::optional<SrtStreamIdFields> expected_fields = parse_stream_id(expected);
  std::optional<SrtStreamIdFields> actual_fields = parse_stream_id(actual);
  if (!expected_fields || !actual_fields) return is_same_secret(expected, actual);
  // The defaults of the mode and the type, from libsrt's access control guidelines.
  actual_fields->insert({{"m", "request"}, {"t", "stream"}});
  bool is_match = true;
  for (const auto& [key, value] : *expected_fields)
    is_match &= actual_fields->contains(key) && is_same_secret(value, actual_fields->at(key));
  return is_match;
}

}  // namespace feedrelay
