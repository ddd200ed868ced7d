#include "archive/copy_search.h"

#include <algorithm>

#include "archive/epoch_timeline.h"

namespace feedrelay {
namespace {

// On each side of a time. It becomes a packet count by an epoch's mean rate.
constexpr Duration kSearchRadius = 2 * MergeWindow::kSpan;
constexpr double kMinSearchCount = 1024;
constexpr double kMaxSearchCount = 32'768;

bool has_concurrent_inputs(const ReplayPlan& plan) {
  for (size_t later_index = 1; later_index < plan.inputs.size(); ++later_index) {
    for (size_t index = 0; index < later_index; ++index) {
      if (may_share_payloads(plan.inputs, index, later_index)) return true;
    }
  }
  return false;
}

}  // namespace

RangeSet select_near_packets(const MergedEpoch& epoch, WallTime time, TimeBoundary boundary) {
  if (epoch.first_time - kSearchRadius > time || epoch.last_time + kSearchRadius < time) return {};
  const double rate = static_cast<double>(epoch.published.get_size()) /
                      to_seconds(std::max<Duration>(epoch.last_time - epoch.first_time, 1s));
  const auto count =
      static_cast<uint64_t>(std::clamp(rate * to_seconds(kSearchRadius), kMinSearchCount, kMaxSearchCount));
  const Sequence center = std::clamp(boundary.earlier_end, epoch.published.begin, epoch.published.end);
  return epoch.held.get_intersection({{center - std::min(center, count), center + count}});
}

CopySearch::CopySearch(RecordingSurvey& survey, Duration timeout, const Selection& selection,
                       const MergedEpochs& epochs, const std::vector<EpochRange>& selected)
    : fetcher_(survey, timeout, true) {
  for (const auto& [epoch, range] : selected) selected_[epoch] = range;
  const EpochTimeline timeline(epochs, selection.feed);
  for (const auto& [time, boundary] :
       {std::pair(selection.from, &MergedEpoch::from), std::pair(selection.to, &MergedEpoch::to)}) {
    if (!time) continue;
    std::map<EpochId, RangeSet> packets;
    for (const auto& [stream, epoch] : epochs) {
      if (RangeSet near = select_near_packets(epoch, *time, epoch.*boundary); !near.is_empty())
        packets[stream.epoch] = std::move(near);
    }
    if (ReplayPlan plan = plan_merge(selection.feed, epochs, timeline, packets); has_concurrent_inputs(plan))
      plans_.push_back(std::move(plan));
  }
}

Instant CopySearch::poll(Instant now) {
  using Kind = StreamMerger::Step::Kind;
  while (!plans_.empty() && !result_) {
    if (!merger_) merger_.emplace(plans_.front().inputs);
    const StreamMerger::Step step = merger_->take_step();
    if (step.kind == Kind::kDone) {
      merger_.reset();
      plans_.pop_front();
    } else if (step.kind == Kind::kInputNeeded) {
      if (const Instant deadline = read_part(now, step.input_index); deadline > now)
        return std::min(deadline, fetcher_.send_requests(now));
    } else if (step.kind == Kind::kPacket && is_selected(step.input_index, step.record.sequence)) {
      for (const StreamMerger::Copy& copy : merger_->get_copies()) add_copy(copy);
    }
  }
  if (!result_) result_ = std::move(copies_);
  return kNever;
}

Instant CopySearch::read_part(Instant now, size_t part_index) {
  const ReplayPart& part = plans_.front().parts[part_index];
  ReplayFetcher::Item item = fetcher_.take_item(now, part.stream, part.packets);
  if (const auto* wait = std::get_if<ReplayFetcher::Wait>(&item)) return wait->deadline;
  if (auto* run = std::get_if<PacketRun>(&item)) {
    merger_->add_run(part_index, std::move(*run));
  } else if (const auto* gap = std::get_if<ReplayFetcher::Gap>(&item)) {
    if (fetcher_.is_deleted(part.stream, gap->range.begin)) return now;
    result_ = make_error("packets {} to {} of epoch {} may be copies of selected ones, and no archive returns them",
                         gap->range.begin, gap->range.end - 1, static_cast<uint64_t>(part.stream.epoch));
  } else {
    merger_->end_input(part_index);
  }
  return now;
}

bool CopySearch::is_selected(size_t part_index, Sequence sequence) const {
  const auto range = selected_.find(plans_.front().parts[part_index].stream.epoch);
  return range != selected_.end() && range->second.contains(sequence);
}

void CopySearch::add_copy(const StreamMerger::Copy& copy) {
  if (is_selected(copy.input_index, copy.sequence)) return;
  const EpochId epoch = plans_.front().parts[copy.input_index].stream.epoch;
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
