// Detects that a publisher's uplinks have no room for a second copy of its feed.
#pragma once

#include <algorithm>
#include <span>

#include "transport/link/link_status.h"

namespace feedrelay {

class NarrowUplinkDetector {
 public:
  // Returns true while they count as narrow for a feed of `rate`.
  bool review_links(Instant now, std::span<const LinkStatus> links, size_t uplink_count, DataRate rate,
                    Duration delay) {
    const auto narrow_count =
        std::ranges::count_if(links, [&](const LinkStatus& link) { return is_narrow(link, rate); });
    // With one uplink, a single full link may be the fault of its ingest.
    if (narrow_count >= (uplink_count > 1 ? 1 : 2)) narrow_end_ = now + kNarrowMemoryDelays * delay;
    // The backlog of an outage makes the feed late at every ingest, before any link can show that it is full.
    const bool has_link = std::ranges::any_of(links, &LinkStatus::is_healthy);
    has_had_link_ |= has_link;
    if (has_had_link_ && !has_link) narrow_end_ = std::max(narrow_end_, now + delay);
    return now < narrow_end_;
  }

 private:
  // Uplinks stay too narrow for this many delays after the last evidence.
  static constexpr int kNarrowMemoryDelays = 4;

  // True if a path is full, and the others have not been seen to leave room for a second copy at `rate`.
  static bool is_narrow(const LinkStatus& link, DataRate rate) {
    const auto is_full = [](const PathStatus& path) { return path.capacity < kUnlimitedRate; };
    DataRate total;
    for (const PathStatus& path : link.paths) total += is_full(path) ? path.capacity : path.delivery_rate * 2;
    return link.feed_count > 0 && std::ranges::any_of(link.paths, is_full) && total < rate * 2;
  }

  Instant narrow_end_ = kLongAgo;
  bool has_had_link_ = false;
};

}  // namespace feedrelay
