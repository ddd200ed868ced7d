#include "media/srt_drop_estimator.h"

#include <algorithm>
#include <utility>

namespace feedrelay {
namespace {

// libsrt reports this until it has a measurement.
constexpr Duration kInitialRoundTrip = 100ms;

}  // namespace

void SrtDropEstimator::add_messages(std::span<const Instant> timestamps) {
  timestamps_.insert(timestamps_.end(), timestamps.begin(), timestamps.end());
}

void SrtDropEstimator::update_count(Instant now, const Statistics& statistics) {
  // A queue on the link delays the packets, but not the time at which the decoder gives them up.
  if (statistics.round_trip != kInitialRoundTrip) min_round_trip_ = std::min(min_round_trip_, statistics.round_trip);
  // round_trip is a mean. With jitter, the handshake that set the decoder's clock and the acknowledgement can be
  // faster.
  const Duration timeout = statistics.latency + std::min(min_round_trip_, statistics.round_trip) / 2;
  if (statistics.reported_loss_count > reported_loss_count_) {
    loss_reports_.push_back({first_index_ + timestamps_.size(), statistics.reported_loss_count - reported_loss_count_});
    reported_loss_count_ = statistics.reported_loss_count;
  }
  for (; timestamps_.size() > statistics.unacknowledged_count; timestamps_.pop_front()) {
    if (sender_drop_count_ < statistics.sender_drop_count) {
      ++sender_drop_count_;
    } else if (!loss_reports_.empty() && timestamps_.front() + timeout <= now) {
      ++drop_count_;
      if (--loss_reports_.front().packet_count == 0) loss_reports_.pop_front();
    }
    ++first_index_;
    while (!loss_reports_.empty() && loss_reports_.front().end_index <= first_index_) loss_reports_.pop_front();
  }
  if (timestamps_.empty()) loss_reports_.clear();
}

}  // namespace feedrelay
