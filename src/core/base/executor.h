#pragma once

#include <functional>

#include "core/base/units.h"

namespace feedrelay {

// Carries work between the workers of a relay.
class Executor {
 public:
  using Task = std::function<void(Instant now)>;
  virtual ~Executor() = default;
  // Callable from any worker. Runs `task` later on the thread of worker `worker_index`, in the order posted, and then
  // polls that worker.
  virtual void post(size_t worker_index, Task task) = 0;
};

}  // namespace feedrelay
