#include "node/impairment_detector.h"

#include <algorithm>

namespace feedrelay {
namespace {

using Sample = ImpairmentDetector::Sample;

// The links from other regions share their paths, and a sibling may be at fault itself. One of the flawed links must
// therefore come from an ingest.
bool are_all_links_flawed(std::span<const Sample> samples, bool includes_idle_links) {
  size_t link_count = 0;
  bool has_ingest_link = false;
  for (const Sample& sample : samples) {
    if (!sample.has_live_pulls && !includes_idle_links) continue;
    if (sample.is_flawless) return false;
    ++link_count;
    has_ingest_link |= sample.is_from_ingest;
  }
  return link_count >= 2 && has_ingest_link;
}

}  // namespace

bool ImpairmentDetector::update(Instant now, std::span<const Sample> samples, Duration min_duration) {
  has_had_flawless_link_ |= std::ranges::any_of(samples, &Sample::is_flawless);
  // A rate limit spares idle links.
  const bool is_impaired =
      has_had_flawless_link_ && (are_all_links_flawed(samples, true) || are_all_links_flawed(samples, false));
  impaired_since_ = is_impaired ? std::min(impaired_since_, now) : kNever;
  return is_impaired && now - impaired_since_ >= min_duration;
}

}  // namespace feedrelay
