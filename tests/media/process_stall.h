// Suspends the test's own process, as a host does that is short of CPU time.
#pragma once

#include <unistd.h>

#include "core/base/units.h"
#include "tests/media/network_namespace.h"

namespace feedrelay {

inline void stall_process(Duration duration) {
  ASSERT_TRUE(run_shell(fmt::format("kill -STOP {0}; sleep {1}; kill -CONT {0}", getpid(), to_seconds(duration))));
}

}  // namespace feedrelay
