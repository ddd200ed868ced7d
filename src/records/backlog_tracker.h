// An ingest's own account of the packets that it has requested from a publisher and not received.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>

#include "node/status.h"

namespace feedrelay {

// A node whose margin is below this may miss a slot. A missing packet has such a margin at two samples, unless the
// delay is short.
Duration get_critical_margin(Duration delay);

class BacklogTracker {
 public:
  // `feeds` were sampled at `sample_time`.
  void review(std::span<const FeedStatus> feeds, Instant sample_time, Duration delay);
  // For FeedInput::backlog.
  std::optional<Duration> find_backlog(const std::string& feed) const;

 private:
  struct Pull {
    Duration margin{};
    // The margin has shrunk only with time since it was ample. A request for older packets, as after an outage further
    // downstream, lowers it at once.
    bool is_continuous = false;
    Duration backlog{};
  };

  std::map<std::string, Pull> pulls_;  // By feed.
  Instant sample_time_ = kLongAgo;
};

}  // namespace feedrelay
