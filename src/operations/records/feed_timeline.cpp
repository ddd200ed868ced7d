#include "operations/records/feed_timeline.h"

#include <algorithm>

#include "roles/protocol/publisher_activity.h"

namespace feedrelay {
namespace {

using Kind = Phase::Kind;

// Exceeds any change of the delay, and any error of a gateway's clock that leaves the network working.
constexpr Duration kMaxAnchorError = 1min;

// `phase` lies within `phases`, and replaces what they have at its time.
void overwrite_phases(const Phase& phase, std::vector<Phase>& phases) {
  const auto first = std::ranges::upper_bound(phases, phase.start, {}, &Phase::end);
  const std::vector<Phase> tail(first, phases.end());
  phases.erase(first, phases.end());
  if (tail.front().start < phase.start) phases.emplace_back(tail.front()).end = phase.start;
  phases.push_back(phase);
  for (const Phase& later : tail) {
    if (later.end > phase.end) phases.emplace_back(later).start = std::max(later.start, phase.end);
  }
}

// A segment that only touches a span has packets in it if they share their timestamp with the last released one.
bool has_packets_after(const Phase& phase, const std::optional<SpanAnchor>& anchor) {
  return anchor && phase.segment != nullptr && phase.segment->epoch == anchor->position.epoch &&
         phase.segment->range.end > anchor->position.end;
}

}  // namespace

FeedTimeline::FeedTimeline(const NetworkHistory& history, const std::string& feed) : history_(history), feed_(feed) {
  const Segment* previous = nullptr;
  WallTime end;
  for (const Segment& segment : history.get_events().find_segments(feed)) {
    segments_[{segment.epoch, segment.first_timestamp}] = &segment;
    // Two publishers can overlap.
    if (segment.end < end) continue;
    if (segment.start > end) add_break(end, segment.start, previous, &segment);
    phases_.push_back({std::max(segment.start, end), segment.end, Kind::kAir, nullptr, &segment});
    previous = &segment;
    end = segment.end;
  }
  add_break(end, kOngoing, previous, nullptr);
  for (const Event& final_break : history.get_events().find_final_breaks(feed))
    extend_break(final_break.start, final_break.end);
}

// The records of one match date its `start` differently, so the time off air continues from the break before it.
void FeedTimeline::extend_break(WallTime start, WallTime end) {
  const auto first = std::ranges::lower_bound(phases_, start - kEncoderTimeout, {}, &Phase::end);
  for (auto phase = first; phase != phases_.end() && phase->start < start; ++phase) {
    if (phase->kind == Kind::kOffAir && phase->end < start) start = phase->end;
  }
  overwrite_phases({start, end, Kind::kOffAir}, phases_);
}

// By start.
std::vector<const Event*> FeedTimeline::list_events(WallTime start, WallTime end) const {
  std::vector<const Event*> found;
  for (const EventKind kind :
       {EventKind::kEncoderSilent, EventKind::kPublisherLost, EventKind::kVenueUnreachable, EventKind::kOffAir}) {
    for (const Event& event : history_.get_events().find_events(kind, feed_, start, end)) found.push_back(&event);
  }
  std::ranges::stable_sort(found, {}, &Event::start);
  // A publisher that ends the feed without a silence has not failed.
  const auto declared = std::ranges::find_if(found, &Event::is_declared);
  if (declared != found.end() && (*declared)->start <= start + kEncoderTimeout) found.erase(found.begin(), declared);
  return found;
}

// What the time between two segments is where no event covers it.
Phase::Kind FeedTimeline::classify_break(const Segment* previous, const Segment* next) const {
  if (previous == nullptr || next == nullptr) return Kind::kUnrecorded;
  if (previous->epoch == next->epoch) {
    if (previous->range.end != next->range.begin) return Kind::kUnrecorded;
    const Duration pause = next->first_timestamp - previous->first_timestamp - (previous->end - previous->start);
    return pause > kEncoderTimeout ? Kind::kNoSource : Kind::kPause;
  }
  const EventIndex& events = history_.get_events();
  if (next->start - previous->end > kEncoderTimeout)
    return events.was_recording(next->region, previous->end, next->start) ? Kind::kNoSource : Kind::kUnrecorded;
  const bool has_ended =
      !events.find_events(EventKind::kFeedEnded, feed_, previous->end - kEncoderTimeout, next->start).empty();
  return has_ended ? Kind::kOffAir : Kind::kPause;
}

void FeedTimeline::add_break(WallTime start, WallTime end, const Segment* previous, const Segment* next) {
  std::vector<Phase> parts{{start, end, classify_break(previous, next)}};
  for (const Event* event : list_events(start, end)) {
    // Its end was recorded a review after the first packet.
    if (previous != nullptr && event->start < previous->start && event->end < previous->start + kEncoderTimeout)
      continue;
    const Kind kind = event->kind == EventKind::kOffAir ? Kind::kOffAir : Kind::kNoSource;
    overwrite_phases({std::max(event->start, start), std::min(event->end, end), kind, event}, parts);
  }
  // Gateways date an event by their reviews, and the segments around it have the times of the packets.
  for (size_t index = 0; index < parts.size(); ++index) {
    Phase& part = parts[index];
    const bool precedes_records = previous == nullptr && index == 0;
    if (part.event == nullptr && parts.size() > 1 && (part.end - part.start <= kEncoderTimeout || precedes_records)) {
      const Phase& neighbour = parts[index > 0 ? index - 1 : 1];
      part.kind = neighbour.kind;
      part.event = neighbour.event;
    }
    phases_.push_back(part);
  }
}

std::optional<WallTime> FeedTimeline::find_venue_time(const std::optional<SpanAnchor>& anchor) const {
  if (!anchor) return std::nullopt;
  const EpochId epoch = anchor->position.epoch;
  auto entry = segments_.upper_bound({epoch, anchor->timestamp});
  if (entry != segments_.begin() && std::prev(entry)->first.first == epoch) --entry;
  if (entry == segments_.end() || entry->first.first != epoch) return std::nullopt;
  return entry->second->start + (anchor->timestamp - entry->second->first_timestamp);
}

FeedTimeline::SpanPhases FeedTimeline::find_phases(WallTime start, WallTime end,
                                                   const std::optional<SpanAnchor>& start_anchor,
                                                   const std::optional<SpanAnchor>& end_anchor) const {
  // A subscriber could otherwise move its gap into any break or silence.
  const auto find_plausible_time = [&](const std::optional<SpanAnchor>& anchor, WallTime slot) {
    const std::optional<WallTime> time = find_venue_time(anchor);
    return time && abs(slot - history_.get_delay(slot) - *time) <= kMaxAnchorError ? time : std::nullopt;
  };
  const std::optional<WallTime> anchored_end = find_plausible_time(end_anchor, end);
  const WallTime first_time = std::max(
      WallTime{}, find_plausible_time(start_anchor, start)
                      .value_or(anchored_end ? *anchored_end - (end - start) : start - history_.get_delay(start)));
  const WallTime last_time = std::max(first_time, anchored_end.value_or(first_time + (end - start)));

  SpanPhases span{.slot_offset = start - first_time};
  for (auto phase = std::ranges::lower_bound(phases_, first_time, {}, &Phase::end);
       phase != phases_.end() && (phase->start < last_time || span.phases.empty()); ++phase) {
    if (phase->end == first_time && (std::next(phase)->may_have_packets() || !has_packets_after(*phase, start_anchor)))
      continue;
    Phase& part = span.phases.emplace_back(*phase);
    part.start = std::max(part.start, first_time);
    part.end = std::max(part.start, std::min(part.end, last_time));
  }
  // The delay may have changed during the span. Its longest phase takes the difference.
  const auto longest =
      std::ranges::max_element(span.phases, {}, [](const Phase& part) { return part.end - part.start; });
  WallTime slot = start;
  for (auto part = span.phases.begin(); part != span.phases.end(); ++part) {
    part->start = slot;
    part->end = slot = std::clamp(part->end + (part < longest ? span.slot_offset : end - last_time), slot, end);
  }
  span.phases.back().end = end;
  return span;
}

}  // namespace feedrelay
