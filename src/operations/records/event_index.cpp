#include "operations/records/event_index.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "core/feed/delay_slew.h"
#include "operations/records/record_messages.h"

namespace feedrelay {
namespace {

// An open event that has a writer is renewed far more often, by any plausible clock.
constexpr Duration kMaxOpenAge = 10 * kMaxCheckpointInterval;

// Sorts `events` by start, and joins those that touch.
std::vector<Event> join_events(std::vector<Event> events) {
  std::ranges::stable_sort(events, {}, &Event::start);
  std::vector<Event> joined;
  for (Event& event : events) {
    if (joined.empty() || event.start > joined.back().end) {
      joined.push_back(std::move(event));
    } else {
      joined.back().end = std::max(joined.back().end, event.end);
      joined.back().final_time = std::max(joined.back().final_time, event.final_time);
    }
  }
  return joined;
}

}  // namespace

std::string_view get_event_name(EventKind kind) {
  constexpr std::array kNames{"none",
                              "off_air",
                              "encoder_silent",
                              "publisher_lost",
                              "venue_unreachable",
                              "node_unreachable",
                              "region_unreachable",
                              "edge_impaired",
                              "on_air",
                              "feed_ended",
                              "region_active",
                              "path_down",
                              "records_lost",
                              "uplink_impaired",
                              "standby_lost",
                              "air_segment",
                              "publisher_heard",
                              "feed_removed",
                              "feed_restored",
                              "recording_witnessed",
                              "shared_loss",
                              "recording_interrupted",
                              "records_retained",
                              "spool_resumed"};
  return kNames.at(static_cast<size_t>(kind));
}

std::string describe_event(const Event& event) {
  constexpr std::array kFormats{"",
                                "{0} is off air",
                                "the encoder of {0} is silent",
                                "the publisher of {0} is lost",
                                "the venue of {0} is unreachable",
                                "{0} is unreachable from {1}",
                                "region {0} is unreachable from {1}",
                                "{0} loses packets to most of its subscribers",
                                "",
                                "",
                                "",
                                "{0} is down",
                                "delivery records of region {0} are lost or cannot be verified",
                                "the ingests lack packets that the publisher of {0} sends",
                                "another publisher of {0} is lost, and may have input",
                                "",
                                "",
                                "",
                                "",
                                "",
                                "most links between {0} and its subscribers lose packets, at an unknown end",
                                "",
                                "",
                                ""};
  return fmt::format(fmt::runtime(kFormats.at(static_cast<size_t>(event.kind))), event.subject, event.observer);
}

EventIndex::EventIndex(std::span<const Record> records) {
  for (const Record& record : records) {
    if (record.event == EventKind::kRegionActive) {
      activities_.emplace(record.start, Activity{record.subject, record.get_end(), record.silence});
      last_activity_time_ = std::max(last_activity_time_, record.get_end());
      activity_ends_[record.subject] = std::max(activity_ends_[record.subject], record.get_end());
    } else if (record.event == EventKind::kRegionUnreachable) {
      unreachable_ends_[record.subject] = std::max(unreachable_ends_[record.subject], record.get_end());
    } else if (record.event == EventKind::kFeedEnded && record.position) {
      declared_ends_[{record.subject, record.position->epoch}] = record.position->end;
    } else if (record.event == EventKind::kAirSegment && record.start_anchor && record.position) {
      const auto& [first, first_timestamp] = *record.start_anchor;
      segments_[record.subject].push_back({record.start,
                                           record.get_end(),
                                           first.epoch,
                                           {first.end, record.position->end},
                                           first_timestamp,
                                           record.region});
    }
  }
  for (auto& [feed, segments] : segments_) std::ranges::stable_sort(segments, {}, &Segment::start);
  add_unverified_interruptions(records);
  for (size_t index = 0; index < records.size(); ++index) {
    const Record& record = records[index];
    if (record.event == EventKind::kRecordingWitnessed) add_witnessed_loss(record);
    const bool is_indexed = record.event == EventKind::kOnAir || record.event == EventKind::kFeedEnded;
    if (!record.is_event() || (record.is_evidence() && !is_indexed)) continue;
    const bool is_last = index + 1 == records.size() || records[index + 1].series != record.series;
    const bool is_open = is_last && record.status == RecordStatus::kOpen && !record.is_evidence();
    std::vector<Event>& events = events_[{record.event, record.subject}];
    events.push_back({record.event, record.subject, record.node, record.start,
                      is_open ? find_open_end(record) : record.get_end(), false, record.region});
    if (record.event == EventKind::kOffAir) events.back().final_time = record.get_final_time();
    if (record.event == EventKind::kOnAir && record.start < record.get_final_time())
      final_breaks_[record.subject].push_back({.start = record.start, .end = record.get_final_time()});
    if (record.event == EventKind::kRegionUnreachable)
      region_events_[{record.region, record.subject}].push_back(events.back());
  }
  for (auto& [key, events] : events_) events = join_events(std::move(events));
  for (auto& [key, events] : region_events_) events = join_events(std::move(events));
  for (auto& [feed, events] : final_breaks_) events = join_events(std::move(events));
  for (auto& [key, events] : events_) {
    if (key.first == EventKind::kOffAir) events = remove_air_time(events);
  }
}

// A region's records travel and are stored together with its activity.
void EventIndex::add_witnessed_loss(const Record& record) {
  const WallTime recorded_time = find_recording_end(record.subject, record.start, record.get_end());
  if (recorded_time >= record.get_end()) return;
  events_[{EventKind::kRecordsLost, record.subject}].push_back(
      {EventKind::kRecordsLost, record.subject, record.node,
       std::max(record.start, recorded_time - kRegionCheckpointInterval), record.get_end(), false, record.region});
}

// The parts of each interruption that neither a leader's activity nor its record of retention covers.
void EventIndex::add_unverified_interruptions(std::span<const Record> records) {
  std::map<std::string, std::vector<Event>> active_periods;  // By region.
  std::vector<const Record*> retentions;
  // The end of an open record is that of its last checkpoint.
  const auto to_period = [](const Record& record) {
    return Event{.start = record.start, .end = record.get_end() + kRegionCheckpointInterval};
  };
  for (const Record& record : records) {
    if (record.event == EventKind::kRegionActive) active_periods[record.subject].push_back(to_period(record));
    if (record.event == EventKind::kRecordsRetained) retentions.push_back(&record);
  }
  for (auto& [region, periods] : active_periods) periods = join_events(std::move(periods));
  for (const Record& record : records) {
    if (record.event != EventKind::kRecordingInterrupted) continue;
    std::vector<Event> periods = active_periods[record.subject];
    for (const Record* retention : retentions) {
      // Gateways that did not know the activity before the interruption had incomplete spools.
      if (retention->subject == record.subject && retention->get_origin() + kMaxSpoolLag >= record.get_origin())
        periods.push_back(to_period(*retention));
    }
    periods = join_events(std::move(periods));
    auto period = std::ranges::upper_bound(periods, record.start, {}, &Event::end);
    for (WallTime start = record.start; start < record.get_end(); start = (period++)->end) {
      const WallTime end = period != periods.end() ? std::min(period->start, record.get_end()) : record.get_end();
      if (start < end) {
        events_[{EventKind::kRecordsLost, record.subject}].push_back({EventKind::kRecordsLost, record.subject, "",
                                                                      start - kRegionCheckpointInterval, end, false,
                                                                      record.region});
      }
      if (period == periods.end()) break;
    }
  }
}

// Nobody closes an event after its region has been removed, or has been down for longer than gateways keep records.
WallTime EventIndex::find_open_end(const Record& record) const {
  const auto get_end = [&](const std::map<std::string, WallTime>& ends) {
    return ends.contains(record.region) ? ends.at(record.region) : WallTime{};
  };
  // Its leader would have closed it, so it has lasted beyond its checkpoint for as long as that was recording.
  const WallTime checkpoint_time = record.get_end() + kMaxCheckpointInterval;
  const WallTime known_end =
      std::min(checkpoint_time, find_recording_end(record.region, record.get_end(), checkpoint_time));
  if (get_end(activity_ends_) > record.get_end() + kMaxOpenAge) return known_end;
  const WallTime end = std::max(known_end, get_end(unreachable_ends_));
  return last_activity_time_ > end + kMaxOpenAge ? end : kOngoing;
}

// A gateway may learn only later that a publisher had started.
std::vector<Event> EventIndex::remove_air_time(const std::vector<Event>& off_air_events) const {
  const std::span<const Event> runs = find_events(EventKind::kOnAir, off_air_events.front().subject);
  const std::span<const Event> declarations = find_events(EventKind::kFeedEnded, off_air_events.front().subject);
  std::vector<Event> parts;
  for (Event part : off_air_events) {
    const WallTime end = part.end;
    auto run = std::ranges::upper_bound(runs, part.start, {}, &Event::end);
    while (part.start < end) {
      part.is_declared = std::ranges::binary_search(declarations, part.start, {}, &Event::start);
      part.end = run != runs.end() ? std::min(end, run->start) : end;
      if (part.start < part.end) parts.push_back(part);
      if (run == runs.end()) break;
      const auto declaration = std::ranges::lower_bound(declarations, run->end, {}, &Event::start);
      if (declaration == declarations.end()) break;
      part.start = declaration->start;
      run = std::ranges::upper_bound(runs, part.start, {}, &Event::end);
    }
  }
  return parts;
}

bool EventIndex::is_before_declared_end(const std::string& feed, const StreamPosition& position) const {
  const auto end = declared_ends_.find({feed, position.epoch});
  return end != declared_ends_.end() && position.end < end->second;
}

std::optional<Duration> EventIndex::find_delay(WallTime time) const {
  // A gateway dates some events before the start of its own activity.
  auto activity = activities_.upper_bound(time);
  if (activity != activities_.begin()) return std::prev(activity)->second.delay;
  if (activity != activities_.end() && activity->first - time <= kMaxCheckpointInterval) return activity->second.delay;
  return std::nullopt;
}

std::pair<Duration, Duration> EventIndex::find_delay_range(WallTime time, Duration delay) const {
  std::pair range{delay, delay};
  for (auto activity = activities_.lower_bound(time - 2 * kMaxSpanDuration);
       activity != activities_.end() && activity->first <= time + delay; ++activity) {
    const Duration elapsed = std::max<Duration>(time - activity->second.end - kRegionCheckpointInterval, 0s);
    const Duration max_change = scale_duration(elapsed, kDelaySlewRate);
    const Duration reached =
        std::clamp(delay, activity->second.delay - max_change, activity->second.delay + max_change);
    range = {std::min(range.first, reached), std::max(range.second, reached)};
  }
  return range;
}

std::set<std::string> EventIndex::list_active_regions(WallTime time, Duration margin) const {
  std::set<std::string> regions;
  for (auto activity = activities_.lower_bound(time - 2 * kMaxSpanDuration);
       activity != activities_.end() && activity->first <= time; ++activity) {
    if (time <= activity->second.end + margin) regions.insert(activity->second.region);
  }
  return regions;
}

std::span<const Event> EventIndex::find_events(EventKind kind, const std::string& subject) const {
  const auto found = events_.find({kind, subject});
  return found != events_.end() ? found->second : std::span<const Event>{};
}

std::span<const Event> EventIndex::find_events(EventKind kind, const std::string& subject, WallTime start,
                                               WallTime end) const {
  const std::span<const Event> events = find_events(kind, subject);
  const auto first = std::ranges::upper_bound(events, start, {}, &Event::end);
  return {first, std::ranges::lower_bound(first, events.end(), end, {}, &Event::start)};
}

std::span<const Segment> EventIndex::find_segments(const std::string& feed) const {
  const auto found = segments_.find(feed);
  return found != segments_.end() ? found->second : std::span<const Segment>{};
}

std::span<const Event> EventIndex::find_final_breaks(const std::string& feed) const {
  const auto found = final_breaks_.find(feed);
  return found != final_breaks_.end() ? found->second : std::span<const Event>{};
}

// Until when `region` had a leader without interruption from `start` on. The search stops at `end`.
WallTime EventIndex::find_recording_end(const std::string& region, WallTime start, WallTime end) const {
  for (auto activity = activities_.lower_bound(start - 2 * kMaxSpanDuration);
       activity != activities_.end() && activity->first <= start && start < end; ++activity) {
    // The end of an open record is that of its last checkpoint.
    if (activity->second.region == region) start = std::max(start, activity->second.end + kRegionCheckpointInterval);
  }
  return start;
}

std::vector<Event> EventIndex::list_events() const {
  std::vector<Event> all;
  for (const auto& [key, events] : events_) {
    if (!is_evidence_kind(key.first)) all.insert(all.end(), events.begin(), events.end());
  }
  std::ranges::stable_sort(all, {}, &Event::start);
  return all;
}

const Event* EventIndex::find_region_event(const std::string& observer, const std::string& region,
                                           WallTime time) const {
  const auto events = region_events_.find({observer, region});
  if (events == region_events_.end()) return nullptr;
  const auto event = std::ranges::upper_bound(events->second, time, {}, &Event::end);
  return event != events->second.end() && event->start <= time ? &*event : nullptr;
}

// Records, like feeds, pass through a third region while the direct paths are cut. So every other region has to agree,
// except one whose records of that time are missing because it was out of contact too.
const Event* EventIndex::find_region_outage(const std::string& region, const std::set<std::string>& regions,
                                            WallTime time) const {
  // The margin covers a change of the region's leader.
  const std::set<std::string> active_regions =
      list_active_regions(std::min(time, last_activity_time_), kMaxCheckpointInterval);
  const std::set<std::string>& observers = active_regions.empty() ? regions : active_regions;
  const std::set<std::string> recording_regions = list_active_regions(time + kNodeTimeout, 0s);
  for (const std::string& observer : observers) {
    const auto agrees = [&](const std::string& other) {
      return other == region || find_region_event(other, region, time) != nullptr ||
             (find_region_event(observer, other, time) != nullptr && !recording_regions.contains(other));
    };
    const Event* event = find_region_event(observer, region, time);
    if (event != nullptr && std::ranges::all_of(observers, agrees)) return event;
  }
  return nullptr;
}

std::map<std::string, std::vector<Event>> EventIndex::list_region_outages(const std::set<std::string>& regions) const {
  std::set<WallTime> times{last_activity_time_, kOngoing};
  for (const auto& [start, activity] : activities_) times.insert(activity.end + kMaxCheckpointInterval + 1ns);
  std::set<std::string> subjects;
  for (const auto& [key, events] : region_events_) {
    subjects.insert(key.second);
    for (const Event& event : events) times.insert({event.start, event.end});
  }
  std::map<std::string, std::vector<Event>> outages;
  for (const std::string& region : subjects) {
    std::vector<Event> parts;
    for (auto time = times.begin(); *time < kOngoing; ++time) {
      if (const Event* event = find_region_outage(region, regions, *time))
        parts.push_back({event->kind, region, event->observer, *time, *std::next(time)});
    }
    outages[region] = join_events(std::move(parts));
  }
  return outages;
}

}  // namespace feedrelay
