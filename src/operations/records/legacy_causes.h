// The causes of gaps in records with Record::is_legacy, which have no anchors. Their totals have been billed, so these
// rules must not change.
#pragma once

#include "operations/records/network_history.h"

namespace feedrelay {

// For each record, whether missed packets were due in it. The last span of a blackout counts those of all its spans.
std::vector<bool> mark_missed_packets(std::span<const Record> series);

class LegacyCauses {
 public:
  explicit LegacyCauses(const NetworkHistory& history) : history_(history), events_(history.get_events()) {}

  // Appends the time from `start` to `end`, in which `record` implies `reported`.
  void add_intervals(const Record& record, Outcome reported, WallTime start, WallTime end, bool has_missed_packets,
                     std::vector<Interval>& timeline) const;

 private:
  Duration get_delay(WallTime time) const { return history_.get_delay(time); }
  bool has_first_packet_time(const Event& off_air) const;
  // The first that contains a moment applies to it.
  std::vector<Window> find_windows(const Record& record, Outcome reported, WallTime start, WallTime end,
                                   bool has_missed_packets) const;
  void add_off_air_windows(const Record& record, Outcome reported, WallTime start, WallTime end,
                           std::vector<Window>& windows) const;
  WallTime find_last_packet_time(const Event& off_air) const;
  bool has_outlasted_silence(const Record& record, const Event& silence) const;
  void add_venue_windows(const Record& record, Outcome reported, WallTime start, bool has_missed_packets,
                         std::vector<Window>& windows) const;
  void add_on_air_windows(const Record& record, std::vector<Window>& windows) const;
  Duration measure_air_time(const std::string& feed, WallTime start, WallTime end) const;

  const NetworkHistory& history_;
  const EventIndex& events_;
};

}  // namespace feedrelay
