#include "base/error.h"

#include <cstdio>
#include <cstdlib>

namespace feedrelay {

void abort_on_failed_check(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: check failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace feedrelay
