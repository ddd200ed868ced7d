// Measures a link's rate before any packet is assigned to it. The upstream sends a train of full-size messages on each
// path, back to back, and the bottleneck spreads them out.
#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "transport/link/feed_source.h"

namespace feedrelay {

class TrainMeter {
 public:
  // Returns the train to ask for: the pending one, a new one if the last result has expired, or none.
  TrainRequest request_train(Instant now, DataRate feed_rate, Duration delay);
  // Returns true if `progress` completes a measurement.
  bool receive_progress(Instant now, size_t path_index, const LinkProgress& progress);
  TestResult get_result(Instant now, DataRate feed_rate, Duration delay) const;
  // False if the last train has shown that the link has no room for two copies of a feed.
  bool has_spare_capacity(DataRate feed_rate) const { return result_time_ == kLongAgo || rate_ > feed_rate * 2.2; }
  // True if every path has lost more of the last train than a healthy one is likely to.
  bool is_lossy() const { return is_lossy_; }
  // A new search needs a train that has passed after its fault began.
  void repeat_if_before(Instant time) { needs_repeat_ |= result_time_ < time && !is_pending_; }
  Instant get_result_time() const { return result_time_; }
  // The link has a new connection.
  void reset() {
    is_pending_ = false;
    result_time_ = kLongAgo;
  }
  bool needs_request(Instant now, Duration delay) const;

 private:
  struct Arrival {
    uint8_t index = 0;
    Instant time;
  };
  using Arrivals = std::vector<Arrival>;  // Of one train on one path, in the order of `time`.

  static Duration estimate_spread(const Arrivals& arrivals);

  uint32_t train_id_ = 0;
  bool is_pending_ = false;
  bool needs_repeat_ = false;
  absl::InlinedVector<Arrivals, 1> paths_;
  DataRate rate_;  // Of all paths together.
  Instant result_time_ = kLongAgo;
  Instant first_result_time_;
  DataRate required_rate_;   // For the feed of the last request.
  bool had_failed_ = false;  // The result before this one.
  bool has_lost_train_ = false;
  size_t length_ = 0;  // Of the last request.
  bool is_lossy_ = false;
};

}  // namespace feedrelay
