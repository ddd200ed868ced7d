#include "operations/records/attribution.h"

#include <algorithm>

#include "operations/records/record_messages.h"

namespace feedrelay {
namespace {

// The loss of an edge or venue is recorded, and copied to the other gateways, within this time of it.
constexpr Duration kEventLatency = kShortNodeTimeout + 500ms;
// The same for the end of a gap, which its subscriber reports a second later.
constexpr Duration kSpanLatency = 4s;
// A shorter break is a restart of the publisher.
constexpr Duration kMaxRestartTime = 4s;

// The edge reports for an SRT receiver, so a lack of reports is no evidence against its holder.
Finding find_disconnection_cause(const Record& record, const Finding& finding) {
  const Record* span = record.state == DeliveryState::kDisconnected ? &record : nullptr;
  if (span != nullptr && record.reason == kClosedByListenerReason) return {Outcome::kOutput, nullptr, span, true};
  return {finding.event != nullptr ? finding.outcome : Outcome::kUnknown, finding.event, span, true};
}

}  // namespace

bool Attribution::is_unreported(const Record& record) const {
  const Event* outage = history_.find_ongoing_outage(record.region);
  return record.status == RecordStatus::kSilent ||
         (outage != nullptr && record.get_end() < outage->start + kDetectionTime);
}

// The last slot of the match in which the subscriber fell silent.
WallTime Attribution::find_lapse_time(const Record& record) const {
  if (record.status != RecordStatus::kSilent && record.status != RecordStatus::kAbandoned) return kOngoing;
  for (const Event& event : get_events().find_events(EventKind::kOffAir, record.subject)) {
    const WallTime last_slot = event.start + get_delay(event.start);
    if (last_slot > record.get_end() && event.end - event.start > kMaxRestartTime) return last_slot;
  }
  return kOngoing;
}

void Attribution::add_intervals(const Record& record, Outcome reported, WallTime start, WallTime end,
                                bool has_missed_packets, std::vector<Interval>& timeline) const {
  if (record.is_legacy) {
    legacy_causes_.add_intervals(record, reported, start, end, has_missed_packets, timeline);
  } else {
    const size_t first_index = timeline.size();
    causes_.add_intervals(record, reported, start, end, timeline);
    if (record.receiver_id == 0 || reported != Outcome::kUnreported) return;
    for (Interval& interval : std::span(timeline).subspan(first_index)) {
      if (interval.finding.outcome > Outcome::kVenue)
        interval.finding = find_disconnection_cause(record, interval.finding);
    }
  }
}

// A dead subscriber and a cut-off one both send nothing. Their holder lacks the feed in either case, until it has
// another subscription or the match ends. Afterwards it is unknown whether anything is owed. That is also so of an SRT
// receiver that has not reconnected in the usual time, until it does.
void Attribution::add_last_silence(const Record& record, WallTime end, std::vector<Interval>& timeline) const {
  const WallTime lapse_time = find_lapse_time(record);
  const bool has_returned = record.status == RecordStatus::kAbandoned && record.silence < kMaxSilence;
  const Duration max_gap = record.receiver_id == 0 || has_returned ? kMaxSilence : kReconnectionTime;
  const WallTime gap_end =
      std::min({end, lapse_time, record.get_end() + std::min(max_gap, record.uncovered_silence.value_or(max_gap))});
  if (gap_end > record.get_end())
    add_intervals(record, Outcome::kUnreported, record.get_end(), gap_end, false, timeline);
  if (record.is_legacy || end <= gap_end) return;
  std::vector<Interval> intervals;
  causes_.add_intervals(record, Outcome::kUnreported, gap_end, end, intervals);
  for (Interval& interval : intervals) {
    if (!is_gap(interval.finding.outcome)) continue;
    interval.finding = {.outcome = Outcome::kIndeterminate, .is_disconnection = record.receiver_id != 0};
    timeline.push_back(interval);
  }
}

std::optional<Finding> Attribution::find_current(const Record& record) const {
  const WallTime now = history_.get_time();
  std::vector<Interval> timeline;
  if (is_unreported(record)) {
    add_last_silence(record, now, timeline);
    if (now <= record.get_end()) return Finding{record.receiver_id == 0 ? Outcome::kUnreported : Outcome::kOnAir};
    return !timeline.empty() && timeline.back().end == now ? std::optional(timeline.back().finding) : std::nullopt;
  }
  const Outcome reported = get_reported_outcome(record.state);
  if (!is_gap(reported)) return Finding{reported};
  if (record.state == DeliveryState::kKeyframeWait && record.duration <= 2 * kRecoveryTime)
    return Finding{Outcome::kStarting};
  add_intervals(record, reported, record.start, std::max(record.get_end(), now - kSpanLatency), record.gap_packets > 0,
                timeline);
  const Finding& finding = timeline.back().finding;
  // A fault precedes its gap by the delay, which may be shorter than the timeouts of the nodes.
  const bool is_link_fault = reported == Outcome::kNetwork || reported == Outcome::kLastMile;
  const bool awaits_events = is_link_fault && is_gap(finding.outcome) && finding.event == nullptr &&
                             record.reason.empty() && now < record.start - get_delay(record.start) + kEventLatency;
  return awaits_events ? Finding{Outcome::kUnknown} : finding;
}

std::vector<Interval> Attribution::build_timeline(std::span<const Record> series) const {
  const WallTime now = history_.get_time();
  const std::vector<bool> has_missed_packets = mark_missed_packets(series);
  std::vector<Interval> timeline;
  for (size_t index = 0; index < series.size(); ++index) {
    const Record& record = series[index];
    add_intervals(record, get_reported_outcome(record.state), record.start, record.get_end(), has_missed_packets[index],
                  timeline);
    if (index + 1 == series.size()) break;
    const Record& next = series[index + 1];
    if ((record.status != RecordStatus::kClosed || next.index != record.index + 1) && next.start > record.get_end())
      add_intervals(record, Outcome::kUnreported, record.get_end(), next.start, false, timeline);
  }
  const Record& last = series.back();
  WallTime silence_end = last.get_end();
  if (last.status == RecordStatus::kAbandoned) {
    silence_end += last.silence;
  } else if (last.status < RecordStatus::kAbandoned && is_unreported(last)) {
    silence_end = std::min(now, last.get_end() + kMaxSilence);
  } else if (last.status == RecordStatus::kOpen) {
    silence_end = std::min({now, history_.find_removal_time(last), last.get_end() + kMaxSilence});
  }
  add_last_silence(last, silence_end, timeline);
  const bool is_removed = last.status == RecordStatus::kOpen && !is_unreported(last) && silence_end > last.get_end();
  timeline.back().is_ongoing = last.status < RecordStatus::kAbandoned && !is_removed &&
                               (find_lapse_time(last) > now || timeline.back().end == now);
  return timeline;
}

}  // namespace feedrelay
