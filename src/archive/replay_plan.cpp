#include "archive/replay_plan.h"

#include <algorithm>

#include "archive/completeness.h"

namespace feedrelay {
namespace {

// After a longer time without an epoch, a replaced publisher that has not reported is presumed to have stopped.
// Otherwise a host that never returns would make the replays of all later events incomplete.
constexpr Duration kMaxSuccessorDowntime = 1h;

// The selected range of each epoch, with the deleted packets that lie between those of the listed epochs.
std::map<EpochId, SequenceRange> extend_over_deletions(const Listing& listing, const MergedEpochs& epochs,
                                                       const EpochTimeline& timeline) {
  WallTime first_time = WallTime::max();
  WallTime last_time = WallTime::min();
  std::map<EpochId, const RecordedEpoch*> listed;
  for (const RecordedEpoch& epoch : listing.epochs) {
    listed[epoch.epoch] = &epoch;
    first_time = std::min(first_time, epoch.first_timestamp + timeline.get_shift(epoch.epoch));
    last_time = std::max(last_time, epoch.last_timestamp + timeline.get_shift(epoch.epoch));
  }
  std::map<EpochId, SequenceRange> ranges;
  for (const auto& [stream, epoch] : epochs) {
    const RangeSet& deleted = epoch.knowledge.deleted;
    const SequenceRange bounds = deleted.get_bounds();
    if (!listed.contains(stream.epoch)) {
      if (!deleted.is_empty() && epoch.get_undeleted().is_empty() && timeline.get_end_time(stream.epoch) > first_time &&
          timeline.get_start_time(stream.epoch) < last_time) {
        ranges[stream.epoch] = bounds;
      }
      continue;
    }
    const RecordedEpoch& recorded = *listed.at(stream.epoch);
    const SequenceRange undeleted = epoch.get_undeleted().get_bounds();
    const Duration shift = timeline.get_shift(stream.epoch);
    SequenceRange& range = ranges[stream.epoch] = recorded.range;
    if (deleted.is_empty()) continue;
    if (range.begin <= undeleted.begin && recorded.first_timestamp + shift > first_time)
      range.begin = std::min(range.begin, bounds.begin);
    if (range.end >= undeleted.end && recorded.last_timestamp + shift < last_time)
      range.end = std::max(range.end, bounds.end);
  }
  return ranges;
}

RangeSet select_owed_packets(const MergedEpoch& epoch, const EpochTimeline& timeline, EpochId id, SequenceRange range) {
  RangeSet packets = epoch.held.get_intersection({range});
  const RangeSet holes = RangeSet{range}.get_difference(epoch.held);
  for (const SequenceRange& hole : holes.get_ranges()) packets.add(timeline.find_owed_packets(id, hole));
  return packets;
}

// The times after `cut` at which `replaced` may have unsaved packets, plus `shift`.
SequenceRange find_unsaved_times(const MergedEpoch& replaced, const EpochCut& cut, Duration shift) {
  if (!replaced.knowledge.marks || replaced.is_deleted()) return {};
  const EpochMarks& marks = *replaced.knowledge.marks;
  RangeSet unsaved{{0, marks.has_ended ? marks.published_end : kEndOfSequences}};
  unsaved.remove(SequenceRange{0, std::max(cut.end, marks.first_unsaved)});
  unsaved.remove(replaced.knowledge.known);
  if (unsaved.is_empty()) return {};
  auto [first_time, last_time] = replaced.find_time_bounds(unsaved.get_bounds());
  if (unsaved.get_bounds().begin >= marks.published_end)
    first_time = std::max(first_time, marks.published_time - kMaxInputHoldTime);
  return {AirTime::to_position(first_time + shift),
          marks.has_ended ? AirTime::to_position(last_time + shift) + 1 : kEndOfSequences};
}

// On the common axis. An open or deleted end of the selection is the first or last packet of `listing`.
SequenceRange find_selected_times(const Selection& selection, const Listing& listing, const MergedEpochs& epochs,
                                  const EpochTimeline& timeline) {
  const RecordedEpoch& first = listing.epochs.front();
  const RecordedEpoch& last = *std::ranges::max_element(listing.epochs, {}, [&](const RecordedEpoch& recorded) {
    return recorded.last_timestamp + timeline.get_shift(recorded.epoch);
  });
  WallTime begin = selection.from.value_or(first.first_timestamp) + timeline.get_shift(first.epoch);
  WallTime end = selection.to.value_or(last.last_timestamp) + timeline.get_shift(last.epoch);
  const WallTime first_time = first.first_timestamp + timeline.get_shift(first.epoch);
  const WallTime last_time = last.last_timestamp + timeline.get_shift(last.epoch);
  if (epochs.at({first.feed, first.epoch}).knowledge.deleted.contains(first.range.begin - 1))
    begin = std::max(begin, first_time);
  if (epochs.at({last.feed, last.epoch}).knowledge.deleted.contains(last.range.end)) end = std::min(end, last_time);
  return begin < end ? AirTime::make_range(begin, end) : SequenceRange{};
}

// A replaced publisher that is cut off goes on recording, during its successor's epoch and all that follow it.
RangeSet find_replaced_spool_times(const MergedEpochs& epochs, const EpochTimeline& timeline) {
  RangeSet event_times;
  for (const auto& [stream, epoch] : epochs) {
    event_times.add(AirTime::make_range(timeline.get_start_time(stream.epoch),
                                        timeline.get_end_time(stream.epoch) + kMaxSuccessorDowntime));
  }
  RangeSet times;
  for (const auto& [stream, successor] : epochs) {
    const std::optional<EpochCut>& cut = successor.knowledge.air_time.get_cut();
    const auto replaced = cut ? epochs.find({stream.feed, cut->epoch}) : epochs.end();
    if (replaced == epochs.end() || cut->epoch == stream.epoch) continue;
    const auto since_takeover = event_times.find_next(AirTime::to_position(timeline.get_start_time(stream.epoch)));
    times.add(intersect_ranges(find_unsaved_times(replaced->second, *cut, timeline.get_shift(cut->epoch)),
                               since_takeover.value_or(SequenceRange{})));
  }
  return times;
}

MergeInput describe_input(const MergedEpoch& epoch, const EpochTimeline& timeline, EpochId id, SequenceRange range,
                          const std::map<EpochId, size_t>& indexes) {
  const auto find_index = [&](EpochId other) {
    return indexes.contains(other) ? std::optional(indexes.at(other)) : std::nullopt;
  };
  const StreamKnowledge& knowledge = epoch.knowledge;
  MergeInput input{.shift = timeline.get_shift(id),
                   .is_clock_measured = knowledge.marks && !knowledge.marks->clock_leads.empty(),
                   .start_time = timeline.get_start_time(id),
                   .end_time = timeline.get_end_time(id) + 1ns,  // Exclusive.
                   .first_sequence = epoch.published.begin,
                   .air_time = timeline.get_air_time(id),
                   .rival_air_time = timeline.get_rival_air_time(id),
                   .has_never_aired = knowledge.air_time == AirTime{},
                   .is_start_trimmed = range.begin > epoch.held.get_bounds().begin,
                   .is_end_trimmed = range.end < epoch.held.get_bounds().end};
  if (knowledge.marks && knowledge.marks->predecessor)
    input.predecessor_index = find_index(*knowledge.marks->predecessor);
  if (const std::optional<EpochCut>& cut = knowledge.air_time.get_cut()) {
    input.replaced_index = find_index(cut->epoch);
    if (cut->is_seamless) input.seamless_cut = {cut->end, epoch.published.begin, cut->timestamp - cut->successor_start};
  }
  return input;
}

}  // namespace

ReplayPlan plan_merge(const std::string& feed, const MergedEpochs& epochs, const EpochTimeline& timeline,
                      const std::map<EpochId, RangeSet>& packets) {
  std::vector<EpochId> order;
  order.reserve(packets.size());
  for (const auto& [id, ranges] : packets) order.push_back(id);
  std::ranges::sort(order, {}, [&](EpochId id) { return timeline.get_rank(id); });
  std::map<EpochId, size_t> indexes;
  for (const EpochId id : order) indexes.emplace(id, indexes.size());

  ReplayPlan plan;
  for (const EpochId id : order) {
    const StreamKey stream{feed, id};
    plan.parts.push_back({stream, packets.at(id)});
    plan.inputs.push_back(describe_input(epochs.at(stream), timeline, id, packets.at(id).get_bounds(), indexes));
    if (!plan.inputs.back().has_never_aired) plan.parts.back().aired_shift = timeline.get_shift(id);
  }
  return plan;
}

ReplayPlan plan_replay(const Selection& selection, const Listing& listing, const ListReplies& replies) {
  if (selection.epoch || selection.first_sequence || selection.last_sequence)
    return {{{{selection.feed, listing.epochs.front().epoch}, {listing.epochs.front().range}}}, {MergeInput{}}};
  MergedEpochs epochs = merge_replies(replies);
  std::erase_if(epochs, [&](const auto& entry) { return entry.first.feed != selection.feed; });
  const EpochTimeline timeline(epochs, selection.feed);
  std::map<EpochId, RangeSet> packets;
  for (const auto& [id, range] : extend_over_deletions(listing, epochs, timeline))
    packets[id] = select_owed_packets(epochs.at({selection.feed, id}), timeline, id, range);
  ReplayPlan plan = plan_merge(selection.feed, epochs, timeline, packets);
  plan.replaced_spool_times = find_replaced_spool_times(epochs, timeline)
                                  .get_intersection({find_selected_times(selection, listing, epochs, timeline)});
  return plan;
}

}  // namespace feedrelay
