#include "media/srt/srt_drop_estimator.h"

#include <algorithm>
#include <utility>

namespace feedrelay {
namespace {

// libsrt reports this until it has a measurement.
constexpr Duration kInitialRoundTrip = 100ms;
// libsrt's mean round trip moves by an eighth of each sample's deviation, so this gives four mean deviations, as in
// RFC 6298.
constexpr int kJitterFactor = 32;
constexpr int kSmoothingDivisor = 16;

}  // namespace

void SrtDropEstimator::add_messages(std::span<const Instant> timestamps) {
  timestamps_.insert(timestamps_.end(), timestamps.begin(), timestamps.end());
}

void SrtDropEstimator::add_round_trip(Duration round_trip) {
  if (round_trip == kInitialRoundTrip || round_trip == last_round_trip_) return;
  min_round_trip_ = std::min(min_round_trip_, round_trip);
  if (const std::optional<Duration> previous = std::exchange(last_round_trip_, round_trip)) {
    change_count_ = std::min(change_count_ + 1, kSmoothingDivisor);
    mean_round_trip_change_ += (std::chrono::abs(round_trip - *previous) - mean_round_trip_change_) / change_count_;
  }
}

void SrtDropEstimator::update_count(Instant now, const Statistics& statistics) {
  add_round_trip(statistics.round_trip);
  // A queue on the link delays the packets, but not the time at which the decoder gives them up.
  const Duration round_trip = std::min(min_round_trip_, statistics.round_trip);
  const Duration timeout = statistics.latency + round_trip;
  // round_trip is a mean. With jitter, the handshake that set the decoder's clock and the acknowledgement can be
  // faster. Before its first measurement, the round trip can be anything.
  const Duration jitter_margin =
      last_round_trip_ ? std::min(kJitterFactor * mean_round_trip_change_, round_trip / 2) : round_trip;
  if (statistics.reported_loss_count > reported_loss_count_) {
    loss_reports_.push_back({first_index_ + timestamps_.size(), statistics.reported_loss_count - reported_loss_count_});
    reported_loss_count_ = statistics.reported_loss_count;
  }
  for (; timestamps_.size() > statistics.unacknowledged_count; timestamps_.pop_front()) {
    if (sender_drop_count_ < statistics.sender_drop_count) {
      ++sender_drop_count_;
    } else if (!loss_reports_.empty() && timestamps_.front() + timeout <= now) {
      ++drop_count_;
      possible_count_ = std::min(possible_count_ + 1, reported_loss_count_);
      if (--loss_reports_.front().packet_count == 0) loss_reports_.pop_front();
    } else if (!loss_reports_.empty() && timestamps_.front() + statistics.latency <= now) {
      possible_count_ = std::min(possible_count_ + 1, reported_loss_count_);
      has_possible_drop_ |= timestamps_.front() + timeout - jitter_margin <= now;
    }
    ++first_index_;
    while (!loss_reports_.empty() && loss_reports_.front().end_index <= first_index_) loss_reports_.pop_front();
  }
  if (timestamps_.empty()) loss_reports_.clear();
}

}  // namespace feedrelay
