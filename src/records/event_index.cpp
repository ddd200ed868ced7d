#include "records/event_index.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace feedrelay {

std::string_view get_event_name(EventKind kind) {
  constexpr std::array kNames{"none",
                              "off_air",
                              "encoder_silent",
                              "publisher_lost",
                              "venue_unreachable",
                              "node_unreachable",
                              "region_unreachable"};
  return kNames.at(static_cast<size_t>(kind));
}

std::string describe_event(const Event& event) {
  constexpr std::array kFormats{"",
                                "{0} is off air",
                                "the encoder of {0} is silent",
                                "the publisher of {0} is lost",
                                "the venue of {0} is unreachable",
                                "{0} is unreachable from {1}",
                                "region {0} is unreachable from {1}"};
  return fmt::format(fmt::runtime(kFormats.at(static_cast<size_t>(event.kind))), event.subject, event.observer);
}

EventIndex::EventIndex(std::span<const Record> records) {
  for (size_t index = 0; index < records.size(); ++index) {
    const Record& record = records[index];
    if (!record.is_event()) continue;
    const bool is_last = index + 1 == records.size() || records[index + 1].series != record.series;
    const bool is_ongoing = is_last && record.status == RecordStatus::kOpen;
    std::vector<Event>& events = events_[{record.event, record.subject}];
    events.push_back(
        {record.event, record.subject, record.node, record.start, is_ongoing ? kOngoing : record.get_end()});
    if (record.event == EventKind::kRegionUnreachable)
      region_events_.emplace(std::pair{record.region, record.subject}, events.back());
  }
  for (auto& [key, events] : events_) {
    std::ranges::sort(events, {}, &Event::start);
    std::vector<Event> joined;
    for (Event& event : events) {
      if (joined.empty() || event.start > joined.back().end) {
        joined.push_back(std::move(event));
      } else {
        joined.back().end = std::max(joined.back().end, event.end);
      }
    }
    events = std::move(joined);
  }
}

std::span<const Event> EventIndex::find_events(EventKind kind, const std::string& subject) const {
  const auto found = events_.find({kind, subject});
  return found != events_.end() ? found->second : std::span<const Event>{};
}

std::vector<Event> EventIndex::list_events() const {
  std::vector<Event> all;
  for (const auto& [key, events] : events_) all.insert(all.end(), events.begin(), events.end());
  std::ranges::stable_sort(all, {}, &Event::start);
  return all;
}

// Records, like feeds, pass through a third region while the direct paths are cut.
bool EventIndex::is_region_down(const std::string& region, const std::set<std::string>& regions, WallTime time) const {
  const auto cannot_reach = [&](const std::string& observer, const std::string& target) {
    const auto [first, last] = region_events_.equal_range({observer, target});
    return std::any_of(first, last,
                       [&](const auto& entry) { return entry.second.start <= time && time < entry.second.end; });
  };
  return std::ranges::any_of(regions, [&](const std::string& observer) {
    return cannot_reach(observer, region) && std::ranges::all_of(regions, [&](const std::string& other) {
             return other == region || cannot_reach(other, region) || cannot_reach(observer, other);
           });
  });
}

}  // namespace feedrelay
