#include "records/attribution.h"

#include <algorithm>

#include "records/record_messages.h"

namespace feedrelay {
namespace {

// A gateway learns of a fault, and a subscriber stops reporting, within this time of it.
constexpr Duration kDetectionTime = 3s;
// The loss of an edge or venue is recorded, and copied to the other gateways, within this time of it.
constexpr Duration kEventLatency = kShortNodeTimeout + 500ms;
// After a fault has ended, delivery needs this long beyond the delay: for connections, and for a keyframe.
constexpr Duration kRecoveryTime = 5s;
// A publisher's and a subscriber's account of one slot differ by their transit times, and by the gateways' clocks.
constexpr Duration kSlotTolerance = 500ms;
// A shorter break is a restart of the publisher, which does not end a silent subscription.
constexpr Duration kMaxRestartTime = 4s;
// A running encoder pauses for less.
constexpr Duration kMaxPacketInterval = 1s;
// A subscriber closes a gap's span 1 s after the gap, and then reports that.
constexpr Duration kSpanClosingTime = 1500ms;

Outcome get_reported_outcome(DeliveryState state) {
  constexpr std::array kOutcomes{Outcome::kStarting, Outcome::kOnAir, Outcome::kVenue,  Outcome::kNetwork,
                                 Outcome::kLastMile, Outcome::kHost,  Outcome::kOutput, Outcome::kVenue};
  return kOutcomes.at(static_cast<size_t>(state));
}

// The slot of the first packet that `record` counts as missed.
WallTime get_first_missed_slot(const Record& record) {
  return record.start - (record.status == RecordStatus::kAbandoned ? 0s : record.silence);
}

// For each record, whether missed packets were due in it. The last span of a blackout counts those of all its spans.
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

}  // namespace

std::string_view get_outcome_name(Outcome outcome) {
  constexpr std::array kNames{"starting",  "on_air", "off_air", "venue",      "network",
                              "last_mile", "host",   "output",  "unreported", "unknown"};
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
                                     "the subscriber does not report: its access link or its host has failed",
                                     "the gap has just begun, and its cause is not known yet"};
  return kDescriptions.at(static_cast<size_t>(outcome));
}

Attribution::Attribution(const NetworkConfig& config, std::span<const Record> events, WallTime now)
    : events_(events), configured_delay_(config.delay), now_(now) {
  for (const NodeConfig& node : config.nodes) regions_.insert(node.region);
  region_outages_ = events_.list_region_outages(regions_);
}

std::span<const Event> Attribution::find_region_outages(const std::string& region) const {
  const auto found = region_outages_.find(region);
  return found != region_outages_.end() ? found->second : std::span<const Event>{};
}

const Event* Attribution::find_ongoing_outage(const std::string& region) const {
  const std::span<const Event> outages = find_region_outages(region);
  return !outages.empty() && outages.back().end == kOngoing ? &outages.back() : nullptr;
}

bool Attribution::is_unreported(const Record& record) const {
  const Event* outage = find_ongoing_outage(record.region);
  return record.status == RecordStatus::kSilent ||
         (outage != nullptr && record.get_end() < outage->start + kDetectionTime);
}

// The outage of a region that never returns ends with its removal from the configuration, and leaves its records open.
// Returns that time, or else the end of `record`.
WallTime Attribution::find_removal_time(const Record& record) const {
  for (const Event& outage : find_region_outages(record.region)) {
    if (record.get_end() >= outage.start + kDetectionTime) continue;
    const bool may_be_outdated = regions_.contains(record.region) && now_ < outage.end + 2 * kMaxCheckpointInterval;
    // An open record that ends long before the outage was not cut short by it.
    return may_be_outdated || outage.start - record.get_end() > 2 * kMaxCheckpointInterval ? record.get_end()
                                                                                           : outage.end;
  }
  return record.get_end();
}

WallTime Attribution::find_lapse_time(const Record& record) const {
  if (record.status != RecordStatus::kSilent && record.status != RecordStatus::kAbandoned) return kOngoing;
  for (const Event& event : events_.find_events(EventKind::kOffAir, record.subject)) {
    const WallTime last_slot = event.start + get_delay(event.start);
    if (last_slot > record.get_end() && event.end - event.start > kMaxRestartTime) return last_slot;
  }
  return kOngoing;
}

std::vector<Attribution::Window> Attribution::find_windows(const Record& record, Outcome reported, WallTime start,
                                                           WallTime end, bool has_missed_packets) const {
  std::vector<Window> windows;
  if (!is_gap(reported)) return windows;
  add_off_air_windows(record, reported, start, end, windows);
  if (reported <= Outcome::kHost) add_venue_windows(record, reported, start, has_missed_packets, windows);
  if (reported == Outcome::kLastMile || reported == Outcome::kUnreported) {
    add_edge_windows(record, reported, start, windows);
  } else if (record.state == DeliveryState::kBetweenEpochs) {
    add_on_air_windows(record, windows);
  }
  return windows;
}

// No packet is owed between the last slot of one publisher and the first slot of the next. A span that exceeds this
// interval by no more than the error of the times lies within it, unless the subscriber has counted missed packets
// there, or its last release was not the publisher's last packet.
void Attribution::add_off_air_windows(const Record& record, Outcome reported, WallTime start, WallTime end,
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
bool Attribution::has_first_packet_time(const Event& off_air) const {
  const std::span<const Event> runs = events_.find_events(EventKind::kOnAir, off_air.subject);
  const auto run = std::ranges::lower_bound(runs, off_air.end - kSlotTolerance, {}, &Event::end);
  return run != runs.end() && run->start <= off_air.end + kSlotTolerance;
}

// The declaration of the end itself, if the encoder had been silent before it.
WallTime Attribution::find_last_packet_time(const Event& off_air) const {
  const std::span<const Event> runs = events_.find_events(EventKind::kOnAir, off_air.subject);
  const auto run = std::ranges::lower_bound(runs, off_air.start - kMaxPacketInterval, {}, &Event::end);
  return run != runs.end() ? std::min(run->end, off_air.start) : off_air.start;
}

// True if the same publisher resumed after `silence`, which needs no recovery time, and `record` still went on.
bool Attribution::has_outlasted_silence(const Record& record, const Event& silence) const {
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
void Attribution::add_venue_windows(const Record& record, Outcome reported, WallTime start, bool has_missed_packets,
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
    for (const Event& outage : find_region_outages(region)) {
      const WallTime last_slot = outage.end + get_delay(outage.end);
      if (start < last_slot) exact_windows.push_back({outage.start, last_slot, {Outcome::kNetwork}});
    }
  }
  if (exact_windows.size() > venue_window_count)
    windows.insert(windows.begin() + first_index, exact_windows.begin(), exact_windows.end());
}

// A publisher was on air while the subscriber heard of none.
void Attribution::add_on_air_windows(const Record& record, std::vector<Window>& windows) const {
  if (record.status < RecordStatus::kClosed || record.released_packets > 0) return;
  for (const Event& run : events_.find_events(EventKind::kOnAir, record.subject)) {
    const Window window{run.start + get_delay(run.start), run.end + get_delay(run.end), {Outcome::kNetwork}};
    if (std::min(window.end, record.get_end()) - std::max(window.start, record.start) > kSlotTolerance)
      windows.push_back(window);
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
  for (const Event& event : find_region_outages(record.region)) {
    if ((is_checkpoint || event.start <= fault_time + kDetectionTime) && event.end > fault_time) add_window(event);
  }
}

Finding Attribution::find_current(const Record& record) const {
  const bool has_report = !is_unreported(record);
  const Outcome reported = has_report ? get_reported_outcome(record.state) : Outcome::kUnreported;
  for (const Window& window :
       find_windows(record, reported, has_report ? record.start : record.get_end(), now_, record.gap_packets > 0)) {
    if (window.start <= now_ && now_ < window.end) return window.finding;
  }
  // A fault precedes its gap by the delay, which may be shorter than the timeouts of the nodes.
  const bool is_link_fault = reported == Outcome::kNetwork || reported == Outcome::kLastMile;
  const bool awaits_events = is_link_fault && now_ < record.start - get_delay(record.start) + kEventLatency;
  return {awaits_events ? Outcome::kUnknown : reported};
}

void Attribution::add_intervals(const Record& record, Outcome reported, WallTime start, WallTime end,
                                bool has_missed_packets, std::vector<Interval>& timeline) const {
  const std::vector<Window> windows = find_windows(record, reported, start, end, has_missed_packets);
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
  const bool is_distributed = distribute_gap_packets(record, timeline);
  auto counted = timeline.begin() + first_index;
  const auto is_off_air = [](const Interval& interval) { return interval.finding.outcome == Outcome::kOffAir; };
  if (!is_distributed && std::any_of(counted, timeline.end(), is_off_air)) {
    counted = std::ranges::max_element(counted, timeline.end(), {}, [&](const Interval& interval) {
      return is_off_air(interval) ? -1ns : interval.end - interval.start;
    });
    if (is_off_air(*counted)) counted = timeline.insert(counted, {counted->start, counted->start, {reported}, &record});
  }
  counted->has_releases = true;
  if (!is_distributed) counted->gap_packets += record.gap_packets;
}

// Of the slots from `start` to `end`.
Duration Attribution::measure_air_time(const std::string& feed, WallTime start, WallTime end) const {
  const Duration delay = get_delay(start);
  const std::span<const Event> runs = events_.find_events(EventKind::kOnAir, feed);
  Duration total{};
  for (auto run = std::ranges::upper_bound(runs, start - delay, {}, &Event::end);
       run != runs.end() && run->start + delay < end; ++run) {
    total += std::min(end, run->end + delay) - std::max(start, run->start + delay);
  }
  return total;
}

// Divides the missed packets of `record`, whose intervals end `timeline`, among the gaps in which they were due.
// Returns false if the events do not show that any was published then.
bool Attribution::distribute_gap_packets(const Record& record, std::vector<Interval>& timeline) const {
  if (record.gap_packets == 0) return true;
  const WallTime first_slot = get_first_missed_slot(record);
  std::vector<std::pair<Interval*, Duration>> weights;
  Duration total_weight{};
  for (auto interval = timeline.rbegin(); interval != timeline.rend() && interval->end > first_slot; ++interval) {
    const Event* event = interval->finding.event;
    if (!is_gap(interval->finding.outcome) || interval->record->state == DeliveryState::kVenue ||
        (event != nullptr && event->kind == EventKind::kEncoderSilent)) {
      continue;
    }
    const Duration weight = measure_air_time(record.subject, std::max(interval->start, first_slot), interval->end);
    if (weight <= 0s) continue;
    weights.emplace_back(&*interval, weight);
    total_weight += weight;
    if (interval->start <= first_slot) break;
  }
  uint64_t remaining_count = record.gap_packets;
  for (const auto& [interval, weight] : weights) {
    const double share = to_seconds(weight) / to_seconds(total_weight);
    const auto count = static_cast<uint64_t>(std::min(static_cast<double>(record.gap_packets), 0x1p62) * share);
    interval->gap_packets += std::min(count, remaining_count);
    remaining_count -= std::min(count, remaining_count);
  }
  if (!weights.empty()) weights.back().first->gap_packets += remaining_count;
  return !weights.empty();
}

std::vector<Interval> Attribution::build_timeline(std::span<const Record> series) const {
  const std::vector<bool> has_missed_packets = mark_missed_packets(series);
  std::vector<Interval> timeline;
  for (size_t index = 0; index < series.size(); ++index) {
    const Record& record = series[index];
    const Outcome reported = get_reported_outcome(record.state);
    add_intervals(record, reported, record.start, record.get_end(), has_missed_packets[index], timeline);
    WallTime unreported_end = record.get_end();
    const bool is_last = index + 1 == series.size();
    if (!is_last) {
      const Record& next = series[index + 1];
      if (record.status != RecordStatus::kClosed || next.index != record.index + 1) unreported_end = next.start;
    } else if (record.status == RecordStatus::kAbandoned) {
      unreported_end += record.silence;
    } else if (record.status < RecordStatus::kAbandoned && is_unreported(record)) {
      unreported_end = std::min(now_, record.get_end() + kMaxSilence);
    } else if (record.status == RecordStatus::kOpen) {
      unreported_end = std::min({now_, find_removal_time(record), record.get_end() + kMaxSilence});
    }
    const bool is_removed =
        record.status == RecordStatus::kOpen && !is_unreported(record) && unreported_end > record.get_end();
    if (is_last) unreported_end = std::min(unreported_end, find_lapse_time(record));
    if (unreported_end > record.get_end())
      add_intervals(record, Outcome::kUnreported, record.get_end(), unreported_end, false, timeline);
    timeline.back().is_ongoing =
        is_last && record.status < RecordStatus::kAbandoned && !is_removed && !has_lapsed(record);
  }
  return timeline;
}

}  // namespace feedrelay
