// Snapshots of a link's state.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "core/base/units.h"

namespace feedrelay {

enum class PathState : uint8_t {
  kHealthy,
  kDown,
  kSmallMtu,  // Small packets pass, and full-size ones do not.
  kLossy,
  kCongested,  // A long queue, or jitter.
  kTooSlow,    // Its delay leaves no time before the slot.
  kDamped,     // Working, but ranked last after recent failures.
};

struct PathStatus {
  PathState state = PathState::kDown;
  Duration round_trip{};
  double loss_fraction = 0;  // Measured by the sending end of the link.
  uint64_t media_bytes = 0;  // Sent or received, with all headers.
  // At the sending end. The capacity is limited while the path is known to be congested or lossy.
  DataRate capacity = kUnlimitedRate;
  DataRate delivery_rate;
};

struct SendCounters {
  uint64_t batches = 0;
  uint64_t fresh_packets = 0;
  uint64_t repair_packets = 0;
  uint64_t redundant_packets = 0;
  uint64_t expired_packets = 0;  // Not sent, because they could no longer meet their slots.
  uint64_t payload_bytes = 0;
  uint64_t loss_reports = 0;
  uint64_t invalid_reports = 0;
  uint64_t path_changes = 0;  // Of the best path, on links that carry media.
};

struct LinkStatus {
  std::string peer;
  bool is_upstream = false;  // Media flows from the peer to this node.
  bool is_healthy = false;
  size_t feed_count = 0;
  std::vector<PathStatus> paths;  // Empty while not connected.
};

}  // namespace feedrelay
