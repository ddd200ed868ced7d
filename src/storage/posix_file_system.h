// A directory of the host's file system.
#pragma once

#include <filesystem>
#include <memory>

#include "storage/disk.h"

namespace feedrelay {

enum class PageCache : uint8_t {
  kUse,
  kBypass,  // O_DIRECT for reads and for aligned, synced writes.
};

// Creates `directory` if necessary, and locks it until destruction. Returns null if another process holds the lock.
// The result is thread-safe. After an error, `is_disk_failure` tells whether the disk is full, read-only or failing, as
// opposed to `directory` being a wrong path.
Result<std::unique_ptr<FileSystem>> open_posix_file_system(const std::filesystem::path& directory, PageCache cache,
                                                           bool* is_disk_failure = nullptr);

}  // namespace feedrelay
