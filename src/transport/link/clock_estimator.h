// Estimates the offset between a peer's clock and the local one from timestamps in both directions.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "core/base/clock_estimate.h"
#include "core/base/units.h"
#include "transport/connection/connection.h"

namespace feedrelay {

// The shortest round trip that a path has ever had is taken to be symmetric. Every later sample then bounds the offset
// from one side, and the estimate moves only as far as a bound pushes it. Queueing and route changes loosen the bounds
// and so move nothing. While the bounds are loose, drift is followed through the changes that leave the round trip
// equal.
//
// A round trip gets shorter because a queue has drained, or because one direction has a new route. It was no queue if
// the round trip was steady before, or if another path still confirms the estimate. The path then keeps its asymmetry.
class ClockEstimator {
 public:
  // The first samples of a connection may all pass through a queue. `estimates` are from other connections, which may
  // have had the same peer host. The first sample adopts the best one that it does not refute, unless it is as good.
  void set_prior_estimates(std::vector<ClockEstimate> estimates) { prior_estimates_ = std::move(estimates); }

  // `inbound` is the local arrival time of a message minus the peer's send time; `outbound` is the same for a message
  // to the peer. `is_lossy` says that the path may have a full queue, whose delay is steady too.
  void add_sample(Instant now, size_t path_index, Duration inbound, Duration outbound, bool is_lossy = false);

  // The local clock minus the peer's.
  std::optional<Duration> get_offset() const { return offset_; }
  // As get_offset, or zero. But where a steady round trip became shorter, and was taken for a new route, the wall
  // clocks can show that it was a queue of constant length. `host_offset` is the offset that they imply.
  Duration select_offset(Duration host_offset) const;

  // The shortest round trip that was taken to be symmetric. The offset is wrong by at most half of what a later one is
  // shorter.
  Duration get_round_trip() const;
  // The offset and that round trip. Nullopt without a sample within ClockEstimate::kLifetime.
  std::optional<ClockEstimate> get_estimate(Instant now) const;

 private:
  struct Minima {
    Duration inbound = kNever.time_since_epoch();
    Duration outbound = kNever.time_since_epoch();
    Instant first_sample_time = kNever;
    Instant last_sample_time = kLongAgo;
    size_t sample_count = 0;                                 // Samples that were read together count as one.
    size_t steady_count = 0;                                 // Of the samples, those close to `steady_round_trip`.
    Duration steady_round_trip = kNever.time_since_epoch();  // The path's best one, within the tolerance.

    void count_sample(Instant now, Duration round_trip, Duration best_round_trip, bool is_lossy);
    // False if the samples may all have waited in a socket during a pause of either process.
    bool has_enough_samples() const;
    bool is_steady() const;
    Duration get_round_trip() const { return inbound + outbound; }
    Duration get_midpoint() const { return (inbound - outbound) / 2; }
  };
  struct PathWindows {
    Minima current;
    Minima previous;
    Duration best_round_trip = kNever.time_since_epoch();
    Duration symmetric_round_trip = kNever.time_since_epoch();  // best_round_trip, until a route has changed.
    Duration asymmetry{};                                       // The midpoint at best_round_trip minus the offset.

    Duration get_lower_bound() const { return best_round_trip / 2 - current.outbound - asymmetry; }
    Duration get_upper_bound() const { return current.inbound - best_round_trip / 2 - asymmetry; }
  };

  void adopt_prior_estimate(Duration inbound, Duration outbound);
  void update_asymmetry(PathWindows& path);
  void close_window();

  std::array<PathWindows, kMaxPaths> paths_;
  Instant window_end_ = kLongAgo;
  std::optional<Duration> offset_;
  std::vector<ClockEstimate> prior_estimates_;
};

}  // namespace feedrelay
