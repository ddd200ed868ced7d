// Decides what a subscription had at each moment, and who was at fault, from its own records and the network's events.
// A subscriber cannot tell a dead edge from a cut access link, or a dead publisher from a cut backbone.
#pragma once

#include "operations/records/legacy_causes.h"
#include "operations/records/span_causes.h"

namespace feedrelay {

// An SRT receiver notices a dead connection after 5 s, and then needs a new one and a keyframe.
inline constexpr Duration kReconnectionTime = 5s + kRecoveryTime;

class Attribution {
 public:
  // `events` are as for EventIndex.
  Attribution(const NetworkConfig& config, std::span<const Record> events, WallTime now)
      : history_(config, events, now) {}
  Attribution(const Attribution&) = delete;
  Attribution& operator=(const Attribution&) = delete;

  const EventIndex& get_events() const { return history_.get_events(); }
  Duration get_delay(WallTime time) const { return history_.get_delay(time); }
  bool is_region_down(const std::string& region) const { return history_.find_ongoing_outage(region) != nullptr; }
  // `series` are the records of one subscription, by index.
  std::vector<Interval> build_timeline(std::span<const Record> series) const;
  // `record` is the last of a subscription that has not ended. Returns nullopt if it has been silent since before the
  // current break of its feed.
  std::optional<Finding> find_current(const Record& record) const;
  // True if nothing is known of the time after the end of that record.
  bool is_unreported(const Record& record) const;

 private:
  WallTime find_lapse_time(const Record& record) const;
  void add_intervals(const Record& record, Outcome reported, WallTime start, WallTime end, bool has_missed_packets,
                     std::vector<Interval>& timeline) const;
  void add_last_silence(const Record& record, WallTime end, std::vector<Interval>& timeline) const;

  NetworkHistory history_;
  LegacyCauses legacy_causes_{history_};
  SpanCauses causes_{history_};
};

}  // namespace feedrelay
