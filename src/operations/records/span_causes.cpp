#include "operations/records/span_causes.h"

#include "operations/records/record_messages.h"
#include "roles/protocol/publisher_activity.h"

namespace feedrelay {
namespace {

using Kind = Phase::Kind;

// The subscriber's account of `phase`, as far as others confirm it. It needs no confirmation to name itself.
Finding confirm_account(const Record& record, Outcome reported, const Phase& phase) {
  if (reported == Outcome::kUnreported) return {reported};
  const bool is_between_epochs = record.state == DeliveryState::kBetweenEpochs;
  // It has missed a whole epoch.
  if (is_between_epochs && phase.kind == Kind::kAir) reported = Outcome::kNetwork;
  bool is_confirmed = true;
  if (reported == Outcome::kVenue) {
    // Publishers record no shorter pause. Gateways learn of a longer one within a heartbeat.
    is_confirmed = phase.end - phase.start <= kEncoderTimeout + kHeartbeatInterval;
  } else if (reported == Outcome::kNetwork || reported == Outcome::kLastMile) {
    is_confirmed = record.is_confirmed;
  }
  return {is_confirmed ? reported : Outcome::kUnknown, nullptr, &record};
}

}  // namespace

void SpanCauses::add_phase(const Record& record, Outcome reported, WallTime start, const Phase& phase,
                           Duration slot_offset, std::vector<Interval>& timeline) const {
  Interval interval{phase.start, phase.end, confirm_account(record, reported, phase), &record};
  interval.may_have_packets = phase.may_have_packets();
  const auto find_events = [&](EventKind kind) {
    return history_.get_events().find_events(kind, record.subject, phase.start - slot_offset,
                                             phase.end - slot_offset + kEdgeHeartbeatInterval);
  };
  // The wait for a keyframe after an outage is a part of that outage.
  if (record.state == DeliveryState::kKeyframeWait && reported != Outcome::kUnreported &&
      record.duration <= 2 * kRecoveryTime && !timeline.empty() && is_gap(timeline.back().finding.outcome)) {
    interval.finding = timeline.back().finding;
  }
  std::vector<Window> windows;
  if (phase.kind == Kind::kOffAir) {
    interval.finding = {Outcome::kOffAir, phase.event};
    for (const Event& event : find_events(EventKind::kStandbyLost))
      windows.push_back({phase.start, event.end + slot_offset, {Outcome::kIndeterminate, &event}});
  } else if (phase.kind == Kind::kNoSource) {
    interval.finding = {Outcome::kVenue, phase.event};
  } else {
    for (const EventKind kind : {EventKind::kPublisherLost, EventKind::kVenueUnreachable, EventKind::kUplinkImpaired}) {
      // An ingest that suspends a feed lacks its packets too.
      if (kind == EventKind::kUplinkImpaired && reported == Outcome::kNetwork && !record.reason.empty()) continue;
      // It began within a report of the last contact. Packets whose slots follow its end could still be repaired, so
      // it explains those only if the subscriber knows no other fault.
      for (const Event& event : find_events(kind)) {
        const WallTime end = event.end + (reported <= Outcome::kNetwork ? slot_offset : 0s);
        const WallTime first_slot = event.start - kEdgeHeartbeatInterval + slot_offset;
        if (first_slot < end && reported != Outcome::kOutput)
          windows.push_back({first_slot, end, {Outcome::kVenue, &event}});
      }
    }
    if (reported == Outcome::kLastMile || reported == Outcome::kUnreported ||
        (reported == Outcome::kNetwork && !record.is_confirmed)) {
      history_.add_edge_windows(record, reported, start, windows);
    }
  }
  append_intervals(interval, windows, timeline);
}

void SpanCauses::add_intervals(const Record& record, Outcome reported, WallTime start, WallTime end,
                               std::vector<Interval>& timeline) const {
  const size_t first_index = timeline.size();
  if (is_gap(reported)) {
    std::optional<SpanAnchor> start_anchor = record.start_anchor;
    if (start_anchor) start_anchor->timestamp += start - record.start;
    const bool is_own_time = start == record.start && end == record.get_end();
    const FeedTimeline& feed = feeds_.try_emplace(record.subject, history_, record.subject).first->second;
    const auto span = feed.find_phases(start, end, start_anchor, is_own_time ? record.end_anchor : std::nullopt);
    const Phase* previous = nullptr;
    for (const Phase& phase : span.phases) {
      const size_t index = timeline.size();
      add_phase(record, reported, start, phase, span.slot_offset, timeline);
      // A growing segment ends at its last checkpoint. Counts are rounded for each interval, so that end is no
      // boundary.
      if (previous != nullptr && previous->kind == Kind::kAir && phase.kind == Kind::kUnrecorded &&
          timeline[index - 1].finding == timeline[index].finding) {
        timeline[index - 1].end = timeline[index].end;
        timeline.erase(timeline.begin() + static_cast<ptrdiff_t>(index));
      }
      previous = &phase;
    }
  } else {
    timeline.push_back(
        {start, end, {reported, nullptr, reported == Outcome::kIndeterminate ? &record : nullptr}, &record});
  }
  if (reported == Outcome::kUnreported) return;
  const auto measure_air_time = [](const Interval& interval, WallTime first_slot) {
    return interval.may_have_packets ? interval.end - first_slot : Duration{};
  };
  assign_packet_counts(record, first_index, confirm_account(record, reported, {}), measure_air_time, timeline);
}

}  // namespace feedrelay
