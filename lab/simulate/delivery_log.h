// What one simulated subscriber has passed to its listener, for the comparison with the delivery records.
#pragma once

#include <string>

#include "core/base/range_set.h"
#include "lab/scenario/scenario.h"

namespace feedrelay::lab {

struct DeliveryLog {
  std::string client;  // The name in its certificate, which no other subscriber has.
  RangeSet released_indexes;
  uint64_t released_packets = 0;
  uint64_t released_bytes = 0;
  uint64_t gap_packets = 0;
  std::vector<size_t> event_ids;  // Of the events on this subscriber or its access link.
  Duration end_time = kForever;
  bool has_sent_final_report = false;  // It has ended in order, and has stored no report for a later process.
};

}  // namespace feedrelay::lab
