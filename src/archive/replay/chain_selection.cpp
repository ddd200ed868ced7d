#include "archive/replay/chain_selection.h"

#include <algorithm>

#include "archive/replay/replay_packet.h"

namespace feedrelay {

SequenceRange unite_ranges(SequenceRange left, SequenceRange right) {
  if (left.is_empty() || right.is_empty()) return left.is_empty() ? right : left;
  return {std::min(left.begin, right.begin), std::max(left.end, right.end)};
}

ChainSelection::ChainSelection(Selection selection, const Listing& listing, MergedEpochs epochs, SurveyPurpose purpose)
    : selection_(std::move(selection)),
      purpose_(purpose),
      epochs_(std::move(epochs)),
      timeline_(epochs_, selection_.feed),
      ends_with_rights_(listing.rights_end && selection_.to >= listing.rights_end) {
  for (const RecordedEpoch& recorded : listing.epochs) {
    if (recorded.feed == selection_.feed) ranges_[recorded.epoch] = {recorded.range, recorded.certain_range};
  }
  if (names_packets(selection_)) {
    for (const auto& [id, range] : ranges_)
      chain_.segments.push_back({id, {selection_.first_sequence.value_or(0), kEndOfSequences}});
    return;
  }
  chain_ = build_epoch_chain(epochs_, timeline_);
  // A deletion cannot be undone. It leaves the packets between two clocks' selections, and CopySearch finds the copies
  // of tails by their payloads.
  if (!is_contiguous()) return;
  add_copies_of_tails();
  connect_segments();
}

SequenceRange ChainSelection::get_segment_packets(size_t segment_index) const {
  const ChainSegment& segment = chain_.segments[segment_index];
  return intersect_ranges(segment.packets, get_epoch(segment.epoch).published);
}

SequenceRange ChainSelection::get_selected_packets(size_t segment_index) const {
  const ChainSegment& segment = chain_.segments[segment_index];
  const auto range = ranges_.find(segment.epoch);
  return range != ranges_.end() ? intersect_ranges(range->second.possible, segment.packets) : SequenceRange{};
}

SequenceRange ChainSelection::get_certain_range(EpochId id) const {
  const auto range = ranges_.find(id);
  return range != ranges_.end() ? range->second.certain : SequenceRange{};
}

bool ChainSelection::contains_time(WallTime timestamp) const {
  return (!selection_.from || timestamp >= *selection_.from) && (!selection_.to || timestamp < *selection_.to);
}

void ChainSelection::add_packets(EpochId id, SequenceRange packets) {
  if (ends_with_rights_) packets.end = std::min(packets.end, get_epoch(id).to.later_begin);
  packets = RangeSet{packets}.get_difference(get_epoch(id).knowledge.deleted).get_bounds();
  if (packets.is_empty()) return;
  SelectedRange& range = ranges_[id];
  const SequenceRange possible = unite_ranges(range.possible, packets);
  range = {possible, unite_ranges(range.certain, packets), range.is_extended || possible != range.possible};
}

// A selection with only `from` starts where one with only that `to` ends.
void ChainSelection::skip_earlier_copies(const ChainSegment& parent, const ChainSegment& child) {
  const MergedEpoch& replaced = get_epoch(parent.epoch);
  const Sequence end = std::min(replaced.from.earlier_end, replaced.published.end);
  const auto range = ranges_.find(child.epoch);
  if (end <= parent.packets.end || range == ranges_.end()) return;
  const SequenceRange published = get_epoch(child.epoch).published;
  const Sequence first = std::max(child.packets.begin, published.begin);
  if (first >= published.end || end - parent.packets.end >= std::min(published.end, child.packets.end) - first) return;
  const SequenceRange later{first + (end - parent.packets.end), kEndOfSequences};
  const SequenceRange possible = intersect_ranges(range->second.possible, later);
  if (!possible.is_empty()) range->second = {possible, intersect_ranges(range->second.certain, later), true};
}

// Until a takeover, the feed's clock is the replaced publisher's. Its packets from the cut to that time are outside the
// chain, which has their payloads with the successor's timestamps.
void ChainSelection::add_copies_of_tails() {
  SequenceRange copies;  // That have just been added to the parent.
  for (size_t index = 1; index < chain_.segments.size(); ++index) {
    const ChainSegment& parent = chain_.segments[index - 1];
    const ChainSegment& child = chain_.segments[index];
    SequenceRange selected = std::exchange(copies, {});
    if (!child.takeover_time) continue;
    const WallTime takeover_time = *child.takeover_time;
    const Duration offset = timeline_.get_link(child.epoch)->clock_offset;
    // The successor's own timestamps select the copies of a later `to`. Without `from`, they do from the takeover on.
    const Duration overlap = selection_.from ? std::max(offset, Duration{}) : Duration{};
    const bool is_to_near = selection_.to && *selection_.to < takeover_time + overlap;
    if (!selection_.to && selection_.from && *selection_.from < takeover_time && offset > 0s)
      skip_earlier_copies(parent, child);
    if (selection_.from.value_or(WallTime{}) < takeover_time) {
      const SequenceRange certain = get_certain_range(parent.epoch);
      const Sequence first = std::max(certain.begin, parent.packets.end);
      selected = unite_ranges(selected, {first, is_to_near ? certain.end : std::min(certain.end, first + 1)});
    }
    selected = intersect_ranges(selected, {parent.packets.end, kEndOfSequences});
    if (selected.is_empty()) continue;
    const SequenceRange published = get_epoch(child.epoch).published;
    const Sequence first = std::min(std::max(child.packets.begin, published.begin), published.end);
    const auto find_copy = [&](Sequence sequence) {
      return first + std::min(sequence - parent.packets.end, published.end - first);
    };
    copies = {find_copy(selected.begin), find_copy(selected.end)};
    add_packets(child.epoch, copies);
    if (!copies.is_empty() && (selection_.from || is_to_near)) margin_ = std::max(margin_, std::chrono::abs(offset));
  }
}

// How far the timestamps between the selected packets of two segments lie outside the selected times. Empty if that is
// more than two clocks or copies can differ.
std::optional<Duration> ChainSelection::measure_distance(size_t first_index, size_t last_index) const {
  Duration distance{};
  for (size_t index = first_index; index <= last_index; ++index) {
    const ChainSegment& segment = chain_.segments[index];
    const Duration shift = timeline_.get_shift(segment.epoch);
    if (get_segment_packets(index).is_empty() || get_epoch(segment.epoch).is_deleted()) continue;
    if (index < last_index && selection_.to) distance = std::max(distance, segment.end_time - shift - *selection_.to);
    if (index > first_index && selection_.from)
      distance = std::max(distance, *selection_.from - (segment.start_time - shift));
  }
  return distance <= kMaxInputLag + kMaxPause ? std::optional(distance) : std::nullopt;
}

// Where a clock steps back, a time lies in two segments.
void ChainSelection::connect_segments() {
  std::optional<size_t> previous;
  for (size_t index = 0; index < chain_.segments.size(); ++index) {
    if (get_selected_packets(index).is_empty()) continue;
    const std::optional<size_t> first_index = std::exchange(previous, index);
    const std::optional<Duration> distance = first_index ? measure_distance(*first_index, index) : std::nullopt;
    if (!distance) continue;
    margin_ = std::max(margin_, *distance);
    for (size_t inner = *first_index; inner <= index; ++inner) {
      const EpochId id = chain_.segments[inner].epoch;
      SequenceRange packets = get_segment_packets(inner);
      if (inner == *first_index) packets.begin = get_selected_packets(inner).end;
      if (inner == index) packets.end = get_selected_packets(inner).begin;
      add_packets(id, packets);
    }
  }
}

void ChainSelection::extend_start(ChainPosition begin, ChainPosition end,
                                  std::optional<std::pair<EpochId, Sequence>> first_fill, Duration margin) {
  for (size_t index = begin.segment_index; index <= end.segment_index && index < chain_.segments.size(); ++index) {
    SequenceRange packets = get_segment_packets(index);
    if (index == begin.segment_index) packets.begin = std::max(packets.begin, begin.sequence);
    if (index == end.segment_index) packets.end = std::min(packets.end, end.sequence);
    add_packets(chain_.segments[index].epoch, packets);
  }
  has_start_packet_ = true;
  first_fill_ = first_fill;
  if (first_fill) {
    SelectedRange& range = ranges_[first_fill->first];
    range.possible = unite_ranges(range.possible, {first_fill->second, first_fill->second + 1});
    range.is_extended = true;
  }
  margin_ = std::max(margin_, margin);
}

ChainPosition ChainSelection::find_begin() const {
  for (size_t index = 0; index < chain_.segments.size(); ++index) {
    if (const SequenceRange packets = get_selected_packets(index); !packets.is_empty()) return {index, packets.begin};
  }
  for (size_t index = 0; index < chain_.segments.size(); ++index) {
    const ChainSegment& segment = chain_.segments[index];
    const MergedEpoch& epoch = get_epoch(segment.epoch);
    const std::optional<SequenceRange> later =
        epoch.held.find_next(std::max(segment.packets.begin, epoch.from.earlier_end));
    if (later && later->begin < segment.packets.end) return {index, later->begin};
  }
  return {chain_.segments.size(), 0};
}

std::optional<ChainPosition> ChainSelection::find_certain_end() const {
  for (size_t index = chain_.segments.size(); index-- > 0;) {
    const ChainSegment& segment = chain_.segments[index];
    const SequenceRange packets = intersect_ranges(get_certain_range(segment.epoch), segment.packets);
    if (!packets.is_empty()) return ChainPosition{index, packets.end};
  }
  return {};
}

// Deleted packets are a gap only between selected ones. The chain tells that by its order, and a side range by its
// times.
void ChainSelection::add_deleted_packets(std::map<EpochId, SequenceRange>& ranges) const {
  std::map<EpochId, size_t> segment_indexes;
  std::set<size_t> selected_indexes;
  for (size_t index = 0; index < chain_.segments.size(); ++index) {
    segment_indexes[chain_.segments[index].epoch] = index;
    if (!get_selected_packets(index).is_empty()) selected_indexes.insert(index);
  }
  const auto get_times = [&](EpochId id) {
    const auto [first_time, last_time] = get_epoch(id).get_undeleted_times();
    return std::pair(first_time + timeline_.get_shift(id), last_time + timeline_.get_shift(id));
  };
  std::pair all_times(WallTime::max(), WallTime::min());
  // A copy that outlasts the chain by no more than its lag has other packets than the deleted ones.
  std::pair side_times = all_times;
  for (const auto& [id, range] : ranges_) {
    const auto [first, last] = get_times(id);
    all_times = {std::min(all_times.first, first), std::max(all_times.second, last)};
    if (segment_indexes.contains(id) && selected_indexes.contains(segment_indexes.at(id))) continue;
    side_times = {std::min({side_times.first, last, first + kMaxInputLag}),
                  std::max({side_times.second, first, last - kMaxInputLag})};
  }
  for (const auto& [stream, epoch] : epochs_) {
    const SequenceRange deleted = epoch.knowledge.deleted.get_bounds();
    if (deleted.is_empty()) continue;
    const SequenceRange undeleted = epoch.get_undeleted().get_bounds();
    auto [first, last] = get_times(stream.epoch);
    if (undeleted.is_empty()) std::swap(first, last);
    const auto index = segment_indexes.find(stream.epoch);
    const bool is_linked = index != segment_indexes.end();
    const auto [first_time, last_time] = is_linked ? side_times : all_times;
    const bool is_chain_selected = is_linked && !selected_indexes.empty();
    const bool has_earlier = first > first_time || (is_chain_selected && *selected_indexes.begin() < index->second);
    const bool has_later = last < last_time || (is_chain_selected && *selected_indexes.rbegin() > index->second);
    if (const auto range = ranges.find(stream.epoch); range != ranges.end()) {
      if (range->second.begin <= undeleted.begin && has_earlier)
        range->second.begin = std::min(range->second.begin, deleted.begin);
      if (range->second.end >= undeleted.end && has_later) range->second.end = std::max(range->second.end, deleted.end);
    } else if (undeleted.is_empty() && has_earlier && has_later) {
      ranges[stream.epoch] = deleted;
    }
  }
}

std::map<EpochId, SequenceRange> ChainSelection::list_ranges() const {
  std::map<EpochId, SequenceRange> ranges;
  for (const auto& [id, range] : ranges_) ranges[id] = range.possible;
  if (!names_packets(selection_)) add_deleted_packets(ranges);
  return ranges;
}

void ChainSelection::extend_listing(Listing& listing) const {
  std::vector<RecordedEpoch>& listed = listing.epochs;
  const auto get_order = [&](const RecordedEpoch& epoch) {
    return std::pair<std::string_view, size_t>(epoch.feed,
                                               epoch.feed == selection_.feed ? timeline_.get_rank(epoch.epoch) : 0);
  };
  for (const auto& [id, range] : ranges_) {
    if (!range.is_extended) continue;
    RecordedEpoch recorded = describe_epoch({selection_.feed, id}, get_epoch(id), range.possible, range.certain);
    const auto position = std::ranges::lower_bound(listed, get_order(recorded), {}, get_order);
    if (position != listed.end() && get_order(*position) == get_order(recorded)) {
      *position = std::move(recorded);
    } else {
      listed.insert(position, std::move(recorded));
    }
  }
}

}  // namespace feedrelay
