// Shows how far a replay is: a bar if the standard error is a terminal, and otherwise a log line now and then.
#pragma once

#include <cstdint>
#include <string>

#include "core/base/units.h"

namespace feedrelay {

class ReplayProgress {
 public:
  // Without `total_packets`, it shows nothing.
  void start(Instant now, uint64_t total_packets);
  // Counts packets that were delivered or reported as a gap.
  void add_packets(Instant now, uint64_t packet_count, uint64_t byte_count);
  // Erases the bar, so that a log line can take its place.
  void clear_line() const;
  std::string describe_throughput(Instant now) const;

 private:
  void show(Instant now);

  bool is_terminal_ = false;
  Instant start_time_;
  Instant show_time_ = kNever;
  uint64_t total_packets_ = 0;
  uint64_t packet_count_ = 0;
  uint64_t byte_count_ = 0;
};

}  // namespace feedrelay
