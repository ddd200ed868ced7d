#include "archive/replay/replay_plan.h"

#include <algorithm>

#include "archive/replay/replay_packet.h"

namespace feedrelay {
namespace {

// The context on each side of a time is kMaxInputLag at an epoch's mean rate, within these limits.
constexpr double kMinContextCount = 1024;
constexpr double kMaxContextCount = 32'768;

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

SequenceRange find_range(const std::map<EpochId, SequenceRange>& ranges, EpochId id, SequenceRange bounds) {
  const auto found = ranges.find(id);
  const SequenceRange range = found != ranges.end() ? intersect_ranges(found->second, bounds) : SequenceRange{};
  return range.is_empty() ? SequenceRange{} : range;
}

// The holes of a side range are waited for only where no segment covers their time.
void add_awaited_holes(const MergedEpoch& epoch, const RangeSet& chain_times, ReplayPart& part) {
  const RangeSet holes = RangeSet{part.selected}.get_difference(epoch.held);
  for (const SequenceRange& hole : holes.get_ranges()) {
    const auto [first_time, last_time] = epoch.find_time_bounds(hole);
    const SequenceRange times = AirTime::make_range(first_time + part.shift, last_time + part.shift);
    const uint64_t uncovered = RangeSet{times}.get_difference(chain_times).count_members();
    if (uncovered == times.get_size() || AirTime::to_time(uncovered) > WallTime{kMaxSeamlessPause})
      part.packets.add(hole);
  }
}

// Only a side range near a time of the selection needs context there.
void add_context(WallTime time, TimeBoundary MergedEpoch::*boundary, const MergedEpochs& epochs,
                 const ReplayParts& parts, std::map<EpochId, SequenceRange>& context) {
  const auto find_near = [&](const MergedEpoch& epoch) { return find_near_packets(epoch, time, epoch.*boundary); };
  if (std::ranges::none_of(parts, [&](const ReplayPart& part) {
        return part.side && !intersect_ranges(part.selected, find_near(epochs.at(part.stream))).is_empty();
      }))
    return;
  for (const auto& [stream, epoch] : epochs) {
    if (const SequenceRange near = find_near(epoch); !near.is_empty())
      context[stream.epoch] = RangeSet{context[stream.epoch], near}.get_bounds();
  }
}

}  // namespace

SequenceRange find_near_packets(const MergedEpoch& epoch, WallTime time, TimeBoundary boundary) {
  if (epoch.first_time - kMaxInputLag > time || epoch.last_time + kMaxInputLag < time) return {};
  const double rate = static_cast<double>(epoch.published.get_size()) /
                      to_seconds(std::max<Duration>(epoch.last_time - epoch.first_time, 1s));
  const auto count =
      static_cast<uint64_t>(std::clamp(rate * to_seconds(kMaxInputLag), kMinContextCount, kMaxContextCount));
  const Sequence center = epoch.last_time < time
                              ? epoch.published.end
                              : std::max(epoch.published.begin, std::min(boundary.earlier_end, epoch.published.end));
  return {center - std::min(center, count), center + count};
}

ReplayParts plan_parts(const MergedEpochs& epochs, const EpochTimeline& timeline,
                       const std::map<EpochId, SequenceRange>& ranges,
                       const std::map<EpochId, SequenceRange>& context) {
  ReplayParts parts;
  const auto make_part = [&](EpochId id, SequenceRange bounds) {
    const StreamKey stream{epochs.begin()->first.feed, id};
    const MergedEpoch& epoch = epochs.at(stream);
    const SequenceRange selected = find_range(ranges, id, bounds);
    return ReplayPart{
        .stream = stream,
        .selected = selected,
        .packets = epoch.held.get_intersection({RangeSet{selected, find_range(context, id, bounds)}.get_bounds()}),
        .shift = timeline.get_shift(id),
        .start_time = timeline.get_start_time(id),
        .encoder_switches = epoch.knowledge.marks ? epoch.knowledge.marks->encoder_switch_sequences : RangeSet{}};
  };
  const EpochChain chain = build_epoch_chain(epochs, timeline);
  RangeSet chain_times;
  for (const ChainSegment& segment : chain.segments) {
    chain_times.add(AirTime::make_range(segment.start_time, segment.end_time));
    ReplayPart part = make_part(segment.epoch, segment.packets);
    part.packets.add(part.selected);
    part.first_sequence = std::max(segment.packets.begin, epochs.at(part.stream).published.begin);
    part.join = segment.join;
    part.lag = segment.lag;
    part.is_join_unrecorded = segment.is_join_unrecorded;
    if (!part.packets.is_empty()) parts.push_back(std::move(part));
  }
  for (const SideRange& side : chain.side_ranges) {
    ReplayPart part = make_part(side.epoch, side.packets);
    part.side = side;
    add_awaited_holes(epochs.at(part.stream), chain_times, part);
    if (!part.packets.is_empty() || !part.selected.is_empty()) parts.push_back(std::move(part));
  }
  return parts;
}

ReplayParts plan_replay(const Selection& selection, const Listing& listing, const MergedEpochs& epochs,
                        const EpochTimeline& timeline) {
  if (names_packets(selection)) {
    const RecordedEpoch& epoch = listing.epochs.front();
    return {{.stream = {epoch.feed, epoch.epoch}, .selected = epoch.range, .packets = {epoch.range}}};
  }
  const std::map<EpochId, SequenceRange> ranges = extend_over_deletions(listing, epochs, timeline);
  ReplayParts parts = plan_parts(epochs, timeline, ranges, {});
  std::map<EpochId, SequenceRange> context;
  // In a break, the keyframe is a side range's, even if the chain has it too.
  const bool needs_side_keyframe = selection.starts_at_keyframe && std::ranges::none_of(parts, [&](const auto& part) {
                                     return !part.side && epochs.at(part.stream).keyframe >= part.selected.begin;
                                   });
  if (selection.from && !needs_side_keyframe) add_context(*selection.from, &MergedEpoch::from, epochs, parts, context);
  if (selection.to) add_context(*selection.to, &MergedEpoch::to, epochs, parts, context);
  return context.empty() ? parts : plan_parts(epochs, timeline, ranges, context);
}

}  // namespace feedrelay
