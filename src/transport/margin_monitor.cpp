#include "transport/margin_monitor.h"

#include <algorithm>

namespace feedrelay {
namespace {

// Beyond this, a longer delay is no reason to react later.
constexpr Duration kMaxMargin = 2500ms;
// In seconds per second: how fast a lasting change becomes the new normal, and how fast a recovery has to be.
constexpr double kUsualMarginDecay = 0.02;
constexpr double kMinRecoveryRate = 0.05;
// A repair round over the longest hop, in multiples of the one-way delay from the venue. It is no sign of trouble.
constexpr double kRepairRoundFactor = 2.4;

}  // namespace

void MarginMonitor::update(Instant now, const Feed& feed) {
  const Duration delay = feed.get_parameters().delay;
  const Duration elapsed = std::max<Duration>(now - update_time_, 0s);
  const Instant missing_slot = feed.get_first_missing_slot(now);
  // The slot of a packet that has expired advances with the clock, which is no progress.
  if (update_time_ == kNever || (missing_slot > missing_slot_ + 1ms && missing_slot > now)) progress_time_ = now;
  update_time_ = now;
  missing_slot_ = missing_slot;

  const Duration margin = std::min(missing_slot - now, delay);
  const Duration decay = scale_duration(elapsed, kUsualMarginDecay * to_seconds(delay) / to_seconds(kMaxMargin));
  usual_margin_ = std::clamp(usual_margin_ - decay, std::max(margin, std::min(delay, kMaxMargin) / 4), delay);
  best_arrival_margin_ =
      feed.get_epochs().empty() ? 0s : std::max(best_arrival_margin_ - decay, feed.get_arrival_margin());
  const Duration transit = feed.get_epochs().empty() ? 0s : std::max<Duration>(delay - best_arrival_margin_, 0s);
  const Duration threshold = std::max(scale_duration(std::min(usual_margin_, kMaxMargin), lag_fraction_),
                                      scale_duration(transit, kRepairRoundFactor));
  severity_ = to_seconds(usual_margin_ - margin) / to_seconds(threshold);
  // With a delay of very few round trips, only a lasting stall stands out.
  severity_ = std::max(severity_, to_seconds(now - progress_time_) / to_seconds(std::min(threshold, delay)));

  lowest_margin_ =
      severity_ < 1 ? margin : std::min(margin, lowest_margin_ + scale_duration(elapsed, kMinRecoveryRate));
  is_falling_ = severity_ >= 1 && margin <= lowest_margin_;
}

}  // namespace feedrelay
