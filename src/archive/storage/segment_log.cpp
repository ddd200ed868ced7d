#include "archive/storage/segment_log.h"

#include <algorithm>

#include "archive/storage/block_reader.h"
#include "archive/storage/log_recovery.h"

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
constexpr size_t kMaxProbeBytes = size_t{8} << 20;
// Commits wait for a job that frees space, so it punches at most this many holes, which takes about 30 ms.
constexpr uint64_t kMaxFreeingCost = 128;
// Removing a file costs as much as one hole, plus one for each of these.
constexpr uint64_t kRemovedBytesPerCost = uint64_t{4} << 20;

struct FreedSpace {
  SegmentId segment;
  std::optional<std::vector<SequenceRange>> offsets;  // Nullopt for the whole segment.
};

// Frees whole sectors only, because the first and the last may be shared with other blocks.
void punch_blocks(FileSystem& file_system, SegmentId segment, const std::vector<SequenceRange>& offsets) {
  for (const SequenceRange& range : offsets) {
    const SequenceRange sectors{align_to_sector(range.begin), range.end / kSectorBytes * kSectorBytes};
    if (!sectors.is_empty()) file_system.punch_hole(segment.get_log_name(), {sectors.begin, sectors.get_size()});
  }
}

}  // namespace

SegmentLog::SegmentLog(Disk& disk, const LogOptions& options, uint64_t seed)
    : disk_(disk),
      options_(options),
      seed_(seed),
      monitor_(disk, index_, changed_streams_, options.durability == Durability::kSynced),
      queue_(options.write_policy) {
  FEEDRELAY_CHECK(options.segment_bytes <= kMaxSegmentBytes && options.max_pending_bytes <= kMaxPendingBytes);
  start_recovery();
}

void SegmentLog::start_recovery() {
  recovery_time_ = kNever;
  disk_.submit(DiskQueue::kWrite, [this](FileSystem& file_system) -> Disk::Completion {
    Result<std::vector<SegmentContents>> loaded = load_segments(file_system);
    const bool has_unknown_format = !loaded && has_unknown_segment_format(file_system);
    return [this, segments = std::move(loaded), has_unknown_format](Instant now) mutable {
      has_unknown_format_ = has_unknown_format;
      if (!segments) {
        open_error_ = segments.error();
        recovery_time_ = now + kPauseAfterFailure;
        return;
      }
      open_error_.reset();
      const uint64_t next_number = segments->empty() ? 1 : segments->front().segment.number + 1;
      writer_ = std::make_shared<SegmentWriter>(next_number, options_.segment_bytes, options_.durability, seed_);
      // Newest first, so that a repaired copy hides the damaged one.
      for (SegmentContents& contents : *segments) monitor_.add_segment(std::exchange(contents, {}));
    };
  });
}

LogCounters SegmentLog::get_counters() const {
  LogCounters counters = counters_;
  counters.damaged_blocks = monitor_.get_damaged_count();
  counters.read_failures = monitor_.get_read_failure_count();
  return counters;
}

std::optional<Error> SegmentLog::find_stall(Instant now) const {
  if (!write_start_time_ || now - *write_start_time_ < kStallTime) return std::nullopt;
  return Error{fmt::format("a write of {} bytes has not finished after {:.0f} s", writing_bytes_,
                           to_seconds(now - *write_start_time_))};
}

bool SegmentLog::are_reads_stalled(Instant now) const {
  return read_count_ > 0 && now - read_progress_time_ > kStallTime;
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
  if (read_count_ > 0) read_progress_time_ = std::min(read_progress_time_, now);
  if (now >= recovery_time_) start_recovery();
  if (!is_open()) return recovery_time_;
  for (const uint64_t number : monitor_.take_loaded_segments()) {
    if (options_.durability == Durability::kBuffered) removed_blocks_.try_emplace(number);
  }
  const Instant write_deadline = poll_writes(now);
  return std::min(write_deadline, monitor_.poll(now));
}

Instant SegmentLog::poll_writes(Instant now) {
  queue_.stamp_blocks(now);
  if (get_pending_bytes() > kEvictionBytes && now >= eviction_time_) {
    eviction_time_ = now + options_.commit_interval;
    forget_pending(queue_.evict_saved_blocks(now, kEvictionBytes - std::min(kEvictionBytes, writing_bytes_)));
  }
  if (write_start_time_) return !queue_.is_empty() && now < next_commit_time_ ? next_commit_time_ : kNever;
  free_removed_blocks();
  if (now < next_commit_time_) return is_pausing_ || !queue_.is_empty() ? next_commit_time_ : kNever;
  is_pausing_ = false;
  if (!queue_.is_empty()) {
    start_commit(now);
  } else if (write_error_) {
    if (now < next_commit_time_ + kPauseAfterFailure) return next_commit_time_ + kPauseAfterFailure;
    start_probe(now);
  }
  return kNever;
}

// Without packets to write, nothing else would show that the disk works again.
void SegmentLog::start_probe(Instant now) {
  write_start_time_ = next_commit_time_ = now;
  const size_t size = std::clamp(failed_write_bytes_, kSectorBytes, kMaxProbeBytes);
  disk_.submit(DiskQueue::kWrite, [this, size](FileSystem& file_system) {
    return [this, written = probe_disk(file_system, size)](Instant /*now*/) {
      write_start_time_.reset();
      write_error_ = written ? std::nullopt : std::optional(written.error());
    };
  });
}

void SegmentLog::start_commit(Instant now) {
  next_commit_time_ = now + options_.commit_interval;
  write_start_time_ = now;
  const size_t queued_bytes = queue_.get_byte_size();
  writing_blocks_ = std::make_shared<const std::vector<StoredBlock>>(queue_.take_commit(now));
  writing_bytes_ = queued_bytes - queue_.get_byte_size();
  disk_.submit(DiskQueue::kWrite, [this, writer = writer_, blocks = writing_blocks_](FileSystem& file_system) {
    return [this, commit = writer->write_blocks(file_system, *blocks)](Instant finish_time) {
      finish_commit(finish_time, *std::exchange(writing_blocks_, nullptr), commit);
    };
  });
}

std::vector<PacketRun> SegmentLog::copy_pending(const StreamKey& stream, SequenceRange range) const {
  std::vector<PacketRun> runs;
  const auto copy_block = [&](const StoredBlock& block) {
    if (block.stream == stream && !intersect_ranges(block.run.get_range(), range).is_empty())
      runs.emplace_back(block.run).trim(range);
  };
  if (writing_blocks_ != nullptr) std::ranges::for_each(*writing_blocks_, copy_block);
  queue_.visit_blocks(copy_block);
  std::ranges::sort(runs, {}, [](const PacketRun& run) { return run.get_range().begin; });
  return runs;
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
  if (!commit) failed_write_bytes_ = writing_bytes_;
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
    monitor_.record_replacement(block.stream, block.range);
    index_.add_block(commit->segment.number, block);
    if (options_.durability == Durability::kSynced) verified_.add_range(now, block.stream, block.range);
    changed_streams_.insert(block.stream);
  }
}

// Uses the read queue, so that a slow sync does not delay the writes that protect against SIGKILL.
void SegmentLog::start_sync() {
  const auto& segments = index_.get_segments();
  if (is_syncing_) return;
  synced_commit_count_ = counters_.commits;
  if (segments.empty()) return;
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
  verified_.clear();
  monitor_.request_file_check();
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
  ++read_count_;
  disk_.submit(DiskQueue::kRead, [this, stream, range, locations = std::move(locations),
                                  process = std::move(process)](FileSystem& file_system) {
    std::vector<PacketRun> runs;
    RangeSet intact;
    std::vector<std::pair<IndexEntry, std::optional<Error>>> failures;
    for (const BlockLocation& location : locations) {
      BlockReadResult block = read_block(file_system, stream, location);
      if (block && *block) {
        runs.emplace_back(std::move(**block)).trim(intersect_ranges(range, location.entry.range));
        intact.add(location.entry.range);
      } else {
        failures.emplace_back(location.entry, block ? std::nullopt : std::optional(block.error()));
      }
    }
    return [this, stream, intact, failures, completion = process(std::move(runs))](Instant now) {
      --read_count_;
      read_progress_time_ = kNever;
      for (const auto& [entry, error] : failures) monitor_.record_failed_read(stream, entry, error);
      if (!failures.empty()) verified_.clear();
      if (options_.durability == Durability::kSynced) {
        for (const SequenceRange& part : intact.get_ranges()) verified_.add_range(now, stream, part);
      }
      completion(now);
    };
  });
}

void SegmentLog::remove(const StreamKey& stream, const RangeSet& ranges) {
  for (const SequenceRange& range : ranges.get_ranges()) {
    for (const IndexEntry& entry : index_.remove_range(stream, range)) {
      removed_blocks_[entry.segment_number].add(SequenceRange{entry.offset, uint64_t{entry.offset} + entry.size});
    }
  }
}

// Called only between commits, when the index counts every block of the open segment.
void SegmentLog::free_removed_blocks() {
  if (is_freeing_) return;
  std::vector<FreedSpace> spaces;
  for (uint64_t cost = 0; cost < kMaxFreeingCost && !removed_blocks_.empty();) {
    auto& [number, offsets] = *removed_blocks_.begin();
    const SegmentUsage usage = index_.get_segments().at(number);
    if (usage.entry_count == 0 && !monitor_.is_incomplete(number)) {
      index_.remove_segment(number);
      spaces.push_back({usage.id});
      cost += 1 + usage.size / kRemovedBytesPerCost;
    } else if (options_.durability == Durability::kSynced && !offsets.is_empty()) {
      const auto ranges =
          std::span(offsets.get_ranges()).first(std::min(offsets.get_ranges().size(), kMaxFreeingCost - cost));
      spaces.push_back({usage.id, std::vector(ranges.begin(), ranges.end())});
      cost += ranges.size();
      offsets.remove(SequenceRange{0, ranges.back().end});
      if (!offsets.is_empty()) break;
    }
    removed_blocks_.erase(removed_blocks_.begin());
  }
  if (spaces.empty()) return;
  is_freeing_ = true;
  disk_.submit(DiskQueue::kWrite, [this, writer = writer_, spaces = std::move(spaces)](FileSystem& file_system) {
    for (const auto& [segment, offsets] : spaces)
      offsets ? punch_blocks(file_system, segment, *offsets) : writer->remove_segment(file_system, segment);
    return [this](Instant /*now*/) { is_freeing_ = false; };
  });
}

}  // namespace feedrelay
