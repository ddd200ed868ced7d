#include "archive/storage/simulated_disk.h"

#include <algorithm>
#include <deque>
#include <list>
#include <set>

namespace feedrelay {
namespace {

// A journal commits old directory changes by itself.
constexpr size_t kMaxUnsyncedDirectoryChanges = 8;
// The jobs on one device take turns of this length.
constexpr Duration kTransferSlice = 5ms;

void fill_extent(Buffer& bytes, Extent extent, uint8_t value) {
  if (extent.offset >= bytes.size()) return;
  std::fill_n(&bytes[extent.offset], std::min<uint64_t>(extent.size, bytes.size() - extent.offset), value);
}

class SimulatedDisk final : public Disk {
 public:
  explicit SimulatedDisk(std::shared_ptr<SimulatedFileSystem> file_system) : file_system_(std::move(file_system)) {}

  ~SimulatedDisk() override {
    if (writes_.empty() || is_writing_) return;
    file_system_->set_remaining_calls(file_system_->get_random().draw_index(5));
    writes_.front().job(*file_system_);
    file_system_->set_remaining_calls(std::numeric_limits<uint64_t>::max());
  }

  void submit(DiskQueue queue, Job job) override {
    (queue == DiskQueue::kWrite ? writes_ : reads_).push_back({std::move(job)});
  }

  void run_completions(Instant now) override {
    for (std::deque<PendingJob>* queue : {&writes_, &reads_}) {
      while (!queue->empty() && queue->front().finish_time <= now) {
        const Job job = std::move(queue->front().job);
        queue->pop_front();
        file_system_->take_usage();
        Completion completion = job(*file_system_);
        transfers_.push_back({std::move(completion), file_system_->take_usage(), now, queue == &writes_});
        is_writing_ |= queue == &writes_;
        advance_transfers(now);
      }
    }
    advance_transfers(now);
  }

  Instant get_deadline(Instant now) override {
    Instant deadline = std::min(is_writing_ ? kNever : start_jobs(now, writes_, 1), start_jobs(now, reads_, 16));
    for (const Transfer& transfer : transfers_) deadline = std::min(deadline, transfer.ready_time);
    return deadline;
  }

 private:
  struct PendingJob {
    Job job;
    Instant finish_time = kNever;
  };

  // A job that has had its effect, and completes once the device has spent the time for it.
  struct Transfer {
    Completion completion;
    DiskUsage remaining;
    Instant ready_time;
    bool is_write = false;
  };

  void advance_transfers(Instant now) {
    const DiskConditions& conditions = file_system_->conditions;
    for (auto next = transfers_.begin(); next != transfers_.end();) {
      const auto transfer = next++;
      if (transfer->ready_time > now) continue;
      DiskUsage& remaining = transfer->remaining;
      if (SimulatedDevice* const device = conditions.device.get();
          device != nullptr && remaining.transferred_bytes > 0) {
        const auto slice_bytes = static_cast<uint64_t>(device->bandwidth.get_bytes(kTransferSlice));
        const uint64_t size = std::min(remaining.transferred_bytes, slice_bytes + 1);
        remaining.transferred_bytes -= size;
        device->idle_time =
            std::max(now, device->idle_time) + device->bandwidth.get_duration(static_cast<double>(size));
        transfer->ready_time = device->idle_time;
      } else if (remaining.sync_count > 0 && conditions.sync_latency > 0s) {
        transfer->ready_time = now + std::exchange(remaining.sync_count, 0) * conditions.sync_latency;
      } else {
        if (transfer->is_write) is_writing_ = false;
        if (transfer->completion) transfer->completion(now);
        transfers_.erase(transfer);
      }
    }
  }

  Instant start_jobs(Instant now, std::deque<PendingJob>& queue, size_t concurrency) {
    const DiskConditions& conditions = file_system_->conditions;
    for (size_t index = 0; index < std::min(concurrency, queue.size()); ++index) {
      if (queue[index].finish_time != kNever) continue;
      queue[index].finish_time =
          now + file_system_->get_random().draw_duration(conditions.minimum_latency, conditions.maximum_latency);
    }
    return queue.empty() ? kNever : queue.front().finish_time;
  }

  const std::shared_ptr<SimulatedFileSystem> file_system_;
  std::deque<PendingJob> writes_;
  std::deque<PendingJob> reads_;
  std::list<Transfer> transfers_;
  bool is_writing_ = false;  // A write job is among `transfers_`.
};

}  // namespace

void SimulatedFileSystem::lose_power() {
  directory_ = directory_history_[random_.draw_index(directory_history_.size())];
  directory_history_ = {directory_};
  release_unlinked_files();
  for (auto& [inode, file] : files_) tear_file(file);
}

void SimulatedFileSystem::tear_file(File& file) {
  for (const Extent& extent : std::exchange(file.volatile_extents, {})) fill_extent(file.bytes, extent, 0);
  file.bytes.resize(file.synced_size + random_.draw_index(file.bytes.size() - file.synced_size + 1));
  for (uint64_t offset = file.synced_size; offset < file.bytes.size(); offset += kSectorBytes) {
    const uint64_t outcome = random_.draw_index(16);
    if (outcome < 2) fill_extent(file.bytes, {offset, kSectorBytes}, outcome == 0 ? 0 : 0xa5);
  }
  file.synced_size = file.bytes.size();
}

bool SimulatedFileSystem::corrupt_bytes(size_t size) {
  std::vector<Buffer*> candidates;
  for (const auto& [name, inode] : directory_) {
    if (!files_[inode].bytes.empty()) candidates.push_back(&files_[inode].bytes);
  }
  if (candidates.empty()) return false;
  Buffer& bytes = *candidates[random_.draw_index(candidates.size())];
  const size_t begin = random_.draw_index(bytes.size());
  for (size_t offset = begin; offset < std::min(bytes.size(), begin + size); ++offset) bytes[offset] ^= 0xff;
  return true;
}

uint64_t SimulatedFileSystem::get_used_bytes() const {
  uint64_t used_bytes = 0;
  for (const auto& [name, inode] : directory_) {
    const File& file = files_.at(inode);
    used_bytes += file.bytes.size() - std::min<uint64_t>(file.bytes.size(), file.punched_bytes);
  }
  return used_bytes;
}

Result<> SimulatedFileSystem::begin_call() {
  if (remaining_calls_ == 0) return make_error("the process was killed");
  --remaining_calls_;
  return {};
}

Result<SimulatedFileSystem::File*> SimulatedFileSystem::open_file(const std::string& name) {
  return begin_call().and_then([&]() -> Result<File*> {
    const auto entry = directory_.find(name);
    if (entry == directory_.end()) return make_error("cannot open {}: No such file or directory", name);
    return &files_[entry->second];
  });
}

void SimulatedFileSystem::record_directory_change() {
  directory_history_.push_back(directory_);
  if (directory_history_.size() <= kMaxUnsyncedDirectoryChanges + 1) return;
  directory_history_.erase(directory_history_.begin());
  release_unlinked_files();
}

void SimulatedFileSystem::release_unlinked_files() {
  std::set<uint64_t> linked_inodes;
  for (const Directory& directory : directory_history_) {
    for (const auto& [name, inode] : directory) linked_inodes.insert(inode);
  }
  std::erase_if(files_, [&](const auto& entry) { return !linked_inodes.contains(entry.first); });
}

Result<std::vector<FileInfo>> SimulatedFileSystem::list_files() {
  return begin_call().map([&] {
    std::vector<FileInfo> files;
    for (const auto& [name, inode] : directory_) files.push_back({name, files_[inode].bytes.size()});
    return files;
  });
}

Result<Buffer> SimulatedFileSystem::read(const std::string& name, Extent extent) {
  return open_file(name).and_then([&](const File* file) -> Result<Buffer> {
    if (random_.draw_fraction() < conditions.read_failure_fraction) {
      return make_error("cannot read {}: Input/output error", name);
    }
    const Bytes tail = Bytes(file->bytes).subspan(std::min<uint64_t>(extent.offset, file->bytes.size()));
    const Bytes bytes = tail.first(std::min<uint64_t>(extent.size, tail.size()));
    usage_.transferred_bytes += bytes.size();
    return Buffer(bytes.begin(), bytes.end());
  });
}

Result<> SimulatedFileSystem::write(const std::string& name, uint64_t offset, Bytes bytes, Durability durability) {
  if (auto begun = begin_call(); !begun) return begun;
  const auto [entry, is_new] = directory_.try_emplace(name, next_inode_++);
  File& file = files_[entry->second];
  if (is_new) record_directory_change();
  // Storage code only appends, which is all that lose_power models.
  FEEDRELAY_CHECK(offset >= file.bytes.size());
  const uint64_t free_bytes = conditions.capacity_bytes - std::min(conditions.capacity_bytes, get_used_bytes());
  const Bytes written = bytes.first(std::min<uint64_t>(bytes.size(), free_bytes));
  file.bytes.resize(offset);
  file.bytes.insert(file.bytes.end(), written.begin(), written.end());
  if (written.size() < bytes.size()) return make_error("cannot write {}: No space left on device", name);
  return durability == Durability::kSynced ? sync(name) : Result<>{};
}

Result<> SimulatedFileSystem::sync(const std::string& name) {
  return open_file(name).and_then([&](File* file) -> Result<> {
    if (conditions.ignores_syncs) return {};
    const Extent unsynced{file->synced_size, file->bytes.size() - file->synced_size};
    file->synced_size = file->bytes.size();
    usage_.transferred_bytes += unsynced.size;
    ++usage_.sync_count;
    if (random_.draw_fraction() >= conditions.sync_failure_fraction) return {};
    file->volatile_extents.push_back(unsynced);
    return make_error("cannot sync {}: Input/output error", name);
  });
}

Result<> SimulatedFileSystem::sync_directory() {
  return begin_call().map([&] {
    if (conditions.ignores_syncs) return;
    ++usage_.sync_count;
    directory_history_ = {directory_};
    release_unlinked_files();
  });
}

Result<> SimulatedFileSystem::truncate(const std::string& name, uint64_t size) {
  return open_file(name).map([&](File* file) {
    file->bytes.resize(size);
    file->synced_size = std::min(file->synced_size, size);
    std::erase_if(file->volatile_extents, [&](const Extent& extent) { return extent.offset >= size; });
  });
}

Result<> SimulatedFileSystem::punch_hole(const std::string& name, Extent extent) {
  return open_file(name).map([&](File* file) {
    fill_extent(file->bytes, extent, 0);
    file->punched_bytes += extent.size;
    usage_.sync_count += conditions.syncs_hole_punches ? 1 : 0;
  });
}

Result<> SimulatedFileSystem::rename(const std::string& old_name, const std::string& new_name) {
  return open_file(old_name).map([&](File* /*file*/) {
    directory_[new_name] = directory_.extract(old_name).mapped();
    record_directory_change();
  });
}

Result<> SimulatedFileSystem::remove(const std::string& name) {
  return begin_call().map([&] {
    if (directory_.erase(name) > 0) record_directory_change();
  });
}

std::unique_ptr<Disk> make_simulated_disk(std::shared_ptr<SimulatedFileSystem> file_system) {
  return std::make_unique<SimulatedDisk>(std::move(file_system));
}

}  // namespace feedrelay
