// Which of the packets that a link has sent can have arrived before a report left.
#pragma once

#include <array>

#include "core/base/units.h"
#include "transport/connection/connection.h"

namespace feedrelay {

struct ReportHorizon {
  Instant time = kLongAgo;  // The local time up to which the report covers what was sent.
  // By path: how much earlier a packet must have been sent to have left that path's queue.
  std::array<Duration, kMaxPaths> extra_lags{};

  bool covers_send(Instant send_time, uint8_t path_index) const { return send_time + extra_lags[path_index] <= time; }
};

}  // namespace feedrelay
