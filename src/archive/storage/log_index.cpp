#include "archive/storage/log_index.h"

#include <algorithm>
#include <array>

namespace feedrelay {
namespace {

constexpr size_t kMaxKeyframeSearchEntries = 4096;

}  // namespace

const IndexEntry* StreamIndex::find_entry(Sequence sequence) const {
  const auto entry = entries_.upper_bound(sequence);
  return entry == entries_.end() ? nullptr : &entry->second;
}

// Timestamps do not decrease with the sequence number, so a binary search over sequence numbers finds the entry.
const IndexEntry* StreamIndex::find_entry_at_time(WallTime time) const {
  SequenceRange candidates = held_.get_bounds();
  while (!candidates.is_empty()) {
    const Sequence middle = candidates.begin + candidates.get_size() / 2;
    if (find_entry(middle)->last_timestamp < time) {
      candidates.begin = middle + 1;
    } else {
      candidates.end = middle;
    }
  }
  return find_entry(candidates.begin);
}

const IndexEntry* StreamIndex::find_keyframe_entry(Sequence sequence) const {
  auto entry = entries_.lower_bound(sequence);
  if (entry != entries_.end() && entry->second.range.begin < sequence) ++entry;
  for (size_t count = 0; count < kMaxKeyframeSearchEntries && entry != entries_.begin(); ++count) {
    if ((--entry)->second.has_keyframe) return &entry->second;
  }
  return nullptr;
}

void LogIndex::set_segment_size(SegmentId segment, uint64_t size) {
  SegmentUsage& usage = segments_[segment.number];
  usage.id = segment;
  file_bytes_ += size - std::exchange(usage.size, size);
}

void LogIndex::remove_segment(uint64_t segment_number) {
  const SegmentUsage usage = segments_.extract(segment_number).mapped();
  FEEDRELAY_CHECK(usage.entry_count == 0);
  file_bytes_ -= usage.size;
}

void LogIndex::insert_entry(StreamIndex& stream, IndexEntry entry, SequenceRange range) {
  entry.is_partial |= std::exchange(entry.range, range) != range;
  stream.entries_.emplace(range.end, entry);
  ++segments_.at(entry.segment_number).entry_count;
  ++entry_count_;
}

void LogIndex::add_block(uint64_t segment_number, const BlockSummary& block) {
  std::vector<IndexEntry> replaced;
  for (StreamMap* streams : {&unreadable_, &damaged_}) remove_entries(*streams, block.stream, block.range, replaced);
  for (const IndexEntry& entry : replaced) duplicates_[block.stream].emplace(entry.range.end, entry);
  StreamIndex& stream = streams_[block.stream];
  if (block.epoch_start) stream.epoch_start_ = block.epoch_start;
  const RangeSet parts = RangeSet{block.range}.get_difference(stream.held_);
  const IndexEntry whole{block.range, block.first_timestamp, block.last_timestamp, segment_number, block.offset,
                         block.size,  block.has_keyframe};
  if (parts.is_empty()) duplicates_[block.stream].emplace(block.range.end, whole);
  for (const SequenceRange& part : parts.get_ranges()) {
    IndexEntry entry = whole;
    // A part takes its bounds from its neighbours, which keeps the entries sorted by time.
    if (part.begin > block.range.begin) entry.first_timestamp = stream.find_entry(part.begin - 1)->last_timestamp;
    if (part.end < block.range.end) entry.last_timestamp = stream.find_entry(part.end)->first_timestamp;
    insert_entry(stream, entry, part);
  }
  if (parts.get_ranges().size() > 1) extra_references_[{segment_number, block.offset}] = parts.get_ranges().size() - 1;
  stream.held_.add(block.range);
}

std::vector<IndexEntry> LogIndex::remove_range(const StreamKey& stream, SequenceRange range) {
  std::vector<IndexEntry> unreferenced;
  for (StreamMap* streams : {&streams_, &unreadable_, &damaged_}) remove_entries(*streams, stream, range, unreferenced);
  remove_duplicates(stream, range, unreferenced);
  return unreferenced;
}

void LogIndex::remove_duplicates(const StreamKey& stream, SequenceRange range, std::vector<IndexEntry>& unreferenced) {
  const auto found = duplicates_.find(stream);
  if (found == duplicates_.end()) return;
  auto& blocks = found->second;
  // A block has fewer packets than bytes.
  for (auto next = blocks.upper_bound(range.begin); next != blocks.end() && next->first < range.end + kMaxBlockBytes;) {
    const IndexEntry& block = next->second;
    const auto has_packets = [&](const StreamMap* streams) {
      const IndexEntry* const entry = find_stream(*streams, stream).find_entry(block.range.begin);
      return entry != nullptr && entry->range.begin < block.range.end;
    };
    if (std::ranges::any_of(std::array{&streams_, &unreadable_, &damaged_}, has_packets)) {
      ++next;
      continue;
    }
    if (segments_.contains(block.segment_number)) unreferenced.push_back(block);
    next = blocks.erase(next);
  }
  if (blocks.empty()) duplicates_.erase(found);
}

void LogIndex::remove_entries(StreamMap& streams, const StreamKey& key, SequenceRange range,
                              std::vector<IndexEntry>& unreferenced) {
  const auto found = streams.find(key);
  if (found == streams.end() || range.is_empty()) return;
  StreamIndex& stream = found->second;
  for (const IndexEntry* next; (next = stream.find_entry(range.begin)) != nullptr && next->range.begin < range.end;) {
    const IndexEntry entry = *next;
    stream.entries_.erase(entry.range.end);
    --segments_.at(entry.segment_number).entry_count;
    --entry_count_;
    const RangeSet remainder = RangeSet{entry.range}.get_difference({range});
    for (const SequenceRange& part : remainder.get_ranges()) insert_entry(stream, entry, part);

    const std::pair block{entry.segment_number, entry.offset};
    const uint64_t reference_count = extra_references_[block] + remainder.get_ranges().size();
    extra_references_.erase(block);
    if (reference_count == 0) unreferenced.push_back(entry);
    if (reference_count > 1) extra_references_[block] = reference_count - 1;
  }
  stream.held_.remove(range);
  if (stream.held_.is_empty()) streams.erase(found);
}

const IndexEntry& LogIndex::move_entry(const StreamKey& key, SequenceRange range, StreamMap& destination) {
  StreamMap& origin = get_stream(key).held_.contains(range.begin)       ? streams_
                      : get_unreadable(key).held_.contains(range.begin) ? unreadable_
                                                                        : damaged_;
  FEEDRELAY_CHECK(&origin != &destination);
  StreamIndex& source = origin.at(key);
  StreamIndex& target = destination[key];
  const IndexEntry& entry = target.entries_[range.end] = source.entries_.at(range.end);
  target.held_.add(range);
  if (source.epoch_start_) target.epoch_start_ = source.epoch_start_;
  source.entries_.erase(range.end);
  source.held_.remove(range);
  if (source.held_.is_empty()) origin.erase(key);
  return entry;
}

void LogIndex::quarantine_entry(const StreamKey& stream, SequenceRange range, bool is_damaged) {
  move_entry(stream, range, is_damaged ? damaged_ : unreadable_);
}

void LogIndex::restore_entry(const StreamKey& stream, SequenceRange range) {
  const IndexEntry& entry = move_entry(stream, range, streams_);
  // The segment's file may have been missing.
  const SegmentUsage& usage = segments_.at(entry.segment_number);
  set_segment_size(usage.id, std::max(usage.size, uint64_t{entry.offset} + entry.size));
}

std::optional<std::pair<StreamKey, IndexEntry>> LogIndex::find_quarantined_entry(const StreamKey& stream,
                                                                                 Sequence sequence) const {
  std::optional<std::pair<StreamKey, IndexEntry>> first;
  for (const StreamMap* streams : {&unreadable_, &damaged_}) {
    for (auto next = streams->lower_bound(stream); next != streams->end(); ++next) {
      const IndexEntry* const entry = next->second.find_entry(next->first == stream ? sequence : 0);
      if (entry == nullptr) continue;
      if (!first || std::tie(next->first, entry->range.end) < std::tie(first->first, first->second.range.end))
        first.emplace(next->first, *entry);
      break;
    }
  }
  return first;
}

const StreamIndex& LogIndex::find_stream(const StreamMap& streams, const StreamKey& stream) {
  static const StreamIndex empty_stream;
  const auto found = streams.find(stream);
  return found == streams.end() ? empty_stream : found->second;
}

}  // namespace feedrelay
