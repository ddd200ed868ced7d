#include "archive/deletion/copy_search.h"

#include <algorithm>

namespace feedrelay {

CopySearch::CopySearch(RecordingSurvey& survey, Duration timeout, const Selection& selection,
                       const MergedEpochs& epochs, const std::vector<EpochRange>& selected)
    : fetcher_(survey, timeout) {
  for (const auto& [epoch, range] : selected) selected_[epoch].add(range);
  const EpochTimeline timeline(epochs, selection.feed);
  for (const auto& [time, boundary] :
       {std::pair(selection.from, &MergedEpoch::from), std::pair(selection.to, &MergedEpoch::to)}) {
    if (!time) continue;
    std::map<EpochId, SequenceRange> context;
    for (const auto& [stream, epoch] : epochs) context[stream.epoch] = find_near_packets(epoch, *time, epoch.*boundary);
    ReplayParts parts = plan_parts(epochs, timeline, {}, context);
    if (parts.size() > 1 && parts.back().side) plans_.push_back(std::move(parts));
  }
}

Instant CopySearch::poll(Instant now) {
  using Kind = ReplayAssembler::Step::Kind;
  while (!plans_.empty() && !result_) {
    if (!assembler_) assembler_.emplace(plans_.front());
    const ReplayAssembler::Step step = assembler_->take_step();
    if (step.kind == Kind::kDone) {
      assembler_.reset();
      plans_.pop_front();
    } else if (step.kind == Kind::kInputNeeded) {
      if (const Instant deadline = read_part(now, step.part_index); deadline > now)
        return std::min(deadline, fetcher_.send_requests(now));
    } else if (step.kind == Kind::kDuplicate && is_selected(step.original_part_index, step.original_sequence)) {
      add_copy(step);
    }
  }
  if (!result_) result_ = std::move(copies_);
  return kNever;
}

Instant CopySearch::read_part(Instant now, size_t part_index) {
  const ReplayPart& part = plans_.front()[part_index];
  ReplayFetcher::Item item = fetcher_.take_item(now, part.stream, part.packets);
  if (const auto* wait = std::get_if<ReplayFetcher::Wait>(&item)) return wait->deadline;
  if (auto* run = std::get_if<PacketRun>(&item)) {
    assembler_->add_run(part_index, std::move(*run));
  } else if (const auto* gap = std::get_if<ReplayFetcher::Gap>(&item)) {
    if (fetcher_.is_deleted(part.stream, gap->range.begin)) return now;
    result_ = make_error("packets {} to {} of epoch {} may be copies of selected ones, and no archive returns them",
                         gap->range.begin, gap->range.end - 1, static_cast<uint64_t>(part.stream.epoch));
  } else {
    assembler_->end_part(part_index);
  }
  return now;
}

bool CopySearch::is_selected(size_t part_index, Sequence sequence) const {
  const auto range = selected_.find(plans_.front()[part_index].stream.epoch);
  return range != selected_.end() && range->second.contains(sequence);
}

void CopySearch::add_copy(const ReplayAssembler::Step& step) {
  const PacketRecord& copy = step.record;
  if (is_selected(step.part_index, copy.sequence)) return;
  const EpochId epoch = plans_.front()[step.part_index].stream.epoch;
  const auto is_found = [&](const Copies& found) {
    return found.epoch == epoch && found.range.contains(copy.sequence);
  };
  const auto previous = last_copy_indexes_.find(epoch);
  if (previous != last_copy_indexes_.end() && copies_[previous->second].range.end == copy.sequence) {
    ++copies_[previous->second].range.end;
    copies_[previous->second].last_timestamp = copy.timestamp;
  } else if (std::ranges::none_of(copies_, is_found)) {
    last_copy_indexes_[epoch] = copies_.size();
    copies_.push_back({epoch, {copy.sequence, copy.sequence + 1}, copy.timestamp, copy.timestamp});
  }
}

}  // namespace feedrelay
