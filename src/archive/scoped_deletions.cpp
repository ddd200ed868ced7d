#include "archive/scoped_deletions.h"

#include <algorithm>

#include "feed/reference_clock.h"

namespace feedrelay {
namespace {

template <class Value>
Value find_lower_median(std::vector<Value> values) {
  std::ranges::sort(values);
  return values[(values.size() - 1) / 2];
}

const ClockLead* find_lead(const std::vector<ClockLead>& leads, uint64_t node_id) {
  const auto lead = std::ranges::find(leads, node_id, &ClockLead::node_id);
  return lead != leads.end() ? &*lead : nullptr;
}

WallTime find_corrected_median_time(DeletionScope scope, const ClockCorrections& corrections) {
  for (ClockReading& reading : scope.clock_readings) reading.time = corrections.correct_reading(reading);
  return scope.find_median_time();
}

// The time of the deletion by the epoch's clock. An erasure is final, so whichever leads are known yet, one archive
// whose clock is wrong or has been set since can only make the result early. `marks` has an archive's lead.
WallTime convert_deletion_time(const DeletionScope& scope, const EpochMarks& marks,
                               const ClockCorrections& corrections) {
  const std::vector<ClockLead>& archive_leads = marks.get_archive_leads();
  std::vector<WallTime> times;
  for (const ClockReading& reading : scope.clock_readings) {
    const ClockLead* const archive_lead = find_lead(archive_leads, reading.node_id);
    // The publisher's own measurement allows for the transit time.
    const ClockLead* lead = find_lead(marks.clock_leads, reading.node_id);
    if (lead == nullptr) lead = archive_lead;
    if (lead == nullptr) continue;
    times.push_back(reading.time + lead->minimum);
    // After a step back, the greatest lead is the one over the corrected clock.
    if (const WallTime time = corrections.correct_reading(reading); time < reading.time)
      times.back() = std::min(times.back(), time + (archive_lead != nullptr ? archive_lead->maximum : lead->minimum));
  }
  if (times.size() < 2) {
    std::vector<Duration> leads;
    leads.reserve(archive_leads.size());
    for (const ClockLead& lead : archive_leads) leads.push_back(std::min(lead.minimum, Duration{}));
    times.push_back(find_corrected_median_time(scope, corrections) + find_lower_median(std::move(leads)));
  }
  return find_lower_median(std::move(times));
}

}  // namespace

void ScopedDeletions::add_order(const DeletionOrder& order) {
  if (!order.scope || order.scope->clock_readings.empty()) return;
  const auto digests =
      order.payload_digests.empty() ? nullptr : std::make_shared<const std::vector<uint64_t>>(order.payload_digests);
  orders_[order.feed].push_back({{{order.scope->sequences, order.from, order.to}, digests}, *order.scope});
  for (const EpochRange& range : order.ranges) orders_[order.feed].back().known_epochs.insert(range.epoch);
}

std::vector<DeletionRule> ScopedDeletions::find_rules(const StreamKey& stream, const StreamKnowledge& knowledge,
                                                      const ClockCorrections& corrections) const {
  const auto orders = orders_.find(stream.feed);
  // Only an offer tells how far the timestamps can be trusted.
  if (orders == orders_.end() || !knowledge.marks) return {};
  const EpochMarks& marks = *knowledge.marks;
  if (marks.offered_leads.empty() && !marks.is_clock_lost) return {};
  const bool is_clock_known = !marks.get_archive_leads().empty();
  const WallTime last_time = knowledge.get_last_published_time();
  const WallTime first_time = std::min(knowledge.first_timestamp, marks.first_timestamp.value_or(last_time));
  std::vector<DeletionRule> rules;
  for (const ScopedOrder& order : orders->second) {
    const DeletionScope& scope = order.scope;
    const WallTime selected_end = order.to.value_or(WallTime::max());
    if (selected_end <= first_time || order.from > last_time || scope.epoch.value_or(stream.epoch) != stream.epoch)
      continue;
    // Such an epoch may be later than the order, with a clock that was behind, unless the archives knew it then.
    if (!is_clock_known && !(order.from && order.to) && !order.known_epochs.contains(stream.epoch)) continue;
    WallTime end = selected_end;
    if (is_clock_known) {
      end = std::min(end, convert_deletion_time(scope, marks, corrections));
    } else if (const WallTime time = find_corrected_median_time(scope, corrections); time < end) {
      // The nodes accept a clock that is behind by kTolerance.
      end = order.from && order.to ? time : time - ReferenceClock::kTolerance;
    }
    if (end > first_time && (scope.epoch || !marks.may_be_later_than(order.from, end)))
      rules.push_back({{order.range, order.from, end}, order.payload_digests});
  }
  return rules;
}

void ScopedDeletions::check_stream(const StreamKey& stream, const StreamKnowledge& knowledge,
                                   const ClockCorrections& corrections) {
  const RangeSet& held = log_.get_index().get_stream(stream).get_held();
  const std::vector<DeletionRule> rules =
      held.is_empty() ? std::vector<DeletionRule>{} : find_rules(stream, knowledge, corrections);
  if (rules.empty()) {
    states_.erase(stream);
    return;
  }
  const CheckState previous = std::exchange(states_[stream], {rules, held});
  const RangeSet unchecked = previous.rules == rules ? held.get_difference(previous.checked) : held;
  for (const DeletionRule& rule : rules) apply_rule(stream, rule, unchecked.get_intersection({rule.range}));
}

void ScopedDeletions::apply_rule(const StreamKey& stream, const DeletionRule& rule, const RangeSet& unchecked) {
  const StreamIndex& index = log_.get_index().get_stream(stream);
  const WallTime from = rule.from.value_or(WallTime::min());
  RangeSet matches;
  for (const IndexEntry* entry = index.find_entry_at_time(from); entry != nullptr && entry->first_timestamp < *rule.to;
       entry = index.find_entry(entry->range.end)) {
    const RangeSet packets = unchecked.get_intersection({entry->range});
    if (rule.payload_digests == nullptr && entry->first_timestamp >= from && entry->last_timestamp < *rule.to) {
      matches.add(packets);
    } else if (!packets.is_empty()) {
      read_boundary(stream, rule, entry->range);
    }
  }
  for (const SequenceRange& range : matches.get_ranges()) on_match_(stream, {range, rule.from, rule.to});
}

// A block that cannot be read leaves the held packets, and is checked again if it returns.
void ScopedDeletions::read_boundary(const StreamKey& stream, const DeletionRule& rule, SequenceRange range) {
  log_.read(stream, range, [this, stream, rule](Instant /*now*/, const std::vector<PacketRun>& runs) {
    RangeSet matches;
    for (const PacketRun& run : runs) {
      for (const PacketRecord record : run) {
        if (rule.covers_packet(record)) matches.add(SequenceRange{record.sequence, record.sequence + 1});
      }
    }
    for (const SequenceRange& match : matches.get_ranges()) on_match_(stream, {match, rule.from, rule.to});
  });
}

}  // namespace feedrelay
