#include "archive/storage/log_monitor.h"

#include <algorithm>

namespace feedrelay {
namespace {

constexpr Duration kRetryDelay = 1s;
constexpr size_t kBlocksPerRetry = 32;
// A retry of a segment scans all of it, so the delay grows up to this.
constexpr Duration kMaxSegmentRetryDelay = 1min;
constexpr Duration kMinFileCheckInterval = 5s;
// Keeps the listing of a large archive at about 1% of one reader's time.
constexpr Duration kFileCheckIntervalPerSegment = 1ms;

// The entry of `index` that still refers to the block of `entry`, or null.
const IndexEntry* find_same_entry(const StreamIndex& index, const IndexEntry& entry) {
  const IndexEntry* const current = index.find_entry(entry.range.begin);
  const bool is_same =
      current != nullptr && current->segment_number == entry.segment_number && current->offset == entry.offset;
  return is_same ? current : nullptr;
}

}  // namespace

void LogMonitor::add_segment(const SegmentContents& contents) {
  const uint64_t number = contents.segment.number;
  IncompleteSegment& state = incomplete_segments_[number];
  index_.set_segment_size(contents.segment, contents.size);
  // Newest first, so that a repaired copy hides the damaged one.
  for (auto block = contents.blocks.rbegin(); block != contents.blocks.rend(); ++block) {
    if (state.indexed_offsets.contains(block->offset)) continue;
    if (contents.error) state.indexed_offsets.insert(block->offset);
    index_.add_block(number, *block);
    changed_streams_.insert(block->stream);
    loaded_packets_[block->stream].add(block->range);
  }
  if (contents.error) {
    state.error = *contents.error;
    ++read_failure_count_;
    return;
  }
  damaged_count_ += contents.damaged_block_count;
  incomplete_segments_.erase(number);
  loaded_segments_.push_back(number);
}

void LogMonitor::quarantine_entry(const StreamKey& stream, const IndexEntry& entry, bool is_damaged) {
  index_.quarantine_entry(stream, entry.range, is_damaged);
  damaged_count_ += is_damaged ? 1 : 0;
  changed_streams_.insert(stream);
}

void LogMonitor::record_failed_read(const StreamKey& stream, const IndexEntry& entry,
                                    const std::optional<Error>& error) {
  const IndexEntry* const current = find_same_entry(index_.get_stream(stream), entry);
  if (current == nullptr) return;
  quarantine_entry(stream, IndexEntry(*current), !error);
  if (!error) return;
  block_error_ = *error;
  ++read_failure_count_;
}

// The block has stayed unreadable until a peer sent another copy.
void LogMonitor::record_replacement(const StreamKey& stream, SequenceRange range) {
  if (!index_.get_unreadable(stream).get_held().get_intersection({range}).is_empty()) ++damaged_count_;
}

std::optional<Error> LogMonitor::find_read_error() const {
  if (!index_.get_unreadable_streams().empty()) return block_error_;
  if (!incomplete_segments_.empty()) return incomplete_segments_.begin()->second.error;
  return std::nullopt;
}

Instant LogMonitor::poll(Instant now) {
  Instant deadline = kNever;
  const bool has_unreadable_blocks = !index_.get_unreadable_streams().empty();
  if (has_unreadable_blocks || !index_.get_damaged_streams().empty()) {
    if (now >= block_retry_time_) start_block_retry();
    deadline = block_retry_time_;
  }
  if (has_incomplete_segments()) {
    if (now >= segment_retry_time_) start_segment_retry();
    deadline = std::min(deadline, segment_retry_time_);
  }
  if (!is_checking_files_ && !index_.get_segments().empty() && (checks_files_periodically_ || has_unreadable_blocks)) {
    if (now >= file_check_time_) start_file_check();
    deadline = std::min(deadline, file_check_time_);
  }
  return deadline;
}

// Damaged blocks are read again too, because a controller or a cable can corrupt a single read.
void LogMonitor::start_block_retry() {
  std::vector<BlockLocation> locations;
  StreamKey stream;
  for (int attempt = 0; attempt < 2 && locations.empty(); ++attempt) {
    auto next = index_.find_quarantined_entry(retry_stream_, retry_sequence_);
    if (next) stream = next->first;
    for (; next && next->first == stream && locations.size() < kBlocksPerRetry;
         next = index_.find_quarantined_entry(stream, next->second.range.end)) {
      locations.push_back({index_.get_segments().at(next->second.segment_number).id, next->second});
    }
    retry_stream_ = stream;
    retry_sequence_ = locations.empty() ? 0 : locations.back().entry.range.end;
  }
  block_retry_time_ = kNever;
  disk_.submit(DiskQueue::kRead, [this, stream, locations = std::move(locations)](FileSystem& file_system) {
    std::vector<std::pair<IndexEntry, bool>> results;  // The flag tells whether the block is intact.
    for (const BlockLocation& location : locations) {
      const BlockReadResult block = read_block(file_system, stream, location);
      if (block) results.emplace_back(location.entry, block->has_value());
    }
    return [this, stream, results](Instant now) {
      block_retry_time_ = now + kRetryDelay;
      for (const auto& [entry, is_intact] : results) {
        const IndexEntry* current = find_same_entry(index_.get_unreadable(stream), entry);
        if (current != nullptr && !is_intact) quarantine_entry(stream, IndexEntry(*current), true);
        if (!is_intact) continue;
        if (current == nullptr) current = find_same_entry(index_.get_damaged(stream), entry);
        if (current == nullptr) continue;
        index_.restore_entry(stream, current->range);
        changed_streams_.insert(stream);
        block_retry_time_ = now;
      }
    };
  });
}

void LogMonitor::start_segment_retry() {
  std::vector<SegmentId> segments;
  segments.reserve(incomplete_segments_.size());
  for (const auto& [number, state] : incomplete_segments_) segments.push_back(index_.get_segments().at(number).id);
  std::reverse(segments.begin(), segments.end());
  segment_retry_time_ = kNever;
  disk_.submit(DiskQueue::kRead, [this, segments](FileSystem& file_system) {
    std::vector<SegmentContents> loaded;
    if (const Result<std::vector<FileInfo>> files = file_system.list_files()) {
      for (const SegmentId& segment : segments) loaded.push_back(load_segment(file_system, *files, segment));
    }
    return [this, loaded = std::move(loaded)](Instant now) {
      for (const SegmentContents& contents : loaded) add_segment(contents);
      segment_retry_delay_ = std::clamp(segment_retry_delay_ * 5 / 4, kRetryDelay, kMaxSegmentRetryDelay);
      segment_retry_time_ = now + segment_retry_delay_;
    };
  });
}

void LogMonitor::start_file_check() {
  std::vector<SegmentUsage> segments;
  for (const auto& [number, usage] : index_.get_segments()) {
    if (usage.entry_count > 0) segments.push_back(usage);
  }
  is_checking_files_ = true;
  file_check_time_ = kNever;
  disk_.submit(DiskQueue::kRead, [this, segments = std::move(segments)](FileSystem& file_system) {
    std::map<uint64_t, uint64_t> file_sizes;  // Of the segments that have shrunk.
    if (const Result<std::vector<FileInfo>> files = file_system.list_files()) {
      for (const SegmentUsage& usage : segments) {
        const uint64_t size = find_file_size(*files, usage.id.get_log_name()).value_or(0);
        if (size < usage.size) file_sizes[usage.id.number] = size;
      }
    }
    return [this, file_sizes, count = static_cast<int64_t>(segments.size())](Instant now) {
      is_checking_files_ = false;
      file_check_time_ = std::min(file_check_time_, now + kMinFileCheckInterval + count * kFileCheckIntervalPerSegment);
      if (!file_sizes.empty()) quarantine_segment_tails(file_sizes);
    };
  });
}

// `file_sizes` is by segment number.
void LogMonitor::quarantine_segment_tails(const std::map<uint64_t, uint64_t>& file_sizes) {
  std::vector<std::pair<StreamKey, IndexEntry>> lost_entries;
  for (const auto* streams : {&index_.get_streams(), &index_.get_unreadable_streams()}) {
    for (const auto& [stream, entries] : *streams) {
      for (const IndexEntry* entry = entries.find_entry(0); entry != nullptr;
           entry = entries.find_entry(entry->range.end)) {
        const auto size = file_sizes.find(entry->segment_number);
        if (size != file_sizes.end() && uint64_t{entry->offset} + entry->size > size->second)
          lost_entries.emplace_back(stream, *entry);
      }
    }
  }
  for (const auto& [stream, entry] : lost_entries) quarantine_entry(stream, entry, true);
  for (const auto& [number, size] : file_sizes) {
    const auto segment = index_.get_segments().find(number);
    if (segment != index_.get_segments().end()) index_.set_segment_size(segment->second.id, size);
  }
}

}  // namespace feedrelay
