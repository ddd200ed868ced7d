#include "storage/log_index.h"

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
  StreamIndex& stream = streams_[block.stream];
  if (block.epoch_start) stream.epoch_start_ = block.epoch_start;
  const RangeSet parts = RangeSet{block.range}.get_difference(stream.held_);
  for (const SequenceRange& part : parts.get_ranges()) {
    IndexEntry entry{block.range, block.first_timestamp, block.last_timestamp, segment_number, block.offset,
                     block.size,  block.has_keyframe};
    // A part takes its bounds from its neighbours, which keeps the entries sorted by time.
    if (part.begin > block.range.begin) entry.first_timestamp = stream.find_entry(part.begin - 1)->last_timestamp;
    if (part.end < block.range.end) entry.last_timestamp = stream.find_entry(part.end)->first_timestamp;
    insert_entry(stream, entry, part);
  }
  if (parts.get_ranges().size() > 1) extra_references_[{segment_number, block.offset}] = parts.get_ranges().size() - 1;
  stream.held_.add(block.range);
}

std::vector<IndexEntry> LogIndex::remove_range(const StreamKey& key, SequenceRange range) {
  std::vector<IndexEntry> unreferenced;
  const auto found = streams_.find(key);
  if (found == streams_.end() || range.is_empty()) return unreferenced;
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
  if (stream.held_.is_empty()) streams_.erase(found);
  return unreferenced;
}

const StreamIndex& LogIndex::get_stream(const StreamKey& stream) const {
  static const StreamIndex empty_stream;
  const auto found = streams_.find(stream);
  return found == streams_.end() ? empty_stream : found->second;
}

}  // namespace feedrelay
