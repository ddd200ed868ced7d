// A disk in memory and in virtual time, with faults, for the simulator and for tests.
#pragma once

#include <limits>
#include <map>
#include <memory>

#include "archive/storage/disk.h"
#include "core/base/random.h"

namespace feedrelay {

// Hardware whose bandwidth the jobs of one or more file systems share equally. All must run on one thread.
struct SimulatedDevice {
  DataRate bandwidth;  // Of reads and syncs together. Buffered writes take none.
  Instant idle_time = kLongAgo;
};

// May be changed at any time.
struct DiskConditions {
  Duration minimum_latency = 1ms;  // Of one job.
  Duration maximum_latency = 10ms;
  uint64_t capacity_bytes = std::numeric_limits<uint64_t>::max();
  // A failed sync leaves the data readable but never durable, as Linux does: a later sync does not help.
  double sync_failure_fraction = 0;
  double read_failure_fraction = 0;
  // Syncs succeed without effect. Shows that a power loss test can fail.
  bool ignores_syncs = false;
  Duration sync_latency{};                  // Added to a job for each of its syncs.
  std::shared_ptr<SimulatedDevice> device;  // Null for unlimited bandwidth.
  bool syncs_hole_punches = false;          // Each then adds `sync_latency`.
};

struct DiskUsage {
  uint64_t transferred_bytes = 0;
  int sync_count = 0;
};

// The state that outlives a process. To wipe the disk, make a new one; to keep an old state for later, copy it.
class SimulatedFileSystem final : public FileSystem {
 public:
  explicit SimulatedFileSystem(uint64_t seed) : random_(seed) {}

  DiskConditions conditions;

  // Each unsynced sector is kept, zeroed or garbled, files lose part of their unsynced tails, and a suffix of the
  // unsynced directory changes is undone. Destroy the node that uses the disk first.
  void lose_power();
  // Inverts up to `size` consecutive bytes at a random position of a random file. Returns false if all are empty.
  bool corrupt_bytes(size_t size);
  // After `count` more calls, every call fails without effect, as if the process had died.
  void set_remaining_calls(uint64_t count) { remaining_calls_ = count; }
  uint64_t get_used_bytes() const;
  // Since the last call.
  DiskUsage take_usage() { return std::exchange(usage_, {}); }
  Random& get_random() { return random_; }

  Result<std::vector<FileInfo>> list_files() override;
  Result<Buffer> read(const std::string& name, Extent extent) override;
  Result<> write(const std::string& name, uint64_t offset, Bytes bytes, Durability durability) override;
  Result<> sync(const std::string& name) override;
  Result<> sync_directory() override;
  Result<> truncate(const std::string& name, uint64_t size) override;
  Result<> punch_hole(const std::string& name, Extent extent) override;
  Result<> rename(const std::string& old_name, const std::string& new_name) override;
  Result<> remove(const std::string& name) override;

 private:
  struct File {
    Buffer bytes;
    uint64_t synced_size = 0;
    uint64_t punched_bytes = 0;
    std::vector<Extent> volatile_extents;  // Written before a failed sync.
  };
  using Directory = std::map<std::string, uint64_t>;  // From name to inode number.

  Result<> begin_call();
  Result<File*> open_file(const std::string& name);
  void record_directory_change();
  void release_unlinked_files();
  void tear_file(File& file);

  Random random_;
  DiskUsage usage_;
  uint64_t remaining_calls_ = std::numeric_limits<uint64_t>::max();
  uint64_t next_inode_ = 0;
  std::map<uint64_t, File> files_;
  Directory directory_;
  // The synced directory, followed by its state after each later change.
  std::vector<Directory> directory_history_{1};
};

// One process's access to `file_system`. Destruction is SIGKILL: the current write job stops at a random call.
std::unique_ptr<Disk> make_simulated_disk(std::shared_ptr<SimulatedFileSystem> file_system);

}  // namespace feedrelay
