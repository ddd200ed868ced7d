#include "core/security/identity.h"

#include <fnmatch.h>

#include <algorithm>

namespace feedrelay {
namespace {

bool is_alphanumeric(char character) {
  return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
         (character >= '0' && character <= '9');
}

bool is_name_character(char character) {
  return is_alphanumeric(character) || std::string_view("._:-").find(character) != std::string_view::npos;
}

}  // namespace

Result<> validate_name(std::string_view name) {
  if (name.empty() || name.size() > kMaxNameBytes) {
    return make_error("name has {} bytes; expected 1 to {}", name.size(), kMaxNameBytes);
  }
  if (!is_alphanumeric(name.front()) || !std::all_of(name.begin(), name.end(), is_name_character)) {
    return make_error("name {} is invalid; expected an ASCII letter or digit, then letters, digits or . _ : -",
                      quote_text(name));
  }
  return {};
}

Result<> validate_feed_pattern(std::string_view pattern) {
  std::string name(pattern);
  std::replace(name.begin(), name.end(), '*', 'x');
  if (validate_name(name)) return {};
  return make_error("feed pattern {} is invalid; expected a name of 1 to {} ASCII letters, digits or . _ : - *",
                    quote_text(pattern), kMaxNameBytes);
}

Identity make_token_identity(const JoinTerms& terms) {
  return {.name = terms.name,
          .is_node = true,
          .serial = terms.serial,
          .expiry = terms.get_expiry(),
          .issue_time = terms.get_issue_time(),
          .token = terms};
}

bool matches_feed(const std::vector<std::string>& patterns, std::string_view feed) {
  if (!validate_name(feed)) return false;
  const std::string terminated_feed(feed);
  return std::any_of(patterns.begin(), patterns.end(), [&](const std::string& pattern) {
    return fnmatch(pattern.c_str(), terminated_feed.c_str(), 0) == 0;
  });
}

}  // namespace feedrelay
