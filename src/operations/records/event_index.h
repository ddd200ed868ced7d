// The network's events, with the records of one event joined.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "operations/records/record.h"

namespace feedrelay {

inline constexpr WallTime kOngoing{kNever.time_since_epoch()};

struct Event {
  EventKind kind = EventKind::kNone;
  std::string subject;
  std::string observer;
  WallTime start;
  WallTime end;              // Or kOngoing.
  bool is_declared = false;  // An off-air event that starts exactly where its publisher ended the feed.
  std::string region{};      // Of the observer.
  WallTime final_time{};     // Of an off-air event, as in Record.
};

// Of a record of EventKind::kAirSegment.
struct Segment {
  WallTime start;
  WallTime end;
  EpochId epoch{};
  SequenceRange range;
  WallTime first_timestamp;
  std::string region;  // Of the venue.
};

// In snake_case.
std::string_view get_event_name(EventKind kind);
std::string describe_event(const Event& event);

class EventIndex {
 public:
  // `records` are in the order of their keys. Those of subscriptions are ignored.
  explicit EventIndex(std::span<const Record> records);

  // By start, and disjoint.
  std::span<const Event> find_events(EventKind kind, const std::string& subject) const;
  // Those that overlap the time from `start` to `end`.
  std::span<const Event> find_events(EventKind kind, const std::string& subject, WallTime start, WallTime end) const;
  // By start.
  std::span<const Segment> find_segments(const std::string& feed) const;
  // The starts of matches that no node had heard of when that time became final as off air. By start.
  std::span<const Event> find_final_breaks(const std::string& feed) const;
  // True if `region` had a leader from `start` to `end`.
  bool was_recording(const std::string& region, WallTime start, WallTime end) const {
    return find_recording_end(region, start, end) >= end;
  }
  // By start.
  std::vector<Event> list_events() const;
  // True if a publisher has ended `feed` at a later packet of the epoch of `position`.
  bool is_before_declared_end(const std::string& feed, const StreamPosition& position) const;
  // The network's delay at `time`, unless the records are older than that evidence.
  std::optional<Duration> find_delay(WallTime time) const;
  // The least and the greatest delay with which a subscriber may release a packet stamped at `time`. It approaches a
  // new `delay` gradually.
  std::pair<Duration, Duration> find_delay_range(WallTime time, Duration delay) const;
  // By region and start: when the other regions agree that they cannot reach it. `regions` stand in where the records
  // do not say which existed.
  std::map<std::string, std::vector<Event>> list_region_outages(const std::set<std::string>& regions) const;

 private:
  struct Activity {
    std::string region;
    WallTime end;
    Duration delay{};
  };

  void add_witnessed_loss(const Record& record);
  void add_unverified_interruptions(std::span<const Record> records);
  WallTime find_recording_end(const std::string& region, WallTime start, WallTime end) const;
  WallTime find_open_end(const Record& record) const;
  std::vector<Event> remove_air_time(const std::vector<Event>& off_air_events) const;
  std::set<std::string> list_active_regions(WallTime time, Duration margin) const;
  const Event* find_region_event(const std::string& observer, const std::string& region, WallTime time) const;
  const Event* find_region_outage(const std::string& region, const std::set<std::string>& regions, WallTime time) const;

  std::multimap<WallTime, Activity> activities_;  // By start.
  WallTime last_activity_time_;
  std::map<std::pair<std::string, EpochId>, Sequence> declared_ends_;  // By feed and epoch.
  // By region: the latest ends of its activity, and of the records that say that it is unreachable.
  std::map<std::string, WallTime> activity_ends_;
  std::map<std::string, WallTime> unreachable_ends_;
  std::map<std::pair<EventKind, std::string>, std::vector<Event>> events_;
  std::map<std::string, std::vector<Segment>> segments_;    // By feed.
  std::map<std::string, std::vector<Event>> final_breaks_;  // By feed.
  // By the observer's region and the unreachable one; then by start, and disjoint.
  std::map<std::pair<std::string, std::string>, std::vector<Event>> region_events_;
};

}  // namespace feedrelay
