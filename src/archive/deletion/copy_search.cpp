#include "archive/deletion/copy_search.h"

#include <algorithm>

namespace feedrelay {
namespace {

using Step = ReplayAssembler::Step;

constexpr uint64_t kUnlimitedCount = uint64_t{1} << 60;

bool has_aired_before_takeover(const ReplayPart& part, WallTime timestamp) {
  return part.side && timestamp < part.side->takeover_time;
}

}  // namespace

CopySearch::CopySearch(RecordingSurvey& survey, Duration timeout, const Selection& selection, const DeletionPlan& plan)
    : fetcher_(survey, timeout),
      selection_(selection, {.epochs = plan.resumed_order ? std::vector<RecordedEpoch>{} : plan.result.epochs},
                 plan.epochs, SurveyPurpose::kDeletion),
      plan_(plan) {
  for (const RecordedEpoch& recorded : plan.result.epochs) erased_[recorded.epoch].add(recorded.range);
  for (const auto& [time, boundary] :
       {std::pair(selection.from, &MergedEpoch::from), std::pair(selection.to, &MergedEpoch::to)}) {
    if (time) borders_.push_back({*time, boundary, get_context_span(selection_, *time) * 9 / 8});
  }
}

Instant CopySearch::poll(Instant now) {
  while (!borders_.empty() && !result_) {
    if (!scan_) start_scan();
    const Instant deadline = scan_->poll(now, fetcher_);
    if (!scan_->is_finished() && !result_) return deadline;
    scan_.reset();
    if (!has_covered_span()) {
      borders_.front().estimated_span *= 2;
      continue;
    }
    mark_copies();
    add_copies();
    borders_.pop_front();
  }
  if (!result_) result_ = std::move(copies_);
  return kNever;
}

// The held packets that the listing does not prove to lie outside the context's span.
RangeSet CopySearch::find_candidates(const MergedEpoch& epoch) const {
  const WallTime time = borders_.front().time;
  const Duration span = get_context_span(selection_, time);
  SequenceRange range = kAllSequences;
  for (const auto& [sequence, timestamp] : epoch.range_borders) {
    if (timestamp < time - span) range.begin = sequence + 1;
    if (timestamp > time + span) range.end = std::min(range.end, sequence);
  }
  return range.is_empty() ? RangeSet{} : epoch.held.get_intersection({range});
}

void CopySearch::start_scan() {
  const Border& border = borders_.front();
  context_.clear();
  for (const auto& [stream, epoch] : selection_.get_epochs()) {
    const SequenceRange near =
        find_near_packets(epoch, border.time, epoch.*border.boundary, border.estimated_span, kUnlimitedCount);
    if (!near.is_empty()) context_[stream.epoch] = intersect_ranges(near, find_candidates(epoch).get_bounds());
  }
  parts_ = plan_parts(selection_.get_epochs(), selection_.get_timeline(), selection_.get_chain(), {}, context_);
  // Without a side range, the timestamps have decided.
  if (parts_.size() < 2 || !parts_.back().side) {
    parts_.clear();
    context_.clear();
  }
  for (ReplayPart& part : parts_) part.selected = part.packets.get_bounds();
  packets_.assign(parts_.size(), {});
  last_output_.reset();
  erased_times_.clear();
  slice_.emplace(selection_, parts_);
  const auto on_gap = [this](const ReplayPart& part, SequenceRange range) {
    if (fetcher_.is_deleted(part.stream, range.begin)) return;
    result_ = make_error("packets {} to {} of epoch {} may be copies of selected ones, and no archive returns them",
                         range.begin, range.end - 1, static_cast<uint64_t>(part.stream.epoch));
  };
  scan_.emplace(parts_, kUnlimitedCount, AssemblyScan::Callbacks{std::bind_front(&CopySearch::add_step, this), on_gap});
}

void CopySearch::add_step(const Step& step) {
  const StreamKey& stream = parts_[step.part_index].stream;
  ScannedPacket& packet = packets_[step.part_index][step.record.sequence] = {step.record.timestamp};
  if (step.kind == Step::Kind::kDuplicate) packet.original = {step.original_part_index, step.original_sequence};
  const bool is_in_slice =
      step.kind == Step::Kind::kPacket
          ? slice_->select_packet(step)
          : step.kind == Step::Kind::kAlternate && is_content_missing(step.reason) && slice_->surrounds_alternate(step);
  // A packet that has aired keeps its own time. An epoch with unconfirmed timestamps may be later than its position.
  const StreamKnowledge& knowledge = selection_.get_epochs().at(stream).knowledge;
  const bool has_own_time = knowledge.air_time.get_ranges().contains(AirTime::to_position(packet.timestamp)) ||
                            (knowledge.marks && knowledge.marks->latest_end_time);
  packet.is_aired_fill = step.kind == Step::Kind::kPacket && parts_[step.part_index].side && has_own_time;
  const auto withheld = plan_.side_packets.find(stream.epoch);
  packet.is_withheld_tail = withheld != plan_.side_packets.end() && withheld->second.contains(step.record.sequence) &&
                            selection_.contains_time(packet.timestamp) &&
                            has_aired_before_takeover(parts_[step.part_index], packet.timestamp);
  packet.is_erased = erased_[stream.epoch].contains(step.record.sequence) || packet.is_withheld_tail ||
                     (is_in_slice && !plan_.resumed_order && !has_own_time);
  if (step.kind == Step::Kind::kPacket) add_output_packet(step.time, packet.is_erased);
  if (step.kind == Step::Kind::kAlternate && !has_own_time && !plan_.resumed_order &&
      (step.reason == AlternateReason::kOtherStream || step.reason == AlternateReason::kPending))
    packet.fill_time = step.time;
}

// A break reaches to the packets that stay, unless the feed pauses there anyway.
void CopySearch::add_output_packet(WallTime time, bool is_erased) {
  const auto previous = std::exchange(last_output_, std::pair(time, is_erased));
  if (is_erased) erased_times_.add(AirTime::make_range(time, time));
  if (!previous || (!is_erased && !previous->second)) return;
  if ((is_erased && previous->second) || time - previous->first <= kMaxSeamlessPause)
    erased_times_.add(
        intersect_ranges({AirTime::to_position(previous->first) + 1, AirTime::to_position(time)}, kAllSequences));
}

// An epoch's rate near the time can exceed its mean rate.
bool CopySearch::has_covered_span() const {
  const WallTime time = borders_.front().time;
  const Duration span = get_context_span(selection_, time);
  return std::ranges::all_of(context_, [&](const auto& entry) {
    const SequenceRange candidates = find_candidates(selection_.get_epoch(entry.first)).get_bounds();
    bool has_start = candidates.is_empty() || entry.second.begin <= candidates.begin;
    bool has_end = candidates.is_empty() || entry.second.end >= candidates.end;
    for (size_t index = 0; index < parts_.size(); ++index) {
      if (parts_[index].stream.epoch != entry.first || packets_[index].empty()) continue;
      has_start |= packets_[index].begin()->second.timestamp < time - span;
      has_end |= packets_[index].rbegin()->second.timestamp > time + span;
    }
    return has_start && has_end;
  });
}

// An erased packet takes its copies with it. So does one that a replaced publisher stamped before the takeover,
// although the chain has the successor's copy. Another encoder's packets would replace the erased ones.
void CopySearch::mark_copies() {
  const auto find_original = [&](const ScannedPacket& packet) -> ScannedPacket* {
    if (!packet.original) return nullptr;
    const auto original = packets_[packet.original->first].find(packet.original->second);
    return original != packets_[packet.original->first].end() ? &original->second : nullptr;
  };
  for (size_t index = 0; index < parts_.size(); ++index) {
    for (const auto& [sequence, packet] : packets_[index]) {
      ScannedPacket* const original = packet.is_erased ? find_original(packet) : nullptr;
      if (original != nullptr && has_aired_before_takeover(parts_[index], packet.timestamp)) original->is_erased = true;
    }
  }
  for (auto& part_packets : packets_) {
    for (auto& [sequence, packet] : part_packets) {
      const ScannedPacket* const original = find_original(packet);
      packet.is_erased |= original != nullptr && original->is_erased;
      packet.is_erased |= packet.fill_time && erased_times_.contains(AirTime::to_position(*packet.fill_time));
    }
  }
}

void CopySearch::add_ranges(size_t part_index, const std::function<bool(const ScannedPacket&)>& predicate) {
  std::optional<Copies> copies;
  for (const auto& [sequence, packet] : packets_[part_index]) {
    if (!predicate(packet)) {
      if (copies && packet.is_aired_fill) copies_.push_back(*std::exchange(copies, std::nullopt));
      continue;
    }
    if (!copies) copies = {parts_[part_index].stream.epoch, {sequence, sequence}, packet.timestamp};
    copies->range.end = sequence + 1;
    copies->last_timestamp = packet.timestamp;
  }
  if (copies) copies_.push_back(*copies);
}

// Each border decides on the packets that are stamped beyond it.
void CopySearch::add_copies() {
  const Border& border = borders_.front();
  for (size_t index = 0; index < parts_.size(); ++index) {
    add_ranges(index, [&](const ScannedPacket& packet) {
      return packet.is_erased && (border.boundary == &MergedEpoch::from) == (packet.timestamp < border.time);
    });
    add_ranges(index, &ScannedPacket::is_withheld_tail);
  }
}

}  // namespace feedrelay
