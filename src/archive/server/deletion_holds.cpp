#include "archive/server/deletion_holds.h"

#include <algorithm>

#include "archive/protocol/payload_digest.h"

namespace feedrelay {
namespace {

// Offers differ by their transit times. A smaller gain is not worth a write of the manifest.
constexpr Duration kMinBoundGain = 10ms;

HoldBounds get_hold_bounds(const StreamKnowledge& knowledge, OrderId order_id) {
  const auto found = std::ranges::find(knowledge.hold_bounds, order_id, &HoldBounds::order_id);
  return found != knowledge.hold_bounds.end() ? *found : HoldBounds{order_id};
}

}  // namespace

bool DeletionHolds::Rule::covers_packet(const PacketRecord& packet) const {
  return packet.timestamp >= from && packet.timestamp < to &&
         (payload_digests == nullptr ||
          std::ranges::binary_search(*payload_digests, compute_short_digest(packet.payload)));
}

DeletionHolds::Rule DeletionHolds::Hold::get_side_rule(EpochId side_epoch) const {
  Rule side_rule = rule;
  side_rule.is_for_side_range = true;
  if (!epoch && !is_scope && erased_epochs.size() > erased_epochs.count(side_epoch)) {
    side_rule.from -= kMaxCopyOffset;
    side_rule.to += kMaxCopyOffset;
  }
  return side_rule;
}

void DeletionHolds::add_order(Instant now, const DeletionOrder& order, bool is_new) {
  for (const auto& [order_id, ranges] : order.releases) {
    Releases& releases = releases_[order_id];
    releases.is_whole |= !ranges;
    for (const auto& [epoch, range] : ranges.value_or(std::vector<EpochRange>{})) releases.packets[epoch].add(range);
  }
  const std::optional<DeletionHold> hold = order.find_hold();
  if (!hold) return;
  Rule rule{.order_id = order.get_id(),
            .sequences = {hold->sequences},
            .from = order.from.value_or(WallTime{}),
            .to = order.to.value_or(WallTime{kNever.time_since_epoch()})};
  if (!order.payload_digests.empty())
    rule.payload_digests = std::make_shared<const std::vector<uint64_t>>(order.payload_digests);
  Hold& added = holds_[order.feed].emplace_back(
      Hold{std::move(rule), hold->epoch, hold->command_time, order.scope.has_value(), {}, now, is_new});
  for (const EpochRange& erased : order.ranges) added.erased_epochs.insert(erased.epoch);
  for (const auto& [epoch, range] : hold->exempt_ranges) releases_[order.get_id()].packets[epoch].add(range);
}

const std::vector<DeletionHolds::Hold>& DeletionHolds::get_holds(const std::string& feed) const {
  static const std::vector<Hold> no_holds;
  const auto found = holds_.find(feed);
  return found != holds_.end() ? found->second : no_holds;
}

std::vector<DeletionHolds::Rule> DeletionHolds::find_rules(const StreamKey& stream, const StreamKnowledge& knowledge,
                                                           SequenceRange segment) const {
  std::vector<Rule> rules;
  for (const Hold& hold : get_holds(stream.feed)) {
    HoldBounds bounds = get_hold_bounds(knowledge, hold.rule.order_id);
    const Rule side_rule = hold.get_side_rule(stream.epoch);
    WallTime end = std::min(std::max(hold.command_time, bounds.earlier_end), bounds.later_begin);
    std::vector<Rule> candidates{hold.rule, side_rule};
    const WallTime command_end = end;
    // A standby with a later copy stamps erased payloads after the command. Its recording never airs.
    if (knowledge.marks && knowledge.marks->role == EpochRole::kStandby) end += side_rule.to - hold.rule.to;
    // Without an earlier `to`, the order's times do not tell those payloads from later ones.
    if (end > command_end && hold.rule.to > hold.command_time) {
      for (Rule& rule : candidates) rule.to = std::min(rule.to, command_end);
      Rule& later_rule = candidates.emplace_back(side_rule);
      later_rule.from = std::max(later_rule.from, command_end);
      later_rule.is_after_command = true;
    }
    if (!hold.applies_to(stream.epoch) || end <= knowledge.first_timestamp) continue;
    if (const auto releases = releases_.find(hold.rule.order_id); releases != releases_.end()) {
      if (releases->second.is_whole) continue;
      if (const auto packets = releases->second.packets.find(stream.epoch); packets != releases->second.packets.end())
        bounds.exempt_packets.add(packets->second);
    }
    for (Rule& rule : candidates) {
      rule.sequences = rule.is_for_side_range ? rule.sequences.get_difference({segment})
                                              : rule.sequences.get_intersection({segment});
      rule.sequences.remove(bounds.exempt_packets);
      rule.to = std::min(rule.to, end);
      if (!rule.sequences.is_empty() && rule.to > knowledge.first_timestamp && rule.from <= knowledge.last_timestamp)
        rules.push_back(std::move(rule));
    }
  }
  return rules;
}

void DeletionHolds::check_stream(const StreamKey& stream, const StreamKnowledge& knowledge, SequenceRange segment) {
  std::vector<RuleState> previous;
  if (auto entry = states_.extract(stream)) previous = std::move(entry.mapped());
  if (log_.get_index().get_stream(stream).get_held().is_empty()) return;
  for (Rule& rule : find_rules(stream, knowledge, segment)) {
    const auto unchanged = std::ranges::find(previous, rule, &RuleState::rule);
    apply_rule(stream, states_[stream].emplace_back(unchanged != previous.end() ? *unchanged : RuleState{rule}));
  }
}

void DeletionHolds::apply_rule(const StreamKey& stream, RuleState& state) {
  const Rule& rule = state.rule;
  const StreamIndex& index = log_.get_index().get_stream(stream);
  const RangeSet unchecked = index.get_held().get_intersection(rule.sequences).get_difference(state.checked);
  state.checked.add(unchecked);
  const auto find_unchecked_entry = [&](Sequence begin) {
    const std::optional<SequenceRange> next = unchecked.find_next(begin);
    return next ? index.find_entry(std::max(begin, next->begin)) : nullptr;
  };
  const IndexEntry* const first = index.find_entry_at_time(rule.from);
  for (const IndexEntry* entry = first != nullptr ? find_unchecked_entry(first->range.begin) : nullptr;
       entry != nullptr && entry->first_timestamp < rule.to; entry = find_unchecked_entry(entry->range.end)) {
    const RangeSet packets = unchecked.get_intersection({entry->range});
    if (rule.payload_digests == nullptr && entry->first_timestamp >= rule.from && entry->last_timestamp < rule.to) {
      state.matches.add(packets);
    } else {
      state.reading.add(packets);
      read_block(stream, rule, packets);
    }
  }
}

// A block that cannot be read leaves the log's held packets, and is checked again if it returns.
void DeletionHolds::read_block(const StreamKey& stream, const Rule& rule, const RangeSet& packets) {
  log_.read(stream, packets.get_bounds(), [=, this](Instant /*now*/, const std::vector<PacketRun>& runs) {
    const auto states = states_.find(stream);
    if (states == states_.end()) return;
    const auto state = std::ranges::find(states->second, rule, &RuleState::rule);
    if (state == states->second.end()) return;
    state->reading.remove(packets);
    state->checked.remove(packets);
    for (const PacketRun& run : runs) {
      state->checked.add(packets.get_intersection({run.get_range()}));
      for (const PacketRecord record : run) {
        if (packets.contains(record.sequence) && rule.covers_packet(record))
          state->matches.add(SequenceRange{record.sequence, record.sequence + 1});
      }
    }
  });
}

std::vector<WithheldPackets> DeletionHolds::list_withheld(const StreamKey& stream) const {
  const auto states = states_.find(stream);
  if (states == states_.end()) return {};
  std::vector<WithheldPackets> withheld;
  for (const RuleState& state : states->second) {
    const RangeSet packets = state.matches.get_intersection(log_.get_index().get_stream(stream).get_held());
    if (packets.is_empty()) continue;
    if (withheld.empty() || withheld.back().order_id != state.rule.order_id) withheld.push_back({state.rule.order_id});
    if (state.rule.is_after_command) withheld.push_back({state.rule.order_id});
    withheld.back().packets.add(packets);
    if (state.rule.is_for_side_range) withheld.back().side_packets = packets;
  }
  return withheld;
}

RangeSet DeletionHolds::get_withheld(const StreamKey& stream) const {
  RangeSet packets;
  for (const WithheldPackets& withheld : list_withheld(stream)) packets.add(withheld.packets);
  return packets;
}

RangeSet DeletionHolds::get_undecided(const StreamKey& stream) const {
  RangeSet undecided;
  if (const auto states = states_.find(stream); states != states_.end()) {
    for (const RuleState& state : states->second) undecided.add(state.reading);
  }
  return undecided;
}

std::vector<StreamKey> DeletionHolds::list_streams() const {
  std::vector<StreamKey> streams;
  streams.reserve(states_.size());
  for (const auto& [stream, states] : states_) streams.push_back(stream);
  return streams;
}

// Compares only monotonic clocks, so no host's wall clock affects the result.
std::vector<HoldBounds> DeletionHolds::derive_bounds(const StreamKey& stream, const StreamKnowledge& knowledge,
                                                     const ClockSample& sample) const {
  const auto& [clock_time, earliest_time, latest_time] = sample;
  std::vector<HoldBounds> derived;
  const WallTime first_time = knowledge.marks ? knowledge.marks->first_timestamp.value_or(WallTime{}) : WallTime{};
  for (const Hold& hold : get_holds(stream.feed)) {
    if (!hold.applies_to(stream.epoch)) continue;
    const HoldBounds known = get_hold_bounds(knowledge, hold.rule.order_id);
    const HoldBounds bounds{.order_id = hold.rule.order_id,
                            .earlier_end = hold.is_new ? clock_time - (latest_time - hold.receive_time) : WallTime{},
                            .later_begin = clock_time - (earliest_time - hold.receive_time)};
    const WallTime selected_end = hold.rule.to + kMaxCopyOffset;
    const bool extends = std::min(bounds.earlier_end, selected_end) >
                         std::max({hold.command_time, known.earlier_end, first_time}) + kMinBoundGain;
    const bool shortens =
        bounds.later_begin + kMinBoundGain < std::min({hold.command_time, known.later_begin, selected_end});
    if (extends || shortens) derived.push_back(bounds);
  }
  return derived;
}

std::vector<HoldBounds> DeletionHolds::exempt_stored_packets(const StreamKey& stream) const {
  const StreamIndex& index = log_.get_index().get_stream(stream);
  std::vector<HoldBounds> hold_bounds;
  for (const Hold& hold : get_holds(stream.feed)) {
    const IndexEntry* const first = index.find_entry_at_time(hold.rule.from);
    if (hold.applies_to(stream.epoch) && first != nullptr &&
        first->first_timestamp < std::min(hold.rule.to, hold.command_time))
      hold_bounds.push_back({hold.rule.order_id, index.get_held()});
  }
  return hold_bounds;
}

bool DeletionHolds::overlaps_scope(const StreamKey& stream, const StreamKnowledge& knowledge) const {
  const WallTime last_time = knowledge.get_last_published_time();
  const WallTime first_time =
      std::min(knowledge.first_timestamp,
               knowledge.marks ? knowledge.marks->first_timestamp.value_or(last_time) : knowledge.first_timestamp);
  return std::ranges::any_of(get_holds(stream.feed), [&](const Hold& hold) {
    // That release corrected a scope's end for the difference between the clocks.
    return hold.is_scope && hold.applies_to(stream.epoch) && hold.rule.from <= last_time &&
           first_time < std::min(hold.rule.to, hold.command_time + kMaxCopyOffset);
  });
}

}  // namespace feedrelay
