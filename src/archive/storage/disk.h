// The boundary between storage code and its host. Protocol code submits jobs, which make blocking file system calls
// elsewhere, and receives their completions on its own thread.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/error.h"
#include "core/base/units.h"

namespace feedrelay {

// Synced writes start and end at multiples of this size, so that no write touches a sector of an earlier one.
inline constexpr size_t kSectorBytes = 4096;

constexpr uint64_t align_to_sector(uint64_t size) { return (size + kSectorBytes - 1) / kSectorBytes * kSectorBytes; }

struct FileInfo {
  std::string name;
  uint64_t size = 0;
};

struct Extent {
  uint64_t offset = 0;
  uint64_t size = 0;
};

enum class Durability : uint8_t { kBuffered, kSynced };

// One flat directory. A file's contents survive power loss once they are synced, and its name once the directory is.
class FileSystem {
 public:
  virtual ~FileSystem() = default;
  // Sorted by name.
  virtual Result<std::vector<FileInfo>> list_files() = 0;
  // Returns fewer bytes than `extent.size` only at the end of the file.
  virtual Result<Buffer> read(const std::string& name, Extent extent) = 0;
  // Only appends. At offset 0, it creates the file.
  virtual Result<> write(const std::string& name, uint64_t offset, Bytes bytes, Durability durability) = 0;
  // As one write of the concatenation of `parts`.
  virtual Result<> write_parts(const std::string& name, uint64_t offset, std::span<const Bytes> parts,
                               Durability durability) {
    Buffer bytes;
    for (const Bytes part : parts) bytes.insert(bytes.end(), part.begin(), part.end());
    return write(name, offset, bytes, durability);
  }
  virtual Result<> sync(const std::string& name) = 0;
  virtual Result<> sync_directory() = 0;
  virtual Result<> truncate(const std::string& name, uint64_t size) = 0;
  // Frees `extent`, which then reads as zeros.
  virtual Result<> punch_hole(const std::string& name, Extent extent) = 0;
  virtual Result<> rename(const std::string& old_name, const std::string& new_name) = 0;
  // Succeeds if the file does not exist.
  virtual Result<> remove(const std::string& name) = 0;
};

// After power loss, `name` has either its old contents or `bytes`.
inline Result<> replace_file(FileSystem& file_system, const std::string& name, const std::string& temporary_name,
                             Bytes bytes) {
  return file_system.remove(temporary_name)
      .and_then([&] { return file_system.write(temporary_name, 0, bytes, Durability::kSynced); })
      .and_then([&] { return file_system.rename(temporary_name, name); })
      .and_then([&] { return file_system.sync_directory(); });
}

enum class DiskQueue : uint8_t {
  kWrite,  // Jobs run one at a time, and complete in the order of submission.
  kRead,   // Jobs run concurrently with each other and with writes.
};

// Owned and polled by one node.
class Disk {
 public:
  using Completion = std::function<void(Instant now)>;
  // May run on another thread, so it must not use the node's state. Its completion, which may be empty, can.
  using Job = std::function<Completion(FileSystem& file_system)>;

  // Destruction calls no completion.
  virtual ~Disk() = default;
  virtual void submit(DiskQueue queue, Job job) = 0;
  // Calls the completions of finished jobs.
  virtual void run_completions(Instant now) = 0;
  // When to call run_completions next. Call it after submitting jobs.
  virtual Instant get_deadline(Instant now) = 0;
};

}  // namespace feedrelay
