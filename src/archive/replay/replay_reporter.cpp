#include "archive/replay/replay_reporter.h"

#include <fmt/format.h>

#include <algorithm>

#include "archive/replay/completeness.h"

namespace feedrelay {
namespace {

using Step = ReplayAssembler::Step;

// An open or deleted end of the selection is the first or last packet of `listing`.
SequenceRange find_selected_times(const Selection& selection, const Listing& listing, const MergedEpochs& epochs,
                                  const EpochTimeline& timeline) {
  if (listing.epochs.empty()) return {};
  const auto get_first_time = [&](const RecordedEpoch& recorded) {
    const MergedEpoch& epoch = epochs.at({recorded.feed, recorded.epoch});
    const bool has_start = recorded.range.begin <= epoch.published.begin;
    return (has_start ? epoch.first_time : recorded.first_timestamp) + timeline.get_shift(recorded.epoch);
  };
  const auto get_last_time = [&](const RecordedEpoch& recorded) {
    return recorded.last_timestamp + timeline.get_shift(recorded.epoch);
  };
  const RecordedEpoch& first = *std::ranges::min_element(listing.epochs, {}, get_first_time);
  const RecordedEpoch& last = *std::ranges::max_element(listing.epochs, {}, get_last_time);
  WallTime begin = selection.from ? *selection.from + timeline.get_shift(first.epoch) : get_first_time(first);
  WallTime end = selection.to ? *selection.to + timeline.get_shift(last.epoch) : get_last_time(last);
  if (epochs.at({first.feed, first.epoch}).knowledge.deleted.contains(first.range.begin - 1))
    begin = std::max(begin, get_first_time(first));
  if (epochs.at({last.feed, last.epoch}).knowledge.deleted.contains(last.range.end))
    end = std::min(end, get_last_time(last));
  return begin < end ? SequenceRange{AirTime::to_position(begin), AirTime::to_position(end)} : SequenceRange{};
}

bool is_pause(SequenceRange times) {
  return AirTime::to_time(times.end) - AirTime::to_time(times.begin) > kMaxSeamlessPause;
}

// Until a takeover, the replaced publisher's timestamps select a later copy's packets. True if those that `replaced`
// may still have in its spool would extend the selection.
bool may_extend_end(const ChainSelection& selection, EpochId replaced) {
  const Selection& times = selection.get_selection();
  const std::vector<ChainSegment>& segments = selection.get_chain().segments;
  const auto parent = std::ranges::find(segments, replaced, &ChainSegment::epoch);
  if (!times.to || segments.end() - parent < 2) return false;
  const ChainSegment& child = *(parent + 1);
  const std::optional<EpochLink>& link = selection.get_timeline().get_link(child.epoch);
  if (!child.takeover_time || !link || (!times.from && *times.to >= *child.takeover_time)) return false;
  const WallTime begin = std::max({get_unknown_start(selection.get_epoch(replaced)), times.from.value_or(WallTime{}),
                                   *times.to - link->clock_offset});
  return std::min(*times.to, *child.takeover_time) - begin > kMaxSeamlessPause;
}

}  // namespace

ReplayReporter::ReplayReporter(const ChainSelection& selection, const Listing& listing, WallTime current_time,
                               const ReplayParts& parts, const ReplayFetcher& fetcher, ReplayListener& listener,
                               ReplayResult& result)
    : chain_selection_(selection),
      selection_(selection.get_selection()),
      listing_(listing),
      epochs_(selection.get_epochs()),
      timeline_(selection.get_timeline()),
      parts_(parts),
      fetcher_(fetcher),
      listener_(listener),
      result_(result),
      current_time_(current_time),
      slice_(selection, parts),
      selected_times_(find_selected_times(selection_, listing, epochs_, timeline_)) {
  for (const RecordedEpoch& epoch : listing.epochs)
    unread_[epoch.epoch] = epochs_.at({epoch.feed, epoch.epoch}).held.get_intersection({epoch.range});
  for (const ReplayPart& part : parts) {
    states_.push_back({RangeSet{part.selected}.get_difference(epochs_.at(part.stream).held)});
    if (part.side && !states_.back().missing.is_empty()) incomplete_side_indexes_.insert(states_.size() - 1);
    if (!part.side || !part.side->fork_epoch) continue;
    const SequenceRange range = intersect_ranges(part.selected, epochs_.at(part.stream).published);
    if (!range.is_empty()) listener.on_fork(part.stream.epoch, range, *part.side->fork_epoch);
  }
}

void ReplayReporter::add_run(size_t part_index, SequenceRange range) {
  range = intersect_ranges(range, parts_[part_index].selected);
  if (range.is_empty()) return;
  result_.saved_count += range.get_size();
  unread_[parts_[part_index].stream.epoch].remove(range);
  states_[part_index].missing.remove(range);
}

void ReplayReporter::add_hole(size_t part_index, SequenceRange range) {
  range = intersect_ranges(range, parts_[part_index].selected);
  unread_[parts_[part_index].stream.epoch].remove(range);
  states_[part_index].missing.add(range);
  if (parts_[part_index].side) incomplete_side_indexes_.insert(part_index);
}

// A packet of a side range is a duplicate only if its original is returned. Otherwise its payload lies outside the
// selection, whatever its timestamp.
bool ReplayReporter::select_step(const Step& step) {
  const bool is_counted = parts_[step.part_index].selected.contains(step.record.sequence);
  const bool is_stamped = is_counted && chain_selection_.contains_time(step.record.timestamp);
  const bool is_selected = step.kind == Step::Kind::kPacket ? slice_.select_packet(step)
                           : step.kind == Step::Kind::kDuplicate
                               ? slice_.contains_original(step)
                               : is_stamped || (is_content_missing(step.reason) && slice_.surrounds_alternate(step));
  result_.saved_count = result_.saved_count + (is_selected ? 1 : 0) - (is_counted ? 1 : 0);
  return is_selected;
}

Instant ReplayReporter::report_step(Instant now, const Step& step) {
  const ReplayPart& part = parts_[step.part_index];
  const Sequence sequence = step.record.sequence;
  if (step.kind == Step::Kind::kPacket) report_earlier_gaps(now, step);
  const std::optional<bool> was_selected = std::exchange(is_step_selected_, std::nullopt);
  if (!(was_selected ? *was_selected : select_step(step))) {
    has_skipped_packet_ |= step.kind == Step::Kind::kPacket;
  } else if (step.kind == Step::Kind::kDuplicate) {
    ++result_.duplicate_count;
  } else if (step.kind == Step::Kind::kAlternate) {
    add_alternate(step);
  } else if (fetcher_.is_unavailable(part.stream, sequence)) {
    // A slow output takes a packet long after it was fetched.
    --result_.saved_count;
    states_[step.part_index].missing.add(SequenceRange{sequence, sequence + 1});
    if (part.side) incomplete_side_indexes_.insert(step.part_index);
    return now;
  } else if (const Instant ready_time = deliver_packet(now, step); ready_time > now) {
    is_step_selected_ = true;
    return ready_time;
  }
  if (step.kind != Step::Kind::kPacket) return now;
  extend_fill(step);
  last_packet_ = {step.part_index, step.time};
  return now;
}

// True if the whole feed's replay has a packet between the last delivered one and this one, which no gap names.
bool ReplayReporter::follows_omission(const Step& step) const {
  const ReplayPart& part = parts_[step.part_index];
  if (has_skipped_packet_) return result_.packet_count > 0;
  if (part.side || !delivered_index_ || *delivered_index_ == step.part_index) return false;
  size_t part_index = *delivered_index_;
  for (size_t index = parts_[part_index].segment_index; index <= part.segment_index; ++index) {
    const StreamKey stream{selection_.feed, chain_selection_.get_chain().segments[index].epoch};
    SequenceRange packets = chain_selection_.get_segment_packets(index);
    SequenceRange selected;
    if (parts_[part_index].segment_index == index) selected = parts_[part_index++].selected;
    if (part_index == *delivered_index_ + 1 && !selected.is_empty()) packets.begin = selected.begin;
    if (index == part.segment_index) packets.end = step.record.sequence;
    selected.begin = std::max(selected.begin, fetcher_.get_granted_begin(stream));
    if (!RangeSet{packets}.get_difference({selected}).is_empty()) return true;
  }
  return false;
}

// True if the stream that `part` continues starts before the grant, or with deleted packets.
bool ReplayReporter::has_unavailable_start(const ReplayPart& part) const {
  const auto lacks_start = [&](EpochId id) {
    const MergedEpoch& epoch = chain_selection_.get_epoch(id);
    return epoch.starts_before_grant || epoch.knowledge.deleted.contains(epoch.published.begin);
  };
  if (part.side) return lacks_start(part.stream.epoch);
  const std::vector<ChainSegment>& segments = chain_selection_.get_chain().segments;
  for (size_t index = part.segment_index; !lacks_start(segments[index].epoch); --index) {
    if (index == 0 || segments[index].join != EpochJoin::kExact) return false;
  }
  return true;
}

Instant ReplayReporter::deliver_packet(Instant now, const Step& step) {
  const ReplayPart& part = parts_[step.part_index];
  const PacketRecord& record = step.record;
  const PacketHeader header{part.stream.epoch, record.sequence, record.timestamp, record.is_keyframe, record.rtp_step};
  if (const Instant ready_time = listener_.get_ready_time(now, header); ready_time > now) return ready_time;
  const bool is_after_omission = follows_omission(step);
  ReplaySource source;
  if (!names_packets(selection_)) {
    source.has_aired = part.side ? part.side->air_time.contains(AirTime::to_position(record.timestamp))
                                 : has_aired(chain_selection_.get_chain().segments[part.segment_index],
                                             epochs_.at(part.stream), record);
    if (!part.side && record.sequence == part.first_sequence && !is_after_omission) source.join = part.join;
  }
  if (!source_ && selection_.starts_at_keyframe && selection_.from && !record.is_keyframe)
    lacks_keyframe_ = has_unavailable_start(part);
  if (is_after_omission ||
      (source_ && last_packet_ && step.follows_cut && (part.side || parts_[last_packet_->part_index].side)))
    listener_.on_discontinuity(header);
  has_skipped_packet_ = false;
  if (!part.side) delivered_index_ = step.part_index;
  if (std::exchange(source_, std::pair(header.epoch, source.has_aired)) != std::pair(header.epoch, source.has_aired))
    listener_.on_source(header, source);
  listener_.on_packet(now, header, record.payload);
  ++result_.packet_count;
  has_keyframes_ |= record.is_keyframe;
  has_estimated_packet_ |= step.is_estimated;
  return now;
}

void ReplayReporter::report_earlier_gaps(Instant now, const Step& step) {
  const ReplayPart& part = parts_[step.part_index];
  const Sequence sequence = step.record.sequence;
  const bool is_available = !fetcher_.is_unavailable(part.stream, sequence);
  if (!part.side) report_chain_gaps(now, step.part_index, is_available ? sequence : 0, !step.follows_cut);
  // A later copy of the stream continues after a pause in which nothing is missing.
  const bool is_join = !part.side && sequence == part.first_sequence && !step.follows_cut;
  const SequenceRange times = get_times_until(step.time - (is_join ? std::max(part.lag, Duration{}) : Duration{}));
  if (is_pause(times) || step.follows_cut || !last_packet_) report_break(now, times);
  const RangeSet& missing = states_[step.part_index].missing;
  if (part.side && is_available && missing.contains(sequence - 1) &&
      (!last_packet_ || last_packet_->part_index == step.part_index))
    report_missing(now, step.part_index, {missing.get_intersection({{0, sequence}}).get_ranges().back()});
}

void ReplayReporter::extend_fill(const Step& step) {
  if (const ReplayPart& part = parts_[step.part_index]; !part.side) {
    fill_ = part.selected.contains(step.record.sequence) ? std::optional(Fill{}) : std::nullopt;
  } else if (step.follows_cut) {
    fill_.reset();
  } else if (fill_) {
    const bool is_same_input = fill_->packet_count == 0 || last_packet_.value().part_index == step.part_index;
    if (fill_->packet_count++ == fill_->rtp_count && step.record.rtp_step == 1 && is_same_input) ++fill_->rtp_count;
  }
}

// The fill may lack payloads too. Only its number of packets shows that it does not, and only if the missing packets
// were consecutive in the stream.
void ReplayReporter::report_chain_gaps(Instant now, size_t part_index, Sequence sequence, bool is_joined) {
  const Fill fill = std::exchange(fill_, std::nullopt).value_or(Fill{});
  if (fill.packet_count == 0 && segment_index_ == part_index && states_[part_index].missing.is_empty()) return;
  const RangeSet earlier = states_[part_index].missing.get_intersection({{0, sequence}});
  uint64_t missing_count = earlier.count_members();
  for (size_t index = segment_index_; index < part_index; ++index)
    missing_count += states_[index].missing.count_members();
  const bool is_same_segment = segment_index_ == part_index;
  has_input_loss_ |= is_same_segment && is_joined && fill.packet_count > missing_count;
  const bool is_filled = !has_input_loss_ && is_joined && fill.packet_count == missing_count;
  for (bool is_first = true; segment_index_ < part_index; ++segment_index_) {
    const RangeSet missing = states_[segment_index_].missing;
    const bool is_numbered = std::exchange(is_first, false) && missing.count_members() <= fill.rtp_count;
    report_missing(now, segment_index_, missing, is_filled || is_numbered);
  }
  report_missing(now, part_index, earlier,
                 is_filled || (is_same_segment && is_joined && missing_count <= fill.rtp_count));
}

SequenceRange ReplayReporter::get_times_until(WallTime time) const {
  const Sequence begin = last_packet_ ? AirTime::to_position(last_packet_->time) + 1 : selected_times_.begin;
  return {begin, std::max(begin, AirTime::to_position(time))};
}

// A hole of a side range is a gap only where the output would have had its packets.
void ReplayReporter::report_break(Instant now, SequenceRange times) {
  if (is_pause(times)) pauses_.add(times);
  times = intersect_ranges(times, selected_times_);
  if (times.is_empty()) return;
  for (const size_t index : incomplete_side_indexes_) {
    const ReplayPart& part = parts_[index];
    RangeSet owed;
    for (const SequenceRange& hole : states_[index].missing.get_ranges()) {
      // Neither bound is the time of a missing packet.
      const auto [first_time, last_time] = epochs_.at(part.stream).find_time_bounds(hole);
      if (AirTime::to_position(first_time + part.shift) + 1 >= times.end) break;
      if (AirTime::to_position(last_time + part.shift) > times.begin) owed.add(hole);
    }
    report_missing(now, index, owed);
  }
}

// Stuffing joins the adjacent range, or a padded stream would have an event for each picture.
void ReplayReporter::add_alternate(const Step& step) {
  ++result_.alternate_count;
  missing_content_count_ += is_content_missing(step.reason) ? 1 : 0;
  std::optional<Alternate>& alternate = states_[step.part_index].alternate;
  const Sequence sequence = step.record.sequence;
  if (alternate && alternate->range.end == sequence) {
    if (alternate->reason == AlternateReason::kStuffing) alternate->reason = step.reason;
    if (step.reason == alternate->reason || step.reason == AlternateReason::kStuffing) {
      ++alternate->range.end;
      return;
    }
  }
  if (alternate) listener_.on_alternate(*alternate);
  alternate = {parts_[step.part_index].stream.epoch, {sequence, sequence + 1}, step.reason};
}

void ReplayReporter::report_missing(Instant now, size_t part_index, const RangeSet& packets, bool is_filled) {
  const StreamKey& stream = parts_[part_index].stream;
  // Packets from before the grant are not selected. The range may start in a hole that was filled with such packets.
  RangeSet granted = packets.get_difference({{0, fetcher_.get_granted_begin(stream)}});
  states_[part_index].missing = states_[part_index].missing.get_difference(packets);
  const RangeSet withheld =
      granted.get_intersection(fetcher_.get_withheld(stream)).get_difference(epochs_.at(stream).knowledge.deleted);
  granted.remove(withheld);
  withheld_count_ += withheld.count_members();
  result_.gap_packet_count += is_filled ? 0 : granted.count_members();
  for (const SequenceRange& range : withheld.get_ranges()) listener_.on_deletion_pending(stream.epoch, range);
  for (const SequenceRange& range : granted.get_ranges())
    is_filled ? listener_.on_filled(stream.epoch, range) : listener_.on_gap(now, stream.epoch, range);
}

void ReplayReporter::finish(Instant now) {
  if (fill_ && states_[segment_index_].missing.count_members() <= fill_->rtp_count)
    report_missing(now, segment_index_, states_[segment_index_].missing, true);
  // Without `to`, a replay ends with what is stored.
  if (selection_.to) report_break(now, get_times_until(AirTime::to_time(selected_times_.end)));
  for (size_t index = 0; index < parts_.size(); ++index) {
    if (states_[index].alternate) listener_.on_alternate(*states_[index].alternate);
    // What an archive has stored may have been saved.
    const RangeSet& missing = states_[index].missing;
    report_missing(
        now, index,
        parts_[index].side ? missing.get_intersection(epochs_.at(parts_[index].stream).get_undeleted()) : missing);
  }
  add_open_epochs();
  add_problems();
}

void ReplayReporter::add_open_epochs() {
  for (const auto& [stream, epoch] : epochs_) {
    if (!is_open(epoch) || selection_.epoch.value_or(stream.epoch) != stream.epoch) continue;
    const WallTime start = get_unknown_start(epoch);
    add_open_epoch(stream.epoch, epoch.published.end, start, start + timeline_.get_shift(stream.epoch),
                   epoch.save_lag.has_value());
  }
  // A side range's packets that are still in its spool are no gap outside a break, but may fill losses.
  for (const size_t index : incomplete_side_indexes_) {
    const StreamKey& stream = parts_[index].stream;
    const StreamKnowledge& knowledge = epochs_.at(stream).knowledge;
    const RangeSet unsaved = states_[index].missing.get_difference(knowledge.deleted);
    if (knowledge.marks && !knowledge.marks->is_settled() && !unsaved.is_empty() &&
        std::ranges::count(result_.open_epochs, stream.epoch) == 0)
      result_.open_epochs.push_back(stream.epoch);
  }
  if (names_packets(selection_)) return;
  for (const StandbyRun& run : listing_.open_standby_runs)
    add_open_epoch(run.id, 0, run.unknown_start, run.monitored_end,
                   selection_.to > current_time_ && run.monitored_end + kMaxStandbyReportAge > current_time_);
}

void ReplayReporter::add_open_epoch(EpochId id, Sequence end, WallTime unknown_start, WallTime pause_start,
                                    bool is_connected) {
  if (!selection_.to || unknown_start < *selection_.to) result_.open_epochs.push_back(id);
  const RangeSet pauses = pauses_.get_intersection(
      {intersect_ranges(selected_times_, {AirTime::to_position(pause_start), kEndOfSequences})});
  if (names_packets(selection_)) return;
  if (std::ranges::none_of(pauses.get_ranges(), is_pause) && !may_extend_end(chain_selection_, id)) return;
  const auto number = static_cast<uint64_t>(id);
  result_.problems.push_back(
      is_connected
          ? fmt::format("the publisher of epoch {} of feed {} is running, and may still save packets of the "
                        "time range; repeat the replay later",
                        number, selection_.feed)
          : fmt::format("feed {0} has a pause, for which epoch {1} may have packets in its spool; if its host is "
                        "gone for good, an operator can end the epoch with delete --epoch {1} --first-sequence {2}",
                        selection_.feed, number, end));
}

void ReplayReporter::add_problems() {
  std::vector<std::string>& problems = result_.problems;
  if (withheld_count_ > 0) problems.push_back(fmt::format("{} packets are withheld for a deletion", withheld_count_));
  if (missing_content_count_ > 0) {
    problems.push_back(fmt::format("{} saved packets have no provable position; --epoch returns each alternate range",
                                   missing_content_count_));
  }
  if (lacks_keyframe_ && has_keyframes_)
    problems.emplace_back(
        "the output does not start at a keyframe: the last one before --from precedes the grant or is deleted");
  if (has_estimated_packet_) {
    problems.push_back(fmt::format(
        "two epochs of feed {} carry a loop, and were joined at the pass that is nearest in time", selection_.feed));
  }
  uint64_t unread_count = 0;
  for (const auto& [id, packets] : unread_)
    unread_count += packets.get_difference({{0, fetcher_.get_granted_begin({selection_.feed, id})}}).count_members();
  if (unread_count > 0 ||
      result_.saved_count != result_.packet_count + result_.duplicate_count + result_.alternate_count) {
    problems.push_back(fmt::format(
        "internal error: of {} saved packets, {} are returned, {} duplicates and {} alternates",
        result_.saved_count + unread_count, result_.packet_count, result_.duplicate_count, result_.alternate_count));
  }
}

}  // namespace feedrelay
