// Failures of system calls in constructors, which cannot return a Result.
#pragma once

#include <cerrno>
#include <system_error>

#include "core/base/error.h"

namespace feedrelay {

// Returns `result`, or throws std::system_error if it is negative, as std::thread does when the host lacks resources.
inline int require_success(int result, const char* operation) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), operation);
  return result;
}

// Returns the Result of `function`, or the std::system_error that it throws as a transient error.
template <class Function>
auto catch_system_error(const Function& function) -> decltype(function()) {
  try {
    return function();
  } catch (const std::system_error& error) {
    return tl::unexpected(Error{error.what(), true});
  }
}

}  // namespace feedrelay
