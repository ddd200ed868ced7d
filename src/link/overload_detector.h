// Tells a worker whether it keeps up with its input and its guaranteed links.
#pragma once

#include <cstdint>

#include "base/units.h"

namespace feedrelay {

// A busy period is a run of polls that each leave such work undone, or so little time that the next is overdue. The
// worker is late once that has lasted for a tick. It is overloaded only when its links have used up the lag that they
// can tolerate, and it still sends less than their demand. So a burst of work or a stall is no overload.
class OverloadDetector {
 public:
  // The shortest measurement of the send rate, and the time constant of a longer one.
  static constexpr Duration kMeasurementTime = 300ms;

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
    bool is_overdue = false;       // The worker has reached this poll after its deadline, for lack of CPU time.
    bool exceeds_max_lag = false;  // Some guaranteed link does.
    Duration input_wait{};         // Of the oldest unread datagram.
  };

  void record_poll(Instant now, const Poll& poll);

  bool is_late() const { return is_late_; }
  // As in WorkerLoad.
  double get_served_fraction() const { return served_fraction_; }
  bool is_uplink_limited() const { return is_uplink_limited_; }

 private:
  // Since the worker has become late. All but `duration` decay with kMeasurementTime.
  struct Measurement {
    Duration duration{};
    double seconds = 0;
    double uplink_seconds = 0;
    double input_seconds = 0;
    double input_wait_growth = 0;  // In seconds.
    double sent_bytes = 0;
  };

  Backlog backlog_ = Backlog::kNone;
  Instant poll_time_;
  uint64_t sent_bytes_ = 0;
  Duration input_wait_{};
  Instant recovery_end_ = kLongAgo;  // Until then, the backlog is that of a stall.
  Duration busy_time_{};
  Measurement measurement_;
  bool is_late_ = false;
  double served_fraction_ = 1;
  bool is_uplink_limited_ = false;
};

}  // namespace feedrelay
