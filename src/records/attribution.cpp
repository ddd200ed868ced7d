#include "records/attribution.h"

#include <algorithm>

namespace feedrelay {
namespace {

// A gateway learns of a fault, and a subscriber stops reporting, within this time of it.
constexpr Duration kDetectionTime = 3s;
// After a fault has ended, delivery needs this long beyond the delay: for connections, and for a keyframe.
constexpr Duration kRecoveryTime = 5s;

Outcome get_reported_outcome(DeliveryState state) {
  constexpr std::array kOutcomes{Outcome::kStarting, Outcome::kOnAir, Outcome::kVenue, Outcome::kNetwork,
                                 Outcome::kLastMile, Outcome::kHost,  Outcome::kOutput};
  return kOutcomes.at(static_cast<size_t>(state));
}

}  // namespace

std::string_view get_outcome_name(Outcome outcome) {
  constexpr std::array kNames{"starting",  "on_air", "off_air", "venue",     "network",
                              "last_mile", "host",   "output",  "unreported"};
  return kNames.at(static_cast<size_t>(outcome));
}

std::string Finding::describe() const {
  if (event != nullptr) return describe_event(*event);
  constexpr std::array kDescriptions{"",
                                     "",
                                     "",
                                     "the venue sent no packets",
                                     "the packets did not reach the subscriber's edges",
                                     "the subscriber had no working link to any edge",
                                     "the subscriber's process did not run on time",
                                     "the subscriber's output did not take the packets",
                                     "the subscriber does not report: its access link or its host has failed"};
  return kDescriptions.at(static_cast<size_t>(outcome));
}

Attribution::Attribution(const NetworkConfig& config, std::span<const Record> events, WallTime now)
    : events_(events), configured_delay_(config.delay), now_(now) {
  for (const NodeConfig& node : config.nodes) regions_.insert(node.region);
  for (const std::string& region : regions_) {
    if (events_.is_region_down(region, regions_, kOngoing - 1ns))
      down_regions_[region] = events_.find_events(EventKind::kRegionUnreachable, region).back().start;
  }
}

bool Attribution::is_unreported(const Record& record) const {
  const auto down = down_regions_.find(record.region);
  return record.status == RecordStatus::kSilent ||
         (down != down_regions_.end() && record.get_end() < down->second + kDetectionTime);
}

WallTime Attribution::find_lapse_time(const Record& record) const {
  if (record.status != RecordStatus::kSilent && record.status != RecordStatus::kAbandoned) return kOngoing;
  for (const Event& event : events_.find_events(EventKind::kOffAir, record.subject)) {
    const WallTime last_slot = event.start + get_delay(event.start);
    if (last_slot > record.get_end()) return last_slot;
  }
  return kOngoing;
}

std::vector<Attribution::Window> Attribution::find_windows(const Record& record, Outcome reported, WallTime start,
                                                           WallTime end) const {
  std::vector<Window> windows;
  if (!is_gap(reported)) return windows;
  add_off_air_windows(record, reported, start, end, windows);
  if (reported == Outcome::kVenue || reported == Outcome::kNetwork) {
    add_venue_windows(record, start, windows);
  } else if (reported == Outcome::kLastMile || reported == Outcome::kUnreported) {
    add_edge_windows(record, reported, start, windows);
  }
  return windows;
}

// No packet is owed between the last slot of one publisher and the first slot of the next.
void Attribution::add_off_air_windows(const Record& record, Outcome reported, WallTime start, WallTime end,
                                      std::vector<Window>& windows) const {
  const bool has_missed_nothing = reported != Outcome::kUnreported && record.gap_packets == 0;
  const bool is_upstream = reported == Outcome::kVenue || reported == Outcome::kNetwork;
  for (const Event& event : events_.find_events(EventKind::kOffAir, record.subject)) {
    Window window{event.start + get_delay(event.start), event.end + get_delay(event.end), {Outcome::kOffAir, &event}};
    // The subscriber loses the signal before the last slot, unless it had lost it for another reason.
    const WallTime early_start = event.start - kDetectionTime;
    if (has_missed_nothing && is_upstream && (!event.is_declared || start >= early_start)) window.start = early_start;
    // It then waits for a keyframe, unless it goes on waiting for another reason.
    if (has_missed_nothing && end <= window.end + kRecoveryTime) window.end += kRecoveryTime;
    if (window.end > start) windows.push_back(window);
  }
}

// A venue's failure explains no gap that began after the slots of its end, and a silent encoder has no missed packets.
void Attribution::add_venue_windows(const Record& record, WallTime start, std::vector<Window>& windows) const {
  for (const EventKind kind : {EventKind::kEncoderSilent, EventKind::kPublisherLost, EventKind::kVenueUnreachable}) {
    if (kind == EventKind::kEncoderSilent && record.gap_packets > 0) continue;
    for (const Event& event : events_.find_events(kind, record.subject)) {
      const WallTime last_slot = event.end + get_delay(event.end);
      if (start < last_slot)
        windows.push_back({event.start - kDetectionTime, last_slot + kRecoveryTime, {Outcome::kVenue, &event}});
    }
  }
}

// A failure of the subscriber's edge or region explains a gap only if it was in progress when the gap began.
void Attribution::add_edge_windows(const Record& record, Outcome reported, WallTime start,
                                   std::vector<Window>& windows) const {
  const WallTime fault_time = reported == Outcome::kLastMile ? start - get_delay(start) : start;
  const auto add_window = [&](const Event& event) {
    windows.push_back(
        {event.start - kDetectionTime, event.end + get_delay(event.end) + kRecoveryTime, {Outcome::kNetwork, &event}});
  };
  for (const Event& event : events_.find_events(EventKind::kNodeUnreachable, record.node)) {
    if (event.start <= fault_time + kDetectionTime && event.end > fault_time) add_window(event);
  }
  for (const Event& event : events_.find_events(EventKind::kEdgeImpaired, record.node)) {
    if (reported == Outcome::kLastMile && event.end > fault_time) add_window(event);
  }
  // The end of an open record is only that of a checkpoint.
  const bool is_checkpoint = reported == Outcome::kUnreported && record.status == RecordStatus::kOpen;
  for (const Event& event : events_.find_events(EventKind::kRegionUnreachable, record.region)) {
    const WallTime confirmation_time = std::min(std::max(event.start, fault_time) + kDetectionTime, event.end - 1ns);
    if ((is_checkpoint || event.start <= fault_time + kDetectionTime) && event.end > fault_time &&
        events_.is_region_down(record.region, regions_, confirmation_time)) {
      add_window(event);
    }
  }
}

Finding Attribution::find_current(const Record& record) const {
  const bool has_report = !is_unreported(record);
  const Outcome reported = has_report ? get_reported_outcome(record.state) : Outcome::kUnreported;
  for (const Window& window : find_windows(record, reported, has_report ? record.start : record.get_end(), now_)) {
    if (window.start <= now_ && now_ < window.end) return window.finding;
  }
  return {reported};
}

void Attribution::add_intervals(const Record& record, Outcome reported, WallTime start, WallTime end,
                                std::vector<Interval>& timeline) const {
  const std::vector<Window> windows = find_windows(record, reported, start, end);
  const auto first_index = std::ssize(timeline);
  do {
    Interval interval{start, end, {reported}, &record};
    for (const Window& window : windows) {
      if (window.start > start) {
        interval.end = std::min(interval.end, window.start);
      } else if (start < window.end) {
        interval.end = std::min(interval.end, window.end);
        interval.finding = window.finding;
        break;
      }
    }
    timeline.push_back(interval);
    start = interval.end;
  } while (start < end);
  if (reported == Outcome::kUnreported) return;

  // Missed packets are a gap whenever they were reported. Around a break, they belong to the longest one.
  auto counted = timeline.begin() + first_index;
  const auto is_off_air = [](const Interval& interval) { return interval.finding.outcome == Outcome::kOffAir; };
  if (record.gap_packets > 0 && std::any_of(counted, timeline.end(), is_off_air)) {
    counted = std::ranges::max_element(counted, timeline.end(), {}, [&](const Interval& interval) {
      return is_off_air(interval) ? -1ns : interval.end - interval.start;
    });
    if (is_off_air(*counted)) counted = timeline.insert(counted, {counted->start, counted->start, {reported}, &record});
  }
  counted->has_counts = true;
}

std::vector<Interval> Attribution::build_timeline(std::span<const Record> series) const {
  std::vector<Interval> timeline;
  for (size_t index = 0; index < series.size(); ++index) {
    const Record& record = series[index];
    const Outcome reported = get_reported_outcome(record.state);
    add_intervals(record, reported, record.start, record.get_end(), timeline);
    WallTime unreported_end = record.get_end();
    const bool is_last = index + 1 == series.size();
    if (!is_last) {
      const Record& next = series[index + 1];
      if (record.status != RecordStatus::kClosed || next.index != record.index + 1) unreported_end = next.start;
    } else if (record.status == RecordStatus::kAbandoned) {
      unreported_end += record.silence;
    } else if (record.status < RecordStatus::kAbandoned && is_unreported(record)) {
      unreported_end = std::min(now_, record.get_end() + kMaxSilence);
    }
    if (is_last) unreported_end = std::min(unreported_end, find_lapse_time(record));
    if (unreported_end > record.get_end())
      add_intervals(record, Outcome::kUnreported, record.get_end(), unreported_end, timeline);
    timeline.back().is_ongoing = is_last && record.status < RecordStatus::kAbandoned && !has_lapsed(record);
  }
  return timeline;
}

}  // namespace feedrelay
