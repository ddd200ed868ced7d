// A directory of the host's file system.
#pragma once

#include <filesystem>
#include <memory>

#include "archive/storage/disk.h"

namespace feedrelay {

enum class PageCache : uint8_t {
  kUse,
  kBypass,  // O_DIRECT for reads and for aligned, synced writes.
};

// Creates `directory` if necessary, and locks it until destruction. Returns null if another process holds the lock.
// The result is thread-safe.
Result<std::unique_ptr<FileSystem>> open_posix_file_system(const std::filesystem::path& directory, PageCache cache);

}  // namespace feedrelay
