// Suspends the test's own process and its RIST workers, as a host does that is short of CPU time.
#pragma once

#include <unistd.h>

#include "core/base/units.h"
#include "tests/media/network_namespace.h"

namespace feedrelay {

inline void stall_process(Duration duration) {
  ASSERT_TRUE(run_shell(
      fmt::format("ids=\"{0} $(pgrep --parent {0} --exact rist-worker)\"; kill -STOP $ids; sleep {1}; kill -CONT $ids",
                  getpid(), to_seconds(duration))));
}

}  // namespace feedrelay
