// The state of the emulated links that all threads share.
#pragma once

#include <vector>

#include "lab/emulator/scenario_clock.h"
#include "lab/link/link_table.h"

namespace feedrelay::lab {

struct SharedLinks {
  // Both arguments outlive this object.
  SharedLinks(const Plan& links_plan, const ScenarioClock& links_clock)
      : plan(links_plan),
        clock(links_clock),
        queues(LinkTable::count_queues(plan)),
        meter(count_meter_intervals(plan)) {}

  LinkTable make_table() { return {plan, queues, meter}; }

  const Plan& plan;
  const ScenarioClock& clock;
  std::vector<RateQueue> queues;
  std::vector<MeterInterval> meter;
};

}  // namespace feedrelay::lab
