#include "operations/records/backlog_tracker.h"

#include <utility>

#include "platform/sampler.h"

namespace feedrelay {

Duration get_shortage_margin(Duration delay) { return std::min(2 * kSampleInterval, delay / 2); }

void BacklogTracker::review(const SupplySample& sample, Duration delay) {
  // `sample.time` is that of the slowest worker, and the publisher's clock offset varies.
  constexpr Duration kMarginNoise = kSampleInterval + 50ms;
  const Duration elapsed = sample.time - std::exchange(sample_time_, sample.time);
  const bool is_late = sample.is_overloaded || elapsed > 3 * kSampleInterval;
  const std::map<std::string, Pull> previous_pulls = std::exchange(pulls_, {});
  for (const FeedStatus& feed : sample.status.feeds) {
    // Nothing is requested.
    if (feed.margin >= delay) continue;
    const auto previous = previous_pulls.find(feed.name);
    Pull& pull = pulls_[feed.name] = {feed.margin, feed.margin > delay / 2};
    pull.is_continuous |= !is_late && previous != previous_pulls.end() && previous->second.is_continuous &&
                          previous->second.margin - feed.margin <= elapsed + kMarginNoise;
    if (pull.is_continuous && feed.margin < get_shortage_margin(delay)) pull.backlog = delay - feed.margin;
  }
}

std::optional<Duration> BacklogTracker::find_backlog(const std::string& feed) const {
  const auto pull = pulls_.find(feed);
  return pull != pulls_.end() ? std::optional(pull->second.backlog) : std::nullopt;
}

}  // namespace feedrelay
