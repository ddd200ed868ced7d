// Tells whether the link to one archive keeps up with the time that its replies cover, and how fast it is otherwise.
#pragma once

#include <optional>

#include "core/base/units.h"

namespace feedrelay {

class TransferMonitor {
 public:
  // `received_bytes` is the channel's total.
  void add_sample(Instant now, bool is_reply_in_transit, uint64_t received_bytes, Duration round_trip);
  // `span` is from the reply's first timestamp to its last.
  void add_reply(Instant now, Duration span);
  // The channel has closed. The measured rate stays.
  void reset_channel();
  void discard_rate() { lagging_rate_.reset(); }
  // True while the open channel is clearly slower than real time.
  bool is_lagging() const { return is_lagging_; }
  // False if this link has lagged too, and was not clearly faster than `lagging`.
  bool may_be_faster_than(const TransferMonitor& lagging) const;

 private:
  void add_transfer_time(Instant now);

  std::optional<Instant> transfer_start_;
  Duration lag_{};  // For which replies were in transit, less the time that they cover.
  // Both since `lag_` was last zero.
  Duration transfer_time_{};
  uint64_t byte_count_ = 0;
  uint64_t received_bytes_ = 0;
  bool is_lagging_ = false;
  std::optional<double> lagging_rate_;  // In bytes per second, when it last lagged.
};

}  // namespace feedrelay
