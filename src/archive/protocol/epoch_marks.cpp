#include "archive/protocol/epoch_marks.h"

#include <algorithm>

namespace feedrelay {
namespace {

// Unconfirmed timestamps that are younger are probably right, so a deletion with both times trusts them.
constexpr Duration kMaxUnconfirmedAge = 1h;

}  // namespace

bool EpochMarks::may_be_later_than(std::optional<WallTime> from, WallTime to) const {
  return latest_end_time > to &&
         (!from || first_timestamp.value_or(last_timestamp) < *latest_end_time - kMaxUnconfirmedAge);
}

bool EpochMarks::has_lineage_of(const EpochMarks& other) const {
  return (link || !other.link) && role >= other.role && (is_same_stream || !other.is_same_stream) &&
         other.encoder_switch_sequences.get_difference(encoder_switch_sequences).is_empty();
}

void EpochMarks::merge(const EpochMarks& other) {
  is_offered |= other.is_offered;
  has_ended |= other.has_ended;
  if (!first_sequence) first_sequence = other.first_sequence;
  published_end = std::min(std::max(published_end, other.published_end), kEndOfSequences);
  first_unsaved = std::max(first_unsaved, other.first_unsaved);
  if (!first_timestamp) first_timestamp = other.first_timestamp;
  last_timestamp = std::max(last_timestamp, other.last_timestamp);
  published_time = std::max(published_time, other.published_time);
  if (!predecessor) predecessor = other.predecessor;
  latest_end_time = std::max(latest_end_time, other.latest_end_time);
  for (const ClockLead& lead : other.clock_leads) add_clock_lead(lead);
  // The live path can carry a link before the spool has filled in its ID.
  if (!link || (link->spool_id == 0 && other.link)) link = other.link;
  role = link ? EpochRole::kActive : std::min(std::max(role, other.role), EpochRole::kActive);
  is_same_stream |= other.is_same_stream;
  encoder_switch_sequences.add(other.encoder_switch_sequences);
  if (const auto& ranges = encoder_switch_sequences.get_ranges(); ranges.size() > kMaxSwitchRangeCount)
    encoder_switch_sequences.add(SequenceRange{ranges.front().begin, ranges[ranges.size() - kMaxSwitchRangeCount].end});
}

void EpochMarks::add_clock_lead(const ClockLead& lead) {
  const auto entry = std::ranges::lower_bound(clock_leads, lead.node_id, {}, &ClockLead::node_id);
  if (entry != clock_leads.end() && entry->node_id == lead.node_id) {
    *entry = {lead.node_id, std::min(entry->minimum, lead.minimum), std::max(entry->maximum, lead.maximum)};
    return;
  }
  clock_leads.insert(entry, lead);
  if (clock_leads.size() > kMaxClockLeadCount) clock_leads.pop_back();
}

Duration EpochMarks::compare_clock(const EpochMarks& other) const {
  Duration minimum = Duration::max();
  Duration maximum = Duration::min();
  for (const ClockLead& lead : clock_leads) {
    const auto other_lead = std::ranges::find(other.clock_leads, lead.node_id, &ClockLead::node_id);
    if (other_lead == other.clock_leads.end()) continue;
    minimum = std::min(minimum, lead.minimum - other_lead->maximum);
    maximum = std::max(maximum, lead.maximum - other_lead->minimum);
  }
  return minimum <= maximum ? std::clamp(Duration{}, minimum, maximum) : Duration{};
}

}  // namespace feedrelay
