#include "node/starvation_detector.h"

#include <algorithm>
#include <utility>

#include "link/timing.h"

namespace feedrelay {
namespace {

// The standby edge gets its turn first, from a severity of 1 on.
constexpr double kMinSeverity = 1.2;
// If the access link is at fault, no edge helps. The searches are therefore short, and ever rarer.
constexpr Duration kEpisodeDuration = 2s;
constexpr Duration kFirstPause = 1s;
constexpr Duration kMaxPause = 64s;
constexpr int kPauseFactor = 4;

}  // namespace

void StarvationDetector::update(Instant now, const Sample& sample) {
  const Duration timeout = get_failure_timeout(sample.delay);
  const Duration margin_loss = std::max<Duration>(std::exchange(margin_, sample.margin) - sample.margin, 0s);
  if (sample.has_impaired_edge) impairment_time_ = now;
  if (now - impairment_time_ > 4 * timeout || (sample.is_stalled && !is_starved_)) {
    is_starved_ = false;
    reference_margin_ = 0s;
  } else if (is_starved_) {
    is_starved_ = now < episode_end_ && sample.margin < reference_margin_ + timeout / 2;
    reference_margin_ = std::min(reference_margin_, sample.margin);
  } else {
    // What is lost to a fault further upstream does not count.
    if (!sample.has_impaired_edge) reference_margin_ -= margin_loss;
    reference_margin_ = std::max(reference_margin_, sample.margin);
    if (sample.severity < kMinSeverity || sample.margin > reference_margin_ - timeout) return;
    if (now >= episode_end_ + pause_) {
      const bool is_repeated = now < episode_end_ + pause_ + kEpisodeDuration + sample.delay;
      pause_ = is_repeated ? std::min(kPauseFactor * pause_, kMaxPause) : kFirstPause;
      episode_end_ = now + kEpisodeDuration;
    }
    is_starved_ = now < episode_end_;
  }
}

}  // namespace feedrelay
