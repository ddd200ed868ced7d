// Errors that a caller can handle are returned as Result. A violated invariant aborts through FEEDRELAY_CHECK.
#pragma once

#include <fmt/core.h>

#include <cerrno>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <utility>

namespace feedrelay {

struct Error {
  std::string message;
  bool is_transient = false;  // The cause is a state of the host that can end without a change of the arguments.

  Error add_context(std::string_view context) const { return {fmt::format("{}: {}", context, message), is_transient}; }
};

template <class Value = void>
using Result = tl::expected<Value, Error>;

template <class... Arguments>
tl::unexpected<Error> make_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return tl::unexpected(Error{fmt::format(format, std::forward<Arguments>(arguments)...)});
}

// Untrusted text for a message: shortened, in quotation marks, with every byte but printable ASCII escaped. Use it
// instead of {:?}, with which fmt 9 aborts on invalid UTF-8.
std::string quote_text(std::string_view text);

std::string describe_errno(int error = errno);
// `context` and ": ", followed by the description of errno, which also determines Error::is_transient.
tl::unexpected<Error> make_system_error(std::string_view context);
// "cannot OPERATION PATH: ", followed by the description of errno.
tl::unexpected<Error> make_file_error(std::string_view operation, const std::string& path);

[[noreturn]] void abort_on_failed_check(const char* condition, const char* file, int line);

}  // namespace feedrelay

// Active in every build type.
#define FEEDRELAY_CHECK(condition) \
  ((condition) ? static_cast<void>(0) : ::feedrelay::abort_on_failed_check(#condition, __FILE__, __LINE__))
