#include "base/error.h"

#include <absl/strings/escaping.h>

#include <cstdio>
#include <cstdlib>
#include <system_error>

namespace feedrelay {

std::string quote_text(std::string_view text) {
  constexpr size_t kMaxQuotedBytes = 80;
  return fmt::format("\"{}{}\"", absl::CHexEscape(std::string(text.substr(0, kMaxQuotedBytes))),
                     text.size() > kMaxQuotedBytes ? "..." : "");
}

std::string describe_errno(int error) { return std::generic_category().message(error); }

tl::unexpected<Error> make_file_error(std::string_view operation, const std::string& path) {
  return make_error("cannot {} {}: {}", operation, path, describe_errno());
}

void abort_on_failed_check(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: check failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace feedrelay
