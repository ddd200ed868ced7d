// An ingest's own account of the packets that it has requested from a publisher and not received.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "roles/protocol/status.h"

namespace feedrelay {

// A node whose margin is below this may miss a slot. A missing packet has such a margin at two samples, unless the
// delay is short.
Duration get_shortage_margin(Duration delay);

struct SupplySample {
  const NodeStatus& status;
  Instant time;
  bool is_overloaded = false;  // A worker of the node has no CPU time to spare.
};

class BacklogTracker {
 public:
  void review(const SupplySample& sample, Duration delay);
  // For FeedInput::backlog.
  std::optional<Duration> find_backlog(const std::string& feed) const;

 private:
  struct Pull {
    Duration margin{};
    // Since the margin was ample, it has shrunk only with time, and this node has had CPU time to spare. A request for
    // older packets, as after an outage further downstream, lowers it at once.
    bool is_continuous = false;
    Duration backlog{};
  };

  std::map<std::string, Pull> pulls_;  // By feed.
  Instant sample_time_ = kLongAgo;
};

}  // namespace feedrelay
