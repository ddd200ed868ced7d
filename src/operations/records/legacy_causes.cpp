#include "operations/records/legacy_causes.h"

#include <algorithm>

namespace feedrelay {
namespace {

// A publisher's and a subscriber's account of one slot differ by their transit times, and by the gateways' clocks.
constexpr Duration kSlotTolerance = 500ms;
// A running encoder pauses for less.
constexpr Duration kMaxPacketInterval = 1s;
// A subscriber closes a gap's span 1 s after the gap, and then reports that.
constexpr Duration kSpanClosingTime = 1500ms;

}  // namespace

std::vector<bool> mark_missed_packets(std::span<const Record> series) {
  std::vector<bool> marks(series.size());
  WallTime first_slot = kOngoing;
  for (size_t index = series.size(); index-- > 0;) {
    const Record& record = series[index];
    marks[index] = record.gap_packets > 0 || (record.state == DeliveryState::kNetwork && first_slot < record.get_end());
    if (record.gap_packets > 0) first_slot = std::min(first_slot, get_first_missed_slot(record));
  }
  return marks;
}

std::vector<Window> LegacyCauses::find_windows(const Record& record, Outcome reported, WallTime start, WallTime end,
                                               bool has_missed_packets) const {
  std::vector<Window> windows;
  if (!is_gap(reported)) return windows;
  add_off_air_windows(record, reported, start, end, windows);
  if (reported <= Outcome::kHost) add_venue_windows(record, reported, start, has_missed_packets, windows);
  if (reported == Outcome::kLastMile || reported == Outcome::kUnreported) {
    history_.add_edge_windows(record, reported, start, windows);
  } else if (record.state == DeliveryState::kBetweenEpochs) {
    add_on_air_windows(record, windows);
  }
  return windows;
}

// No packet is owed between the last slot of one publisher and the first slot of the next. A span that exceeds this
// interval by no more than the error of the times lies within it, unless the subscriber has counted missed packets
// there, or its last release was not the publisher's last packet.
void LegacyCauses::add_off_air_windows(const Record& record, Outcome reported, WallTime start, WallTime end,
                                       std::vector<Window>& windows) const {
  const bool has_report = reported != Outcome::kUnreported;
  const bool has_no_gap_packets = has_report && record.gap_packets == 0;
  const bool has_missed_end = record.position && events_.is_before_declared_end(record.subject, *record.position);
  for (const Event& event : events_.find_events(EventKind::kOffAir, record.subject)) {
    const Duration delay = get_delay(event.start);
    Window window{event.start + delay, event.end + get_delay(event.end), {Outcome::kOffAir, &event}};
    if (window.end + kRecoveryTime <= start) continue;
    const WallTime latest_end = event.end + events_.find_delay_range(event.end, get_delay(event.end)).second;
    if (!event.is_declared) {
      if (has_no_gap_packets && reported <= Outcome::kNetwork) window.start = event.start - kDetectionTime;
    } else if (has_no_gap_packets || (has_report && end > window.end)) {
      // A subscriber closes its span at the end of an epoch of which it has missed packets.
      const Duration min_delay = events_.find_delay_range(event.start, delay).first;
      const WallTime last_slot = find_last_packet_time(event) + min_delay;
      const bool is_within_tolerance = start >= last_slot - kSlotTolerance;
      if (is_within_tolerance && has_missed_end) {
        window.start = std::max(last_slot, start + 1ns);
        if (record.state == DeliveryState::kBetweenEpochs)
          windows.push_back({start, window.start, {Outcome::kNetwork}});
      } else if (is_within_tolerance) {
        window.start = std::min(window.start, start);
      }
    }
    const bool is_end_exact = has_first_packet_time(event);
    const bool is_proven_empty = record.state == DeliveryState::kVenue && record.released_packets == 0;
    const Duration tolerance = !is_end_exact || is_proven_empty        ? kRecoveryTime
                               : record.status < RecordStatus::kClosed ? kSlotTolerance + kSpanClosingTime
                                                                       : kSlotTolerance;
    // After the end of an open record, the report that closes it may be under way.
    if (has_no_gap_packets && record.get_end() <= latest_end + tolerance && end <= latest_end + kRecoveryTime)
      window.end = std::max(window.end, end + 1ns);
    if (window.end > start) windows.push_back(window);
  }
}

// Release 0.2.0 recorded neither the first packet after a break nor the wait for a keyframe.
bool LegacyCauses::has_first_packet_time(const Event& off_air) const {
  const std::span<const Event> runs = events_.find_events(EventKind::kOnAir, off_air.subject);
  const auto run = std::ranges::lower_bound(runs, off_air.end - kSlotTolerance, {}, &Event::end);
  return run != runs.end() && run->start <= off_air.end + kSlotTolerance;
}

// The declaration of the end itself, if the encoder had been silent before it.
WallTime LegacyCauses::find_last_packet_time(const Event& off_air) const {
  const std::span<const Event> runs = events_.find_events(EventKind::kOnAir, off_air.subject);
  const auto run = std::ranges::lower_bound(runs, off_air.start - kMaxPacketInterval, {}, &Event::end);
  return run != runs.end() ? std::min(run->end, off_air.start) : off_air.start;
}

// True if the same publisher resumed after `silence`, which needs no recovery time, and `record` still went on.
bool LegacyCauses::has_outlasted_silence(const Record& record, const Event& silence) const {
  const WallTime resumed_time = silence.end + kSlotTolerance + kSpanClosingTime;
  const Duration max_delay = events_.find_delay_range(silence.end, get_delay(silence.end)).second;
  if (record.get_end() <= resumed_time + max_delay) return false;
  // Release 0.2.0 did not record the start of a publisher.
  const std::span<const Event> runs = events_.find_events(EventKind::kOnAir, record.subject);
  if (runs.empty() || runs.front().start > silence.start) return false;
  const auto has_adjacent_event = [&](EventKind kind) {
    const std::span<const Event> events = events_.find_events(kind, record.subject);
    const auto event = std::ranges::lower_bound(events, silence.start - kDetectionTime, {}, &Event::start);
    return event != events.end() && event->start <= resumed_time;
  };
  return std::ranges::none_of(
      std::array{EventKind::kOnAir, EventKind::kOffAir, EventKind::kPublisherLost, EventKind::kVenueUnreachable},
      has_adjacent_event);
}

// A venue's failure explains no gap that began after the slots of its end, and a silent encoder has no missed packets.
// It overrides another fault only for the packets that cannot have left the venue before their slots.
void LegacyCauses::add_venue_windows(const Record& record, Outcome reported, WallTime start, bool has_missed_packets,
                                     std::vector<Window>& windows) const {
  const auto first_index = std::ssize(windows);
  std::vector<Window> exact_windows;
  std::set<std::string> route_regions;
  for (const EventKind kind : {EventKind::kEncoderSilent, EventKind::kPublisherLost, EventKind::kVenueUnreachable}) {
    const bool is_silence = kind == EventKind::kEncoderSilent;
    for (const Event& event : events_.find_events(kind, record.subject)) {
      const WallTime first_slot = event.start + get_delay(event.start);
      const WallTime last_slot = event.end + get_delay(event.end);
      if (start >= last_slot) continue;
      if (reported <= Outcome::kNetwork && !(is_silence && has_missed_packets)) {
        const Window wide_window{event.start - kDetectionTime, last_slot + kRecoveryTime, {Outcome::kVenue, &event}};
        exact_windows.push_back({first_slot, last_slot, {Outcome::kVenue, &event}});
        const bool is_in_blackout = is_silence && reported == Outcome::kNetwork &&
                                    (start < first_slot - kDetectionTime || has_outlasted_silence(record, event));
        windows.push_back(is_in_blackout ? exact_windows.back() : wide_window);
        if (event.region != record.region) route_regions.insert({event.region, record.region});
      } else if (first_slot < event.end) {
        // No packet of a silence is repaired after its end.
        windows.push_back({first_slot, is_silence ? last_slot : event.end, {Outcome::kVenue, &event}});
        exact_windows.push_back(windows.back());
      }
    }
  }
  if (reported != Outcome::kNetwork) return;
  // While the two regions are cut apart, the venue is charged only with the slots of its own failure.
  const size_t venue_window_count = exact_windows.size();
  for (const std::string& region : route_regions) {
    for (const Event& outage : history_.find_region_outages(region)) {
      const WallTime last_slot = outage.end + get_delay(outage.end);
      if (start < last_slot) exact_windows.push_back({outage.start, last_slot, {Outcome::kNetwork}});
    }
  }
  if (exact_windows.size() > venue_window_count)
    windows.insert(windows.begin() + first_index, exact_windows.begin(), exact_windows.end());
}

// A publisher was on air while the subscriber heard of none.
void LegacyCauses::add_on_air_windows(const Record& record, std::vector<Window>& windows) const {
  if (record.status < RecordStatus::kClosed || record.released_packets > 0) return;
  for (const Event& run : events_.find_events(EventKind::kOnAir, record.subject)) {
    const Window window{run.start + get_delay(run.start), run.end + get_delay(run.end), {Outcome::kNetwork}};
    if (std::min(window.end, record.get_end()) - std::max(window.start, record.start) > kSlotTolerance)
      windows.push_back(window);
  }
}

// Of the slots from `start` to `end`.
Duration LegacyCauses::measure_air_time(const std::string& feed, WallTime start, WallTime end) const {
  const Duration delay = get_delay(start);
  const std::span<const Event> runs = events_.find_events(EventKind::kOnAir, feed);
  Duration total{};
  for (auto run = std::ranges::upper_bound(runs, start - delay, {}, &Event::end);
       run != runs.end() && run->start + delay < end; ++run) {
    total += std::min(end, run->end + delay) - std::max(start, run->start + delay);
  }
  return total;
}

void LegacyCauses::add_intervals(const Record& record, Outcome reported, WallTime start, WallTime end,
                                 bool has_missed_packets, std::vector<Interval>& timeline) const {
  const size_t first_index = timeline.size();
  append_intervals({start, end, {reported}, &record}, find_windows(record, reported, start, end, has_missed_packets),
                   timeline);
  if (reported == Outcome::kUnreported) return;
  const auto measure_interval = [&](const Interval& interval, WallTime first_slot) {
    const Event* event = interval.finding.event;
    const bool is_silence = event != nullptr && event->kind == EventKind::kEncoderSilent;
    return is_silence ? Duration{} : measure_air_time(record.subject, first_slot, interval.end);
  };
  assign_packet_counts(record, first_index, {reported}, measure_interval, timeline);
}

}  // namespace feedrelay
