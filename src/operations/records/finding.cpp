#include "operations/records/finding.h"

#include <fmt/format.h>

#include <algorithm>

namespace feedrelay {
namespace {

std::string describe_unknown_cause(const Record& span) {
  switch (span.state) {
    case DeliveryState::kReceiverLink:
      return fmt::format("the SRT receiver lacks packets from {}: it has failed, or the link has, at an unknown end",
                         span.node);
    case DeliveryState::kLastMile:
      return fmt::format("the link between {} and the subscriber failed, at an unknown end", span.node);
    case DeliveryState::kVenue:
      return "the subscriber reports that it had nothing to release, which the venue's records do not confirm";
    default:
      return "the subscriber lacked packets, and no node has recorded a fault";
  }
}

// Divides the missed packets of `record`, whose intervals end `timeline`, among the gaps in which they were due.
// Returns false if the events do not show that any was published then.
bool distribute_gap_packets(const Record& record, const AirTimeFunction& measure_air_time,
                            std::vector<Interval>& timeline) {
  if (record.gap_packets == 0) return true;
  const WallTime first_slot = get_first_missed_slot(record);
  std::vector<std::pair<Interval*, Duration>> weights;
  Duration total_weight{};
  for (auto interval = timeline.rbegin(); interval != timeline.rend() && interval->end > first_slot; ++interval) {
    if (!is_gap(interval->finding.outcome) || interval->record->state == DeliveryState::kVenue) continue;
    const Duration weight = measure_air_time(*interval, std::max(interval->start, first_slot));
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

}  // namespace

std::string_view get_outcome_name(Outcome outcome) {
  constexpr std::array kNames{"starting",  "on_air", "off_air", "unknown",    "venue",  "network",
                              "last_mile", "host",   "output",  "unreported", "unknown"};
  return kNames.at(static_cast<size_t>(outcome));
}

Outcome get_reported_outcome(DeliveryState state) {
  constexpr std::array kOutcomes{Outcome::kStarting, Outcome::kOnAir,   Outcome::kVenue,         Outcome::kNetwork,
                                 Outcome::kLastMile, Outcome::kHost,    Outcome::kOutput,        Outcome::kVenue,
                                 Outcome::kUnknown,  Outcome::kUnknown, Outcome::kIndeterminate, Outcome::kStarting};
  return kOutcomes.at(static_cast<size_t>(state));
}

std::string Finding::describe() const {
  constexpr std::array kDescriptions{"",
                                     "",
                                     "",
                                     "the subscriber does not report, and may have ended",
                                     "the venue sent no packets",
                                     "the packets did not reach the subscriber's edges",
                                     "the subscriber had no working link to any edge",
                                     "the subscriber's process did not run on time",
                                     "the subscriber's output did not take the packets",
                                     "the subscriber does not report: its access link or its host has failed",
                                     "the gap has just begun, and its cause is not known yet"};
  const std::string_view reason = get_reason();
  std::string text = kDescriptions.at(static_cast<size_t>(outcome));
  if (event != nullptr) {
    text = describe_event(*event);
  } else if (is_disconnection) {
    text = "the SRT receiver is not connected";
  } else if (span != nullptr && span->state == DeliveryState::kUnconfirmed) {
    text = "the SRT receiver's acknowledgements were lost, and it has reported no loss";
  } else if (outcome == Outcome::kUnknown && span != nullptr) {
    text = describe_unknown_cause(*span);
  } else if (outcome == Outcome::kNetwork && !reason.empty()) {
    text = fmt::format("the subscription is suspended at {}", span->node);
  } else if (outcome != Outcome::kOutput && !reason.empty()) {
    text = "the subscription is suspended";
  }
  return reason.empty() ? text : fmt::format("{} ({})", text, reason);
}

void append_intervals(Interval interval, std::span<const Window> windows, std::vector<Interval>& timeline) {
  do {
    Interval& part = timeline.emplace_back(interval);
    for (const Window& window : windows) {
      if (window.start > part.start) {
        part.end = std::min(part.end, window.start);
      } else if (part.start < window.end) {
        part.end = std::min(part.end, window.end);
        part.finding = window.finding;
        break;
      }
    }
    interval.start = part.end;
  } while (interval.start < interval.end);
}

WallTime get_first_missed_slot(const Record& record) {
  return record.start - (record.status == RecordStatus::kAbandoned ? 0s : record.silence);
}

// Missed packets are a gap whenever they were reported. Around a break, they belong to the longest one.
void assign_packet_counts(const Record& record, size_t first_index, const Finding& fallback,
                          const AirTimeFunction& measure_air_time, std::vector<Interval>& timeline) {
  const bool is_distributed = distribute_gap_packets(record, measure_air_time, timeline);
  auto counted = timeline.begin() + static_cast<ptrdiff_t>(first_index);
  const auto is_excluded = [](const Interval& interval) {
    return interval.finding.outcome == Outcome::kOffAir || !interval.may_have_packets;
  };
  if (!is_distributed && std::any_of(counted, timeline.end(), is_excluded)) {
    counted = std::ranges::max_element(counted, timeline.end(), {}, [&](const Interval& interval) {
      return is_excluded(interval) ? -1ns : interval.end - interval.start;
    });
    if (is_excluded(*counted)) counted = timeline.insert(counted, {counted->start, counted->start, fallback, &record});
  }
  counted->has_releases = true;
  if (!is_distributed) counted->gap_packets += record.gap_packets;
}

}  // namespace feedrelay
