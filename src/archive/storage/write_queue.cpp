#include "archive/storage/write_queue.h"

#include <algorithm>
#include <map>

#include "archive/storage/disk.h"

namespace feedrelay {
namespace {

// Background writes extend a commit to this duration, for which unsaved packets then wait twice.
constexpr Duration kTargetWriteTime = 300ms;
// So that background writes progress on a disk whose every sync takes longer than that.
constexpr double kMinBackgroundFraction = 1.0 / 32;
// 150 ms of a tournament.
constexpr size_t kMinCommitLimit = size_t{32} << 20;
// Twice the size gives this much more throughput where a commit spends half its time on fixed latency.
constexpr double kMinThroughputGain = 4.0 / 3;

}  // namespace

WriteQueue::WriteQueue(WritePolicy policy) : policy_(std::move(policy)), commit_limit_(kMinCommitLimit) {}

void WriteQueue::add_packets(const StreamKey& stream, std::optional<Sequence> epoch_start, PacketRun run,
                             const RangeSet& ranges, Duration age) {
  if (ranges == RangeSet{run.get_range()} && add_whole_run(stream, epoch_start, run, age)) return;
  StoredBlock* const last = find_open_block(stream);
  PacketRun* block = last != nullptr ? &last->run : nullptr;
  for (const PacketRecord record : run) {
    if (!ranges.contains(record.sequence)) continue;
    if (block == nullptr || block->get_range().end != record.sequence || block->get_byte_size() >= kTargetBlockBytes) {
      block = &entries_.emplace_back(Entry{{stream, epoch_start}, age}).block.run;
      if (ranges.get_ranges().size() == 1)
        block->reserve_bytes(std::min(run.get_byte_size(), kTargetBlockBytes + kSectorBytes));
    }
    byte_size_ -= block->get_byte_size();
    block->append(record);
    byte_size_ += block->get_byte_size();
  }
}

// The last block, if further packets of `stream` may join it. A policy judges a block by one queue time.
StoredBlock* WriteQueue::find_open_block(const StreamKey& stream) {
  if (entries_.empty() || entries_.back().block.stream != stream) return nullptr;
  return policy_ && entries_.back().queue_time != kNever ? nullptr : &entries_.back().block;
}

// The usual case of live packets. Returns false if `run` is too large for one block.
bool WriteQueue::add_whole_run(const StreamKey& stream, std::optional<Sequence> epoch_start, PacketRun& run,
                               Duration age) {
  const size_t size = run.get_byte_size();
  if (size > kMaxWholeRunBytes) return false;
  byte_size_ += size;
  StoredBlock* const last = find_open_block(stream);
  if (last != nullptr && last->run.get_range().end == run.get_range().begin &&
      last->run.get_byte_size() + size <= kMaxWholeRunBytes) {
    last->run.append(run);
  } else {
    entries_.push_back({{stream, epoch_start, std::move(run)}, age});
  }
  return true;
}

void WriteQueue::stamp_blocks(Instant now) {
  for (auto entry = entries_.rbegin(); entry != entries_.rend() && entry->queue_time == kNever; ++entry)
    entry->queue_time = now - entry->initial_age;
}

// Due blocks first, then the other unsaved ones, then the saved ones, each by age.
void WriteQueue::sort_entries(Instant now) {
  stamp_blocks(now);
  std::map<StreamKey, WritePriority> priorities;
  background_bytes_ = 0;
  for (Entry& entry : entries_) {
    const auto [found, is_new] = priorities.try_emplace(entry.block.stream);
    if (is_new) found->second = policy_(entry.block.stream);
    const Instant due_time = entry.queue_time + found->second.delay;
    entry.is_saved = found->second.unsaved.get_intersection({entry.block.run.get_range()}).is_empty();
    entry.due_time = entry.is_saved || due_time > now ? kNever : due_time;
    if (entry.due_time == kNever) background_bytes_ += entry.block.run.get_byte_size();
  }
  std::ranges::stable_sort(
      entries_, {}, [](const Entry& entry) { return std::tuple(entry.due_time, entry.is_saved, entry.queue_time); });
}

std::vector<StoredBlock> WriteQueue::take_entries(size_t begin, size_t min_bytes) {
  std::vector<StoredBlock> blocks;
  size_t end = begin;
  for (size_t taken_bytes = 0; end < entries_.size() && taken_bytes < min_bytes; ++end) {
    const size_t size = blocks.emplace_back(std::move(entries_[end].block)).run.get_byte_size();
    taken_bytes += size;
    byte_size_ -= size;
    if (policy_ && entries_[end].due_time == kNever) background_bytes_ -= size;
  }
  entries_.erase(entries_.begin() + static_cast<ptrdiff_t>(begin), entries_.begin() + static_cast<ptrdiff_t>(end));
  return blocks;
}

size_t WriteQueue::plan_commit_bytes(Instant now) {
  sort_entries(now);
  size_t size = 0;
  auto entry = entries_.begin();
  for (; entry != entries_.end() && entry->due_time != kNever && size < commit_limit_; ++entry)
    size += entry->block.run.get_byte_size();
  const auto due_bytes = static_cast<double>(size);
  spare_bytes_ += std::max(write_rate_.get_bytes(kTargetWriteTime) - due_bytes, due_bytes * kMinBackgroundFraction);
  for (; entry != entries_.end(); ++entry) {
    const size_t block_bytes = entry->block.run.get_byte_size();
    if (static_cast<double>(block_bytes) > spare_bytes_) return std::max<size_t>(size, 1);
    spare_bytes_ -= static_cast<double>(block_bytes);
    size += block_bytes;
  }
  spare_bytes_ = 0;
  return size;
}

std::vector<StoredBlock> WriteQueue::take_commit(Instant now) {
  const size_t queued_bytes = byte_size_;
  std::vector<StoredBlock> blocks = take_entries(0, policy_ ? plan_commit_bytes(now) : byte_size_);
  commit_bytes_ = queued_bytes - byte_size_;
  is_behind_ = byte_size_ > background_bytes_;
  return blocks;
}

// A disk that lacks bandwidth acknowledges sooner with small commits, and one with slow syncs needs large ones. While
// the log is behind, the limit therefore changes with each commit, towards the least size that loses no throughput.
void WriteQueue::record_write_time(Duration duration) {
  const DataRate rate{static_cast<double>(commit_bytes_) / to_seconds(std::max<Duration>(duration, 1ms))};
  const double ratio = rate.bytes_per_second / std::exchange(write_rate_, rate).bytes_per_second;
  const double gain = commit_bytes_ > std::exchange(written_bytes_, commit_bytes_) ? ratio : 1 / ratio;
  if (is_behind_) {
    commit_limit_ =
        commit_limit_ == kMinCommitLimit || gain > kMinThroughputGain ? 2 * commit_limit_ : commit_limit_ / 2;
  } else if (duration < kTargetWriteTime) {
    commit_limit_ = kMinCommitLimit;
  }
}

std::vector<StoredBlock> WriteQueue::evict_saved_blocks(Instant now, size_t max_bytes) {
  if (!policy_ || byte_size_ <= max_bytes) return {};
  sort_entries(now);
  const auto first_saved = std::ranges::find_if(entries_, &Entry::is_saved);
  return take_entries(static_cast<size_t>(first_saved - entries_.begin()), byte_size_ - max_bytes);
}

std::vector<StoredBlock> WriteQueue::take_other_blocks(const StreamKey& stream, const RangeSet& kept) {
  FEEDRELAY_CHECK(!policy_);
  const auto others = std::stable_partition(entries_.begin(), entries_.end(), [&](const Entry& entry) {
    return entry.block.stream != stream || !kept.get_intersection({entry.block.run.get_range()}).is_empty();
  });
  return take_entries(static_cast<size_t>(others - entries_.begin()), std::numeric_limits<size_t>::max());
}

}  // namespace feedrelay
