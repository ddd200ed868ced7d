#include "archive/scoped_deletions.h"

#include <algorithm>

namespace feedrelay {
namespace {

template <class Value>
Value find_lower_median(std::vector<Value> values) {
  std::ranges::sort(values);
  return values[(values.size() - 1) / 2];
}

// The publisher's own measurement allows for the transit time.
std::optional<Duration> find_min_lead(const EpochMarks& marks, uint64_t node_id) {
  for (const std::vector<ClockLead>* leads : {&marks.clock_leads, &marks.offered_leads}) {
    const auto lead = std::ranges::find(*leads, node_id, &ClockLead::node_id);
    if (lead != leads->end()) return lead->minimum;
  }
  return {};
}

// The time of the deletion by the epoch's clock. An erasure is final, so whichever leads are known yet, one archive
// whose clock is wrong or has been set since can only make the result early. `marks` has an offered lead.
WallTime convert_deletion_time(const DeletionScope& scope, const EpochMarks& marks) {
  std::vector<WallTime> times;
  for (const ClockReading& reading : scope.clock_readings) {
    if (const std::optional<Duration> lead = find_min_lead(marks, reading.node_id))
      times.push_back(reading.time + *lead);
  }
  if (times.size() < 2) {
    std::vector<Duration> leads;
    leads.reserve(marks.offered_leads.size());
    for (const ClockLead& lead : marks.offered_leads) leads.push_back(std::min(lead.minimum, Duration{}));
    times.push_back(scope.find_median_time() + find_lower_median(std::move(leads)));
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

std::vector<DeletionRule> ScopedDeletions::find_rules(const StreamKey& stream, const StreamKnowledge& knowledge) const {
  const auto orders = orders_.find(stream.feed);
  // Only an offer tells how far the timestamps can be trusted.
  if (orders == orders_.end() || !knowledge.marks) return {};
  const EpochMarks& marks = *knowledge.marks;
  const bool is_clock_known = !marks.offered_leads.empty();
  if (!is_clock_known && !marks.is_clock_lost) return {};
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
    const WallTime end =
        std::min(selected_end, is_clock_known ? convert_deletion_time(scope, marks) : scope.find_median_time());
    if (end > first_time && (scope.epoch || !marks.may_be_later_than(order.from, end)))
      rules.push_back({{order.range, order.from, end}, order.payload_digests});
  }
  return rules;
}

void ScopedDeletions::check_stream(const StreamKey& stream, const StreamKnowledge& knowledge) {
  const RangeSet& held = log_.get_index().get_stream(stream).get_held();
  const std::vector<DeletionRule> rules = held.is_empty() ? std::vector<DeletionRule>{} : find_rules(stream, knowledge);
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
