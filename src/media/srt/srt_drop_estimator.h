// Estimates how many packets an SRT decoder has given up as too late.
//
// A decoder acknowledges those packets as if it had them, but not before their latency has passed. So a packet can be
// among them only if the decoder has reported a loss, and its acknowledgement takes the latency and a round trip.
#pragma once

#include <deque>
#include <optional>
#include <span>

#include "core/base/units.h"

namespace feedrelay {

class SrtDropEstimator {
 public:
  struct Statistics {
    uint64_t unacknowledged_count = 0;
    uint64_t reported_loss_count = 0;  // In total. A packet counts each time that it is reported.
    uint64_t sender_drop_count = 0;    // In total.
    Duration latency{};
    Duration round_trip{};
  };

  // libsrt has taken packets with `timestamps`.
  void add_messages(std::span<const Instant> timestamps);
  // `statistics` were read after the last add_messages, and before `now`.
  void update_count(Instant now, const Statistics& statistics);

  // Excludes the sender's drops.
  uint64_t get_count() const { return drop_count_; }
  // An upper bound, which includes get_count: the losses that were not acknowledged within the latency.
  uint64_t get_possible_count() const { return possible_count_; }
  // A loss was acknowledged too early for get_count, but so late that it can be a drop, given the link's jitter.
  bool has_possible_drop() const { return has_possible_drop_; }
  bool has_pending_loss() const { return !loss_reports_.empty(); }

 private:
  struct LossReport {
    uint64_t end_index = 0;  // It concerns the messages before this one.
    uint64_t packet_count = 0;
  };

  void add_round_trip(Duration round_trip);

  std::deque<Instant> timestamps_;  // Of the unacknowledged messages.
  uint64_t first_index_ = 0;        // Of the first of them.
  std::deque<LossReport> loss_reports_;
  uint64_t reported_loss_count_ = 0;
  uint64_t sender_drop_count_ = 0;  // Removed from timestamps_.
  Duration min_round_trip_ = Duration::max();
  std::optional<Duration> last_round_trip_;
  Duration mean_round_trip_change_{};
  int change_count_ = 0;  // Until the mean has enough samples.
  uint64_t drop_count_ = 0;
  uint64_t possible_count_ = 0;
  bool has_possible_drop_ = false;
};

}  // namespace feedrelay
