// Tells a worker whether it keeps up with its load, and how much of that it can serve.
#pragma once

#include <cstdint>
#include <optional>

#include "core/base/units.h"
#include "transport/link/worker_load.h"

namespace feedrelay {

// A busy period is a run of polls that each leave work undone, or so little time that the next is overdue. The worker
// is late once that has lasted for a tick, and what it does from then on is its capacity. It is overloaded only if the
// busy period has cost its links slack, and that capacity is below its guaranteed load. So neither a burst of work, a
// stall, nor an upstream's lag is an overload.
class LoadMeter {
 public:
  // The shortest measurement of the capacity.
  static constexpr Duration kMeasurementTime = 300ms;

  enum class Backlog : uint8_t {
    kNone,
    kCpu,     // Input or served links wait for CPU time.
    kUplink,  // Served links wait for the uplink's rate.
  };
  // A few times a second.
  struct Sample {
    // Cumulative.
    double sent_bytes = 0;
    double fresh_bytes = 0;     // The part of sent_bytes without repairs and copies.
    double received_bytes = 0;  // Without duplicates.
    DataRate output_rate;       // Of the guaranteed streams.
    DataRate input_rate;        // Of their feeds.
    double feed_cost = 0;       // The CPU time of a received byte, in sent bytes.
    // Of the median served link, above its floor. nullopt if none has media to send.
    std::optional<Duration> slack;
    Duration max_lag{};     // How much slack a busy period may cost without an overload.
    Duration input_wait{};  // Of the oldest unread datagram.
    // A backlog of input waits at the upstream, so what waits in the socket is only a burst.
    bool is_input_held_upstream = false;
    // How long a lack of CPU time has to last before it is a measurement of the capacity.
    Duration cpu_measurement_time = kMeasurementTime;
  };

  void record_poll(Instant now, Backlog backlog, Duration tick_period);
  void record_sample(Instant now, const Sample& sample);

  bool is_late() const { return is_late_; }
  // How much slack the busy period has cost so far.
  Duration get_lag() const { return lag_; }
  // True if it has used up the slack above the floor, or will have once the input that waits has been read.
  bool is_at_floor() const { return is_at_floor_; }
  // As in WorkerLoad.
  double get_served_fraction() const { return served_fraction_; }
  bool is_uplink_limited() const { return is_uplink_limited_; }

 private:
  // Of the samples in the busy period.
  struct Measurement {
    Duration duration{};
    std::optional<Duration> max_slack;
    Duration explained_loss{};  // The slack that went to more repairs than a healthy path needs.
    // These decay.
    double seconds = 0;
    double uplink_seconds = 0;
    double sent_bytes = 0;
    double received_bytes = 0;
    double slack_loss = 0;         // In seconds.
    double input_wait_growth = 0;  // In seconds.
  };

  void end_busy_period();

  Backlog backlog_ = Backlog::kNone;
  Instant poll_time_;
  Instant busy_since_ = kNever;
  Duration uplink_time_{};  // Since the last sample.
  Instant sample_time_ = kLongAgo;
  Instant recovery_end_ = kLongAgo;  // Until then, the backlog is that of a stall.
  Sample sample_;
  Measurement measurement_;
  bool is_late_ = false;
  Duration lag_{};
  bool is_at_floor_ = false;
  double served_fraction_ = WorkerLoad::kNotMeasured;
  bool is_uplink_limited_ = false;
};

}  // namespace feedrelay
