#include "archive/replay/keyframe_search.h"

#include <algorithm>

namespace feedrelay {
namespace {

// A step of the clock, or a restart, that interrupts the stream for longer leaves nothing that needs an earlier
// keyframe.
constexpr Duration kMaxStreamPause = 500ms;

}  // namespace

KeyframeSearch::KeyframeSearch(ChainSelection& selection, bool uses_side_ranges)
    : selection_(selection), begin_(selection.find_begin()) {
  if (begin_.segment_index == selection.get_chain().segments.size() && selection.list_ranges().empty()) return;
  const std::map<EpochId, SequenceRange> ranges = list_searched_ranges();
  std::map<EpochId, SequenceRange> context;
  if (uses_side_ranges) {
    Duration searched_time{};
    for (const auto& [id, range] : ranges) searched_time += estimate_duration(selection.get_epoch(id), range);
    add_context(selection, *selection.get_selection().from, &MergedEpoch::from, searched_time, context);
  }
  parts_ = plan_parts(selection.get_epochs(), selection.get_timeline(), selection.get_chain(), ranges, context);
  std::erase_if(parts_, [&](const ReplayPart& part) { return part.side && context.empty(); });
  slice_.emplace(selection, parts_);
  scan_.emplace(parts_, ReplayAssembler::kMaxPacketCount,
                AssemblyScan::Callbacks{std::bind_front(&KeyframeSearch::process_packet, this),
                                        [](const ReplayPart& /*part*/, SequenceRange /*range*/) {}});
}

// From the first packet that is certainly selected back to a keyframe that an archive has named, or else for
// kMaxInputLag.
std::map<EpochId, SequenceRange> KeyframeSearch::list_searched_ranges() const {
  const std::vector<ChainSegment>& segments = selection_.get_chain().segments;
  std::map<EpochId, SequenceRange> ranges;
  std::optional<std::map<EpochId, SequenceRange>> recent_ranges;
  Duration remaining_time = kMaxInputLag;
  for (size_t index = std::min(begin_.segment_index + 1, segments.size()); index-- > 0;) {
    const ChainSegment& segment = segments[index];
    const MergedEpoch& epoch = selection_.get_epoch(segment.epoch);
    SequenceRange packets = selection_.get_segment_packets(index);
    if (index == begin_.segment_index) {
      const SequenceRange certain = intersect_ranges(selection_.get_certain_range(segment.epoch), packets);
      const Sequence first = certain.is_empty() ? std::min(epoch.from.later_begin, packets.end) : certain.begin;
      packets.end = std::min(packets.end, std::max(first, begin_.sequence) + 1);
    }
    if (epoch.keyframe && packets.contains(*epoch.keyframe)) {
      ranges[segment.epoch] = {*epoch.keyframe, packets.end};
      return ranges;
    }
    const uint64_t count = estimate_packet_count(epoch, remaining_time);
    if (!recent_ranges && !packets.is_empty() && count < packets.get_size()) {
      recent_ranges = ranges;
      (*recent_ranges)[segment.epoch] = {packets.end - count, packets.end};
      if (epoch.keyframe >= packets.end) break;
    }
    ranges[segment.epoch] = packets;
    remaining_time -= std::min(remaining_time, estimate_duration(epoch, packets));
    if (index > 0 && segment.join != EpochJoin::kExact && !packets.is_empty() &&
        segment.start_time > segments[index - 1].end_time + kMaxStreamPause)
      break;
  }
  return recent_ranges.value_or(ranges);
}

void KeyframeSearch::process_packet(const ReplayAssembler::Step& step) {
  if (step.kind != ReplayAssembler::Step::Kind::kPacket || start_time_) return;
  const ReplayPart& part = parts_[step.part_index];
  const PacketRecord& record = step.record;
  const bool is_after_pause = step.time > std::exchange(previous_time_, step.time) + kMaxStreamPause;
  if (step.follows_cut && is_after_pause) keyframe_.reset();
  if (!part.side) position_ = {part.segment_index, record.sequence};
  if (keyframe_ && !keyframe_->position) keyframe_->position = position_;
  const WallTime from = *selection_.get_selection().from;
  if (slice_->select_packet(step) || (!part.side && position_ >= begin_ && record.timestamp >= from)) {
    if (record.is_keyframe && record.timestamp <= from) keyframe_.reset();
    start_time_ = step.time;
    return;
  }
  if (record.is_keyframe) {
    keyframe_ = {position_, part.side ? std::optional(std::pair(part.stream.epoch, record.sequence)) : std::nullopt,
                 step.time};
  }
  if (!part.side) ++position_->sequence;
}

Instant KeyframeSearch::poll(Instant now, ReplayFetcher& fetcher) {
  if (!scan_) return kNever;
  const Instant deadline = scan_->poll(now, fetcher);
  if (!scan_->is_finished()) return deadline;
  scan_.reset();
  slice_.reset();
  // If no selected packet could be read, a gap follows the last one that was.
  if (!keyframe_ || (!start_time_ && selection_.list_ranges().empty())) return kNever;
  selection_.extend_start(keyframe_->position.value_or(ChainPosition{}), position_.value_or(ChainPosition{}),
                          keyframe_->fill, start_time_.value_or(previous_time_) - keyframe_->time);
  return kNever;
}

}  // namespace feedrelay
