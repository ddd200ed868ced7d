#include "archive/replay_plan.h"

#include <algorithm>

namespace feedrelay {
namespace {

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

SequenceRange find_replaced_spool_times(const Selection& selection, const MergedEpochs& epochs,
                                        const EpochTimeline& timeline, const RecordedEpoch& recorded) {
  const std::optional<EpochCut>& cut = epochs.at({recorded.feed, recorded.epoch}).knowledge.air_time.get_cut();
  const auto found = cut ? epochs.find({recorded.feed, cut->epoch}) : epochs.end();
  if (found == epochs.end() || cut->epoch == recorded.epoch || !found->second.knowledge.marks) return {};
  const MergedEpoch& replaced = found->second;
  const EpochMarks& marks = *replaced.knowledge.marks;
  RangeSet unsaved{{0, marks.has_ended ? marks.published_end : kEndOfSequences}};
  unsaved.remove(SequenceRange{0, std::max(cut->end, marks.first_unsaved)});
  unsaved.remove(replaced.knowledge.known);
  if (unsaved.is_empty() || replaced.is_deleted()) return {};
  const Duration offset = timeline.get_shift(cut->epoch) - timeline.get_shift(recorded.epoch);
  const auto [first_time, last_time] = replaced.find_time_bounds(unsaved.get_bounds());
  const WallTime begin = std::max({first_time + offset, recorded.first_timestamp, selection.from.value_or(WallTime{})});
  WallTime end = selection.to.value_or(recorded.last_timestamp);
  if (!recorded.is_recording) end = std::min(end, recorded.last_timestamp);
  if (marks.has_ended) end = std::min(end, last_time + offset);
  return begin < end ? AirTime::make_range(begin, end) : SequenceRange{};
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
  std::map<EpochId, SequenceRange> spool_times;
  for (const RecordedEpoch& recorded : listing.epochs)
    spool_times[recorded.epoch] = find_replaced_spool_times(selection, epochs, timeline, recorded);
  for (ReplayPart& part : plan.parts) part.replaced_spool_times = spool_times[part.stream.epoch];
  return plan;
}

}  // namespace feedrelay
