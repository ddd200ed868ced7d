// The network's events, with the records of one event joined.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "records/record.h"

namespace feedrelay {

inline constexpr WallTime kOngoing{kNever.time_since_epoch()};

struct Event {
  EventKind kind = EventKind::kNone;
  std::string subject;
  std::string observer;
  WallTime start;
  WallTime end;  // Or kOngoing.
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
  // By start.
  std::vector<Event> list_events() const;
  // True if the regions that are in contact agree that they cannot reach `region` at `time`.
  bool is_region_down(const std::string& region, const std::set<std::string>& regions, WallTime time) const;

 private:
  std::map<std::pair<EventKind, std::string>, std::vector<Event>> events_;
  // By the observer's region and the unreachable one.
  std::multimap<std::pair<std::string, std::string>, Event> region_events_;
};

}  // namespace feedrelay
