// Opens a file system on another thread, so that a disk that hangs from the start does not block the caller.
#pragma once

#include <memory>

#include "archive/storage/disk.h"

namespace feedrelay {

using FileSystemOpener = std::function<Result<std::unique_ptr<FileSystem>>()>;

// Returns the error of `open_file_system` if it fails within `timeout`. Otherwise each call on the result waits until
// it has finished, and fails with its error. It may outlive the result, and must not return null.
Result<std::unique_ptr<FileSystem>> open_deferred_file_system(FileSystemOpener open_file_system, Duration timeout);

// Each call on the result first calls `open_file_system`, until that has succeeded once, and fails with its error.
std::unique_ptr<FileSystem> make_reopening_file_system(FileSystemOpener open_file_system);

}  // namespace feedrelay
