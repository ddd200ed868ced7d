#include "core/base/error.h"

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

tl::unexpected<Error> make_system_error(std::string_view context) {
  const int error = errno;
  const bool is_transient = error == ENOSPC || error == EDQUOT || error == EROFS || error == EIO || error == EUCLEAN ||
                            error == EADDRNOTAVAIL || error == ENODEV || error == ENETUNREACH || error == EMFILE ||
                            error == ENFILE || error == ENOMEM || error == ENOBUFS;
  return tl::unexpected(Error{fmt::format("{}: {}", context, describe_errno(error)), is_transient});
}

tl::unexpected<Error> make_file_error(std::string_view operation, const std::string& path) {
  return make_system_error(fmt::format("cannot {} {}", operation, path));
}

void abort_on_failed_check(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: check failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace feedrelay
