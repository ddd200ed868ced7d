#include "roles/protocol/status.h"

#include "control/routing/range_scheduler.h"

namespace feedrelay {

FeedStatus describe_feed(Instant now, const Feed& feed, const RangeScheduler* scheduler) {
  const FeedCounters& counters = feed.get_counters();
  FeedStatus status{.name = feed.get_name(),
                    .margin = std::min(feed.get_first_missing_slot(now) - now, feed.get_parameters().delay),
                    .received_packets = counters.received_packets,
                    .received_payload_bytes = counters.received_payload_bytes,
                    .duplicate_packets = counters.duplicate_packets};
  if (const Epoch* epoch = feed.find_newest_epoch()) {
    status.epoch = epoch->get_id();
    // Heartbeats alone are not enough: they also pass a path that drops every full-size packet.
    status.has_signal = epoch->get_last_slot() - now > epoch->get_arrival_margin() - 1s &&
                        (status.margin > 0s || epoch->is_source_silent(now));
  }
  if (scheduler != nullptr) {
    if (const FeedSource* source = scheduler->get_current_source()) status.upstream = source->get_peer_name();
    status.upstream_changes = scheduler->get_change_count();
  }
  return status;
}

}  // namespace feedrelay
