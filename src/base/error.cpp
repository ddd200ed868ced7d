#include "base/error.h"

#include <absl/strings/escaping.h>

#include <cstdio>
#include <cstdlib>

namespace feedrelay {

std::string quote_text(std::string_view text) {
  constexpr size_t kMaxQuotedBytes = 80;
  return fmt::format("\"{}{}\"", absl::CHexEscape(std::string(text.substr(0, kMaxQuotedBytes))),
                     text.size() > kMaxQuotedBytes ? "..." : "");
}

void abort_on_failed_check(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: check failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace feedrelay
