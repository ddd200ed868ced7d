#include "archive/replay/replay_plan.h"

#include <algorithm>

#include "archive/replay/replay_assembler.h"

namespace feedrelay {
namespace {

// The limits of the context on each side of a time. The assembler compares no packets that are further apart.
constexpr uint64_t kMinContextCount = 1024;
constexpr uint64_t kMaxContextCount = ReplayAssembler::kMaxPacketCount * 3 / 8;

double measure_rate(const MergedEpoch& epoch) {
  return static_cast<double>(std::max<uint64_t>(epoch.published.get_size(), 1)) /
         to_seconds(std::max<Duration>(epoch.last_time - epoch.first_time, 1s));
}

// An exact link has measured the lag. It can drift afterwards.
Duration get_max_lag(const SideRange& side) {
  constexpr Duration kMaxDrift = 3s;
  const bool is_measured = side.relation == StreamRelation::kSame && side.role == EpochRole::kActive;
  return is_measured ? std::min(std::chrono::abs(side.offset) + kMaxDrift, kMaxInputLag) : kMaxInputLag;
}

bool is_near(const MergedEpoch& epoch, WallTime time, Duration span) {
  return epoch.first_time - span <= time && time <= epoch.last_time + span;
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

}  // namespace

uint64_t estimate_packet_count(const MergedEpoch& epoch, Duration duration) {
  return static_cast<uint64_t>(std::min(measure_rate(epoch) * to_seconds(duration), 0x1p60));
}

Duration estimate_duration(const MergedEpoch& epoch, SequenceRange packets) {
  return from_seconds(static_cast<double>(intersect_ranges(packets, epoch.published).get_size()) / measure_rate(epoch));
}

// kMaxInputLag applies on the common axis, and `time` is located by each epoch's own clock.
Duration get_context_span(const ChainSelection& selection, WallTime time) {
  const Duration span = kMaxInputLag + kMaxPause + selection.get_margin();
  std::optional<std::pair<Duration, Duration>> shifts;
  for (const auto& [stream, epoch] : selection.get_epochs()) {
    if (!is_near(epoch, time, span + kMaxClockDifference)) continue;
    const Duration shift = selection.get_timeline().get_shift(stream.epoch);
    shifts = {std::min(shift, shifts ? shifts->first : shift), std::max(shift, shifts ? shifts->second : shift)};
  }
  return span + (shifts ? std::min(shifts->second - shifts->first, kMaxClockDifference) : Duration{});
}

SequenceRange find_near_packets(const MergedEpoch& epoch, WallTime time, TimeBoundary boundary, Duration span,
                                uint64_t max_count) {
  if (!is_near(epoch, time, span)) return {};
  const Duration distance = std::max({epoch.first_time - time, time - epoch.last_time, Duration{}});
  const uint64_t count = std::clamp(estimate_packet_count(epoch, span - distance), kMinContextCount, max_count);
  const Sequence center = epoch.last_time < time
                              ? epoch.published.end
                              : std::max(epoch.published.begin, std::min(boundary.earlier_end, epoch.published.end));
  return {center - std::min(center, count), center + count};
}

void add_context(const ChainSelection& selection, WallTime time, TimeBoundary MergedEpoch::*boundary, Duration margin,
                 std::map<EpochId, SequenceRange>& context) {
  const Duration span_without_lag = get_context_span(selection, time) - kMaxInputLag + margin;
  const auto find_near = [&](const MergedEpoch& epoch, Duration lag) {
    const uint64_t margin_count = estimate_packet_count(epoch, selection.get_margin() + margin);
    return find_near_packets(epoch, time, epoch.*boundary, span_without_lag + lag, kMaxContextCount + margin_count);
  };
  std::optional<Duration> max_lag;
  for (const SideRange& side : selection.get_chain().side_ranges) {
    const MergedEpoch& epoch = selection.get_epoch(side.epoch);
    const Duration lag = get_max_lag(side);
    // The packets that a spool still has can arrive during the replay.
    RangeSet expected = epoch.get_unstored_tail();
    expected.add(epoch.held);
    if (!expected.get_intersection({intersect_ranges(side.packets, find_near(epoch, lag))}).is_empty())
      max_lag = std::max(max_lag, std::optional(lag));
  }
  if (!max_lag) return;
  for (const auto& [stream, epoch] : selection.get_epochs()) {
    if (const SequenceRange near = find_near(epoch, *max_lag); !near.is_empty())
      context[stream.epoch] = unite_ranges(context[stream.epoch], near);
  }
}

ReplayParts plan_parts(const MergedEpochs& epochs, const EpochTimeline& timeline, const EpochChain& chain,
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
  RangeSet chain_times;
  for (size_t index = 0; index < chain.segments.size(); ++index) {
    const ChainSegment& segment = chain.segments[index];
    chain_times.add(AirTime::make_range(segment.start_time, segment.end_time));
    ReplayPart part = make_part(segment.epoch, segment.packets);
    part.packets.add(part.selected);
    part.segment_index = index;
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

ReplayParts plan_replay(const ChainSelection& selection) {
  const Selection& times = selection.get_selection();
  std::map<EpochId, SequenceRange> context;
  if (times.from) add_context(selection, *times.from, &MergedEpoch::from, {}, context);
  if (times.to) add_context(selection, *times.to, &MergedEpoch::to, {}, context);
  return plan_parts(selection.get_epochs(), selection.get_timeline(), selection.get_chain(), selection.list_ranges(),
                    context);
}

}  // namespace feedrelay
