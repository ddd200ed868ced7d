#include "control/routing/churn_limiter.h"

#include <utility>

#include "transport/connection/failure_timeout.h"

namespace feedrelay {
namespace {

// The budget of a node with few feeds is that of this many more: its churn is no considerable load.
constexpr double kBaseFeedCount = 8;
constexpr double kChangesPerFeed = 16;
// In failure timeouts.
constexpr double kRefillTime = 16;
// Without congestion, changes count at no more than this multiple of the refill's rate, and in bursts of at most this
// share of the budget.
constexpr double kMaxChangeRate = 2;
constexpr double kMaxBurstShare = 0.25;
// In delays.
constexpr int kMaxDuration = 8;

}  // namespace

void ChurnLimiter::update(Instant now, const Sample& sample) {
  const double budget = kChangesPerFeed * (kBaseFeedCount + static_cast<double>(sample.live_feed_count));
  const double refill_seconds = kRefillTime * to_seconds(get_failure_timeout(sample.delay));
  const double refill = budget * to_seconds(now - std::exchange(update_time_, now)) / refill_seconds;
  const bool is_repeated = now - end_time_ < duration_;
  burst_count_ = std::max(0.0, burst_count_ - kMaxChangeRate * refill);
  auto new_count = static_cast<double>(sample.change_count);
  if (!sample.is_congested && !is_repeated) {
    new_count = std::clamp(kMaxBurstShare * budget - burst_count_, 0.0, new_count);
    burst_count_ += new_count;
  }
  change_count_ = std::max(0.0, change_count_ - refill) + new_count;
  if (change_count_ <= budget) return;
  change_count_ = budget;
  if (!is_damped(now))
    duration_ = is_repeated ? std::min(2 * duration_, kMaxDuration * sample.delay) : 2 * sample.delay;
  end_time_ = now + duration_;
}

}  // namespace feedrelay
