#include "operations/records/finality.h"

#include <algorithm>

#include "operations/records/network_history.h"

namespace feedrelay {
namespace {

// True if the subscriber may send a later version of `last`, and further spans.
bool may_continue(const Record& last, const Interval& last_interval, WallTime now) {
  if (last.status == RecordStatus::kFinal) return false;
  if (last.status != RecordStatus::kAbandoned) return last_interval.is_ongoing || last.status != RecordStatus::kOpen;
  // A final report leaves no certificate in its record. A disconnection is the final report of an SRT connection.
  return last.certificate && last.state != DeliveryState::kDisconnected && now < last.get_end() + kMaxAccountDelay;
}

// The first record to which a later span can assign missed packets: those of a blackout are counted only at its end.
const Record* find_first_uncounted_record(std::span<const Record> series) {
  size_t index = series.size() - 1;
  // The count of the last record can grow, and each epoch of a blackout has its own. Neither reaches beyond a release.
  const auto is_counted = [&] {
    const Record& record = series[index];
    const bool had_packets = record.released_packets > 0 || record.state == DeliveryState::kOutput;
    return had_packets && record.gap_packets > 0 && index + 1 < series.size();
  };
  while (index > 0 && series[index].state != DeliveryState::kDelivering && !is_counted()) --index;
  return &series[index];
}

// True if a publisher that is out of contact may yet tell what it sent, or that it had ended the feed.
bool awaits_publisher(const EventIndex& events, const Event* event) {
  while (event != nullptr &&
         (event->kind == EventKind::kPublisherLost || event->kind == EventKind::kVenueUnreachable)) {
    if (event->end == kOngoing) return true;
    // The publisher stays out of contact if its ingests fail or return meanwhile.
    const EventKind next_kind =
        event->kind == EventKind::kPublisherLost ? EventKind::kVenueUnreachable : EventKind::kPublisherLost;
    const std::span<const Event> next = events.find_events(next_kind, event->subject, event->end, event->end + 1ns);
    event = next.empty() ? nullptr : &next.front();
  }
  return event != nullptr && event->kind == EventKind::kStandbyLost && event->end == kOngoing;
}

}  // namespace

WallTime find_final_time(const EventIndex& events, std::span<const Record> series, std::span<const Interval> timeline,
                         WallTime now) {
  const bool is_continued = may_continue(series.back(), timeline.back(), now);
  WallTime time = is_continued ? series.back().start : kOngoing;
  const Record* first_uncounted = find_first_uncounted_record(series);
  // The subscriber may still send the spans that are missing after `record`, or the end of that.
  const auto is_incomplete = [&](const Record& record) {
    return &record != &series.back() &&
           (record.status != RecordStatus::kClosed || std::next(&record)->index != record.index + 1);
  };
  for (const Interval& interval : timeline) {
    const bool is_gap_interval = is_gap(interval.finding.outcome);
    const bool awaits_count =
        is_continued && is_gap_interval && interval.may_have_packets && interval.record >= first_uncounted;
    const bool awaits_events = is_gap_interval && now < interval.start + kDetectionTime;
    const bool awaits_account = now < interval.end + kMaxAccountDelay &&
                                (awaits_publisher(events, interval.finding.event) || is_incomplete(*interval.record));
    if (awaits_count || awaits_events || awaits_account) time = std::min(time, interval.start);
    // A publisher that reaches no node may have begun a match.
    const Event* event = interval.finding.event;
    if (interval.finding.outcome == Outcome::kOffAir && event != nullptr && event->end == kOngoing &&
        event->final_time < interval.end && now < interval.end + kMaxAccountDelay) {
      time = std::min(time, std::max(interval.start, event->final_time));
    }
  }
  return time;
}

}  // namespace feedrelay
