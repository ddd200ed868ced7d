#include "storage/segment_log.h"

#include <algorithm>

#include "storage/log_recovery.h"

namespace feedrelay {
namespace {

// Above this, queued copies of saved packets are dropped.
constexpr size_t kEvictionBytes = size_t{384} << 20;
// Together, these two keep offsets within 32 bits.
constexpr size_t kMaxPendingBytes = size_t{1} << 30;
constexpr uint64_t kMaxSegmentBytes = uint64_t{2} << 30;
constexpr Duration kPauseAfterFailure = 1s;
constexpr Duration kStallTime = 2s;
// Above the duration to which background writes extend a commit.
constexpr Duration kSlowWriteTime = 500ms;
constexpr Duration kCongestionHoldTime = 1s;

struct BlockLocation {
  SegmentId segment;
  IndexEntry entry;
};

std::optional<PacketRun> read_block(FileSystem& file_system, const StreamKey& stream, const BlockLocation& location) {
  const IndexEntry& entry = location.entry;
  const auto read_bytes = [&] { return file_system.read(location.segment.get_log_name(), {entry.offset, entry.size}); };
  Result<Buffer> bytes = read_bytes();
  if (!bytes) bytes = read_bytes();
  if (!bytes) return std::nullopt;
  auto block = decode_frame_body<StoredBlock>(find_frame_body(*bytes, {location.segment.salt, entry.offset}));
  if (!block || block->stream != stream || intersect_ranges(block->run.get_range(), entry.range) != entry.range) {
    return std::nullopt;
  }
  return std::move(block->run);
}

// Frees whole sectors only, because the first and the last may be shared with other blocks.
void punch_blocks(FileSystem& file_system, SegmentId segment, const std::vector<Extent>& blocks) {
  RangeSet offsets;
  for (const Extent& block : blocks) offsets.add(SequenceRange{block.offset, block.offset + block.size});
  for (const SequenceRange& range : offsets.get_ranges()) {
    const SequenceRange sectors{align_to_sector(range.begin), range.end / kSectorBytes * kSectorBytes};
    if (!sectors.is_empty()) file_system.punch_hole(segment.get_log_name(), {sectors.begin, sectors.get_size()});
  }
}

}  // namespace

SegmentLog::SegmentLog(Disk& disk, const LogOptions& options, uint64_t seed)
    : disk_(disk), options_(options), queue_(options.write_policy) {
  FEEDRELAY_CHECK(options.segment_bytes <= kMaxSegmentBytes && options.max_pending_bytes <= kMaxPendingBytes);
  disk_.submit(DiskQueue::kWrite, [this, seed](FileSystem& file_system) -> Disk::Completion {
    return [this, seed, recovered = recover_log(file_system)](Instant /*now*/) mutable {
      if (!recovered) {
        open_error_ = recovered.error();
        return;
      }
      index_ = std::move(recovered->index);
      counters_.damaged_blocks = recovered->damaged_block_count;
      writer_ = std::make_shared<SegmentWriter>(recovered->next_segment_number, options_.segment_bytes,
                                                options_.durability, seed);
      for (const auto& [stream, stream_index] : index_.get_streams()) changed_streams_.insert(stream);
      if (options_.durability == Durability::kSynced) return;
      for (const auto& [number, usage] : index_.get_segments()) removed_blocks_.try_emplace(number);
    };
  });
}

std::optional<Error> SegmentLog::find_stall(Instant now) const {
  if (!write_start_time_ || now - *write_start_time_ < kStallTime) return std::nullopt;
  return Error{fmt::format("a write of {} bytes has not finished after {:.0f} s", writing_bytes_,
                           to_seconds(now - *write_start_time_))};
}

bool SegmentLog::is_congested(Instant now) const {
  return now - write_start_time_.value_or(now) > kSlowWriteTime || now - slow_write_time_ < kCongestionHoldTime;
}

bool SegmentLog::is_accepting() const {
  return !open_error_ && !is_pausing_ && get_pending_bytes() < options_.max_pending_bytes &&
         index_.get_file_bytes() + get_pending_bytes() < options_.max_bytes;
}

bool SegmentLog::append(const StreamKey& stream, std::optional<Sequence> epoch_start, PacketRun run, Duration age) {
  if (!is_accepting()) return false;
  const RangeSet ranges = RangeSet{run.get_range()}
                              .get_difference(index_.get_stream(stream).get_held())
                              .get_difference(get_pending(stream));
  if (ranges.is_empty()) return true;
  pending_[stream].add(ranges);
  queue_.add_packets(stream, epoch_start, std::move(run), ranges, age);
  return true;
}

const RangeSet& SegmentLog::get_pending(const StreamKey& stream) const {
  static const RangeSet empty_set;
  const auto found = pending_.find(stream);
  return found == pending_.end() ? empty_set : found->second;
}

Instant SegmentLog::poll(Instant now) {
  if (!is_open()) return kNever;
  queue_.stamp_blocks(now);
  if (get_pending_bytes() > kEvictionBytes && now >= eviction_time_) {
    eviction_time_ = now + options_.commit_interval;
    forget_pending(queue_.evict_saved_blocks(now, kEvictionBytes - std::min(kEvictionBytes, writing_bytes_)));
  }
  if (write_start_time_) return !queue_.is_empty() && now < next_commit_time_ ? next_commit_time_ : kNever;
  free_removed_blocks();
  if (now < next_commit_time_) return is_pausing_ || !queue_.is_empty() ? next_commit_time_ : kNever;
  is_pausing_ = false;
  if (!queue_.is_empty()) start_commit(now);
  return kNever;
}

void SegmentLog::start_commit(Instant now) {
  next_commit_time_ = now + options_.commit_interval;
  write_start_time_ = now;
  const size_t queued_bytes = queue_.get_byte_size();
  std::vector<StoredBlock> blocks = queue_.take_commit(now);
  writing_bytes_ = queued_bytes - queue_.get_byte_size();
  disk_.submit(DiskQueue::kWrite,
               [this, writer = writer_, blocks = std::move(blocks)](FileSystem& file_system) mutable {
                 Result<Commit> commit = writer->write_blocks(file_system, blocks);
                 return [this, blocks = std::move(blocks), commit = std::move(commit)](Instant finish_time) {
                   finish_commit(finish_time, blocks, commit);
                 };
               });
}

// Returns the number of packets.
uint64_t SegmentLog::forget_pending(const std::vector<StoredBlock>& blocks) {
  uint64_t packet_count = 0;
  for (const StoredBlock& block : blocks) {
    const auto pending = pending_.find(block.stream);
    pending->second.remove(block.run.get_range());
    if (pending->second.is_empty()) pending_.erase(pending);
    packet_count += block.run.get_range().get_size();
  }
  return packet_count;
}

void SegmentLog::finish_commit(Instant now, const std::vector<StoredBlock>& blocks, const Result<Commit>& commit) {
  if (now - *write_start_time_ > kSlowWriteTime || queue_.is_behind()) slow_write_time_ = now;
  queue_.record_write_time(now - *write_start_time_);
  write_start_time_.reset();
  writing_bytes_ = 0;
  const uint64_t packet_count = forget_pending(blocks);
  if (!commit) counters_.dropped_packets += packet_count;
  if (!commit) return record_failure(now, commit.error());
  write_error_.reset();
  ++counters_.commits;
  // No acknowledgement depends on an index file, so commits do not wait for its sync.
  if (commit->closed_segment && options_.durability == Durability::kSynced) {
    disk_.submit(DiskQueue::kRead, [name = commit->closed_segment->get_index_name()](FileSystem& file_system) {
      file_system.sync(name);
      return nullptr;
    });
  }
  index_.set_segment_size(commit->segment, commit->segment_size);
  for (const BlockSummary& block : commit->blocks) {
    index_.add_block(commit->segment.number, block);
    changed_streams_.insert(block.stream);
  }
}

// Uses the read queue, so that a slow sync does not delay the writes that protect against SIGKILL.
void SegmentLog::start_sync() {
  const auto& segments = index_.get_segments();
  if (is_syncing_ || segments.empty()) return;
  std::vector<SegmentId> unsynced;
  for (auto segment = segments.lower_bound(first_unsynced_segment_); segment != segments.end(); ++segment) {
    unsynced.push_back(segment->second.id);
  }
  first_unsynced_segment_ = segments.rbegin()->first;
  is_syncing_ = true;
  disk_.submit(DiskQueue::kRead, [this, unsynced](FileSystem& file_system) {
    std::map<uint64_t, Error> errors;
    for (const SegmentId& segment : unsynced) {
      const Result<> synced =
          file_system.sync(segment.get_log_name()).and_then([&] { return file_system.sync_directory(); });
      if (!synced) errors[segment.number] = synced.error();
    }
    return [this, errors](Instant now) {
      is_syncing_ = false;
      for (const auto& [number, error] : errors) {
        if (index_.get_segments().contains(number)) record_failure(now, error);  // Otherwise it was removed meanwhile.
      }
    };
  });
}

void SegmentLog::record_failure(Instant now, const Error& error) {
  ++counters_.write_failures;
  write_error_ = error;
  is_pausing_ = true;
  next_commit_time_ = now + kPauseAfterFailure;
}

void SegmentLog::read(const StreamKey& stream, SequenceRange range, ReadCallback callback) {
  read_and_process(stream, range, [callback = std::move(callback)](std::vector<PacketRun> runs) mutable {
    return [callback = std::move(callback), runs = std::move(runs)](Instant now) mutable {
      callback(now, std::move(runs));
    };
  });
}

void SegmentLog::read_and_process(const StreamKey& stream, SequenceRange range, ReadProcessor process) {
  std::vector<BlockLocation> locations;
  const StreamIndex& stream_index = index_.get_stream(stream);
  for (const IndexEntry* entry = stream_index.find_entry(range.begin);
       entry != nullptr && !intersect_ranges(entry->range, range).is_empty();
       entry = stream_index.find_entry(entry->range.end)) {
    locations.push_back({index_.get_segments().at(entry->segment_number).id, *entry});
  }
  disk_.submit(DiskQueue::kRead, [this, stream, range, locations = std::move(locations),
                                  process = std::move(process)](FileSystem& file_system) {
    std::vector<PacketRun> runs;
    std::vector<IndexEntry> damaged;
    for (const BlockLocation& location : locations) {
      if (std::optional<PacketRun> run = read_block(file_system, stream, location)) {
        runs.emplace_back(std::move(*run)).trim(intersect_ranges(range, location.entry.range));
      } else {
        damaged.push_back(location.entry);
      }
    }
    return [this, stream, damaged, completion = process(std::move(runs))](Instant now) {
      for (const IndexEntry& entry : damaged) drop_damaged_entry(stream, entry);
      completion(now);
    };
  });
}

// The block stays on an archive's disk: only an operator's deletion frees anything there.
void SegmentLog::drop_damaged_entry(const StreamKey& stream, const IndexEntry& entry) {
  const IndexEntry* current = index_.get_stream(stream).find_entry(entry.range.begin);
  if (current == nullptr || current->segment_number != entry.segment_number || current->offset != entry.offset) return;
  index_.remove_range(stream, current->range);
  ++counters_.damaged_blocks;
  changed_streams_.insert(stream);
  if (options_.durability == Durability::kBuffered) removed_blocks_.try_emplace(entry.segment_number);
}

void SegmentLog::remove(const StreamKey& stream, const RangeSet& ranges) {
  for (const SequenceRange& range : ranges.get_ranges()) {
    for (const IndexEntry& entry : index_.remove_range(stream, range)) {
      removed_blocks_[entry.segment_number].push_back({entry.offset, entry.size});
    }
  }
}

// Called only between commits, when the index counts every block of the open segment.
void SegmentLog::free_removed_blocks() {
  for (auto& [number, blocks] : std::exchange(removed_blocks_, {})) {
    const SegmentUsage usage = index_.get_segments().at(number);
    if (usage.entry_count == 0) {
      index_.remove_segment(number);
      disk_.submit(DiskQueue::kWrite, [writer = writer_, usage](FileSystem& file_system) {
        writer->remove_segment(file_system, usage.id);
        return nullptr;
      });
    } else if (options_.durability == Durability::kSynced) {
      disk_.submit(DiskQueue::kWrite, [usage, blocks = std::move(blocks)](FileSystem& file_system) {
        punch_blocks(file_system, usage.id, blocks);
        return nullptr;
      });
    }
  }
}

}  // namespace feedrelay
