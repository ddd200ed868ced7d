// Tells a worker whether it keeps up with its input and its guaranteed links.
#pragma once

#include <cstdint>

#include "base/units.h"

namespace feedrelay {

// A busy period is a run of polls that each leave such work undone, or so little time that the next is overdue. The
// worker is late once that has lasted for a tick, and overloaded if it then sends less than its demand for
// kOverloadTime. A single stall is no overload: it ends by itself, and says nothing about the capacity afterwards.
class OverloadDetector {
 public:
  static constexpr Duration kOverloadTime = 300ms;

  enum class Backlog : uint8_t {
    kNone,
    kOutput,  // Guaranteed links wait for CPU time.
    kUplink,  // They wait for the uplink's rate.
    kInput,   // Only datagrams wait, in the socket.
  };
  struct Poll {
    Backlog backlog = Backlog::kNone;  // What it has left.
    uint64_t sent_bytes = 0;           // Cumulative.
    DataRate demand;                   // Of the guaranteed links.
    Duration tick_period{};
    bool is_overdue = false;  // The worker has reached this poll after its deadline, for lack of CPU time.
    double input_bytes = 0;   // Since the last poll, in full packets.
    DataRate input_demand;    // A lower bound for the usual input.
  };

  void record_poll(Instant now, const Poll& poll);

  bool is_late() const { return is_late_; }
  // As in WorkerLoad.
  double get_served_fraction() const { return served_fraction_; }
  bool is_uplink_limited() const { return is_uplink_limited_; }

 private:
  struct Window {
    uint64_t first_byte_count = 0;
    Duration time{};
    Duration uplink_time{};
    Duration input_time{};
    double input_bytes = 0;
  };

  Backlog backlog_ = Backlog::kNone;
  Instant poll_time_;
  Window window_;
  bool is_late_ = false;
  int window_count_ = 0;  // In this busy period.
  DataRate mean_input_rate_;
  double served_fraction_ = 1;
  bool is_uplink_limited_ = false;
};

}  // namespace feedrelay
