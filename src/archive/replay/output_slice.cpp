#include "archive/replay/output_slice.h"

#include <algorithm>

namespace feedrelay {

using Step = ReplayAssembler::Step;

OutputSlice::OutputSlice(const ChainSelection& selection, const ReplayParts& parts)
    : selection_(selection),
      parts_(parts),
      ranges_(selection.list_ranges()),
      begin_(selection.find_begin()),
      certain_end_(selection.find_certain_end()) {
  for (const ReplayPart& part : parts) {
    if (part.side) break;
    if (!chain_shift_) chain_shift_ = part.shift;
    if (part.segment_index > begin_.segment_index) break;
    const Sequence end = part.segment_index < begin_.segment_index ? kEndOfSequences : begin_.sequence;
    const SequenceRange context = part.packets.get_intersection({{0, end}})
                                      .get_intersection(selection.get_epoch(part.stream.epoch).held)
                                      .get_bounds();
    if (!context.is_empty()) context_end_ = {part.segment_index, context.end};
  }
}

bool OutputSlice::select_packet(const Step& step) {
  const bool is_fill = parts_[step.part_index].side.has_value();
  is_inside_ = is_fill ? is_fill_selected(step) : select_chain_packet(step);
  if (!is_inside_) return false;
  if (is_fill) fills_[step.part_index].add(SequenceRange{step.record.sequence, step.record.sequence + 1});
  times_ = {times_ ? times_->first : step.time, step.time};
  return true;
}

// A hole at either end of the range may have been filled with packets that lie outside the selected times.
bool OutputSlice::select_chain_packet(const Step& step) {
  const ReplayPart& part = parts_[step.part_index];
  const PacketRecord& record = step.record;
  position_ = {part.segment_index, record.sequence + 1};
  chain_shift_ = part.shift;
  const auto range = ranges_.find(part.stream.epoch);
  const bool is_selected = range != ranges_.end() && range->second.contains(record.sequence) &&
                           (selection_.contains_time(record.timestamp) ||
                            selection_.get_certain_range(part.stream.epoch).contains(record.sequence));
  const std::optional<WallTime>& from = selection_.get_selection().from;
  is_after_end_ = !is_selected && position_ > begin_ && (!from || record.timestamp >= *from);
  return is_selected;
}

bool OutputSlice::is_fill_selected(const Step& step) const {
  const WallTime timestamp = step.record.timestamp;
  if (selection_.is_first_fill(parts_[step.part_index].stream.epoch, step.record.sequence)) return true;
  if (position_ < context_end_ || is_after_end_ || (selection_.has_start_packet() && !times_)) return false;
  if (selection_.is_contiguous() && selection_.contains_time(timestamp)) return true;
  const Selection& times = selection_.get_selection();
  const WallTime chain_time = step.is_anchored && chain_shift_ ? step.time - *chain_shift_ : timestamp;
  const bool is_after_start = is_inside_ || !times.from || chain_time >= *times.from;
  const bool is_before_end = !times.to || chain_time < *times.to || position_ < certain_end_;
  return is_after_start && is_before_end;
}

bool OutputSlice::contains_original(const Step& step) const {
  const ReplayPart& part = parts_[step.original_part_index];
  if (part.side) {
    const auto fills = fills_.find(step.original_part_index);
    return fills != fills_.end() && fills->second.contains(step.original_sequence);
  }
  return selection_.get_certain_range(part.stream.epoch).contains(step.original_sequence);
}

bool OutputSlice::surrounds_alternate(const Step& step) const {
  return step.is_anchored && times_ && times_->first <= step.time && step.time <= times_->second;
}

}  // namespace feedrelay
