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
    : events_(events), delay_(config.delay), now_(now) {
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

std::vector<Attribution::Window> Attribution::find_windows(const Record& record, Outcome reported,
                                                           WallTime start) const {
  std::vector<Window> windows;
  if (!is_gap(reported)) return windows;
  const auto add_windows = [&](EventKind kind, Outcome outcome, Duration start_offset) {
    for (const Event& event : events_.find_events(kind, record.subject)) {
      const WallTime end = event.end + delay_ + kRecoveryTime;
      if (end > start) windows.push_back({event.start + start_offset, end, {outcome, &event}});
    }
  };
  const bool is_upstream = reported == Outcome::kVenue || reported == Outcome::kNetwork;
  // Packets that were published before the feed went off air are still owed.
  const bool has_missed_nothing = is_upstream && record.gap_packets == 0;
  if (reported == Outcome::kUnreported) {
    // Only while the feed stays off air: its subscriber lacks packets from the first slot on.
    for (const Event& event : events_.find_events(EventKind::kOffAir, record.subject))
      windows.push_back({event.start + delay_, event.end + delay_, {Outcome::kOffAir, &event}});
  } else if (record.gap_packets == 0 || record.status != RecordStatus::kClosed) {
    add_windows(EventKind::kOffAir, Outcome::kOffAir, has_missed_nothing ? -kDetectionTime : delay_ + kDetectionTime);
  }
  if (is_upstream) {
    for (const EventKind kind : {EventKind::kEncoderSilent, EventKind::kPublisherLost, EventKind::kVenueUnreachable})
      add_windows(kind, Outcome::kVenue, -kDetectionTime);
  } else if (reported == Outcome::kLastMile || reported == Outcome::kUnreported) {
    add_edge_windows(record, reported, start, windows);
  }
  return windows;
}

// A failure of the subscriber's edge or region explains a gap only if it was in progress when the gap began.
void Attribution::add_edge_windows(const Record& record, Outcome reported, WallTime start,
                                   std::vector<Window>& windows) const {
  const WallTime fault_time = reported == Outcome::kLastMile ? start - delay_ : start;
  const auto add_window = [&](const Event& event) {
    windows.push_back({event.start - kDetectionTime, event.end + delay_ + kRecoveryTime, {Outcome::kNetwork, &event}});
  };
  for (const Event& event : events_.find_events(EventKind::kNodeUnreachable, record.node)) {
    if (event.start <= fault_time + kDetectionTime && event.end > fault_time) add_window(event);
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
  for (const Window& window : find_windows(record, reported, has_report ? record.start : record.get_end())) {
    if (window.start <= now_ && now_ < window.end) return window.finding;
  }
  return {reported};
}

void Attribution::add_intervals(const Record& record, Outcome reported, WallTime start, WallTime end,
                                std::vector<Interval>& timeline) const {
  const std::vector<Window> windows = find_windows(record, reported, start);
  bool has_counts = reported != Outcome::kUnreported;
  do {
    Interval interval{start, end, {reported}, &record, std::exchange(has_counts, false)};
    for (const Window& window : windows) {
      if (window.start > start) {
        interval.end = std::min(interval.end, window.start);
      } else if (start < window.end) {
        interval.end = std::min(interval.end, window.end);
        interval.finding = window.finding;
        break;
      }
    }
    // Missed packets are a gap whenever they were reported.
    if (interval.has_counts && record.gap_packets > 0 && !is_gap(interval.finding.outcome))
      timeline.push_back({start, start, {reported}, &record, std::exchange(interval.has_counts, false)});
    timeline.push_back(interval);
    start = interval.end;
  } while (start < end);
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
    if (unreported_end > record.get_end())
      add_intervals(record, Outcome::kUnreported, record.get_end(), unreported_end, timeline);
    timeline.back().is_ongoing = is_last && record.status < RecordStatus::kAbandoned;
  }
  return timeline;
}

}  // namespace feedrelay
