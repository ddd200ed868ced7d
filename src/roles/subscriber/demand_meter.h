// Measures the rate at which a feed is published, however far behind its receiver is.
#pragma once

#include <cmath>

#include "core/feed/feed.h"

namespace feedrelay {

// A declared bitrate is only an upper bound, and would make a site suspend feeds that fit.
class DemandMeter {
 public:
  void update(const Feed& feed) {
    const Epoch* epoch = feed.find_newest_epoch();
    if (epoch == nullptr || epoch->get_ring().is_empty()) return;
    const EpochInfo& info = epoch->get_info();
    const Duration elapsed = info.heartbeat - std::exchange(heartbeat_, info.heartbeat);
    const uint64_t packet_count = info.published_end - std::exchange(published_end_, info.published_end);
    if (std::exchange(epoch_, info.id) != info.id || elapsed <= 0s) return;
    const double decay = std::exp(-to_seconds(elapsed) / to_seconds(kTimeConstant));
    bytes_ = bytes_ * decay + static_cast<double>(packet_count) * epoch->get_mean_wire_size();
    seconds_ = seconds_ * decay + to_seconds(elapsed);
  }

  // With headers. It keeps its value while the feed is not pulled.
  DataRate get_rate(const Feed& feed) const {
    return seconds_ > 0 ? std::min(DataRate{bytes_ / seconds_}, feed.get_wire_rate() * kMaxFactor)
                        : feed.get_wire_rate();
  }

 private:
  // Several keyframe intervals.
  static constexpr Duration kTimeConstant = 4s;
  // Sequence numbers may jump.
  static constexpr double kMaxFactor = 1.1;

  EpochId epoch_{};
  WallTime heartbeat_;
  Sequence published_end_ = 0;
  double bytes_ = 0;
  double seconds_ = 0;
};

}  // namespace feedrelay
