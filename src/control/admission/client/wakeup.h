// The earliest time at which any part of the edge selector has something to do.
#pragma once

#include <algorithm>

#include "core/base/units.h"

namespace feedrelay {

struct Wakeup {
  Instant deadline = kLongAgo;

  void schedule(Instant time) { deadline = std::min(deadline, time); }
};

}  // namespace feedrelay
