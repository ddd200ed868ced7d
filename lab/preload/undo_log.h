// The format of the undo log. The preload library appends a record before each change under the data directory and
// after each sync. To emulate a power loss, the launcher kills the process and undoes the changes that no sync covers.
#pragma once

#include <cstdint>

namespace feedrelay::lab {

// The canonical path of the directory whose changes are logged.
inline constexpr const char* kDataDirectoryVariable = "FEEDRELAY_LAB_DATA_DIRECTORY";
// The log of this process, on the data directory's file system. Backups of deleted files are created next to it.
inline constexpr const char* kUndoLogVariable = "FEEDRELAY_LAB_UNDO_LOG";
// If set, fsync and fdatasync succeed without effect, which shows that the lab detects a missing sync.
inline constexpr const char* kIgnoreSyncVariable = "FEEDRELAY_LAB_IGNORE_SYNC";

enum class UndoKind : uint64_t {
  kContent,  // The file had `old_size` bytes, and `length` bytes at `offset`: the data, or zeros if there is no data.
  kCreate,   // Data: the path.
  kRemove,   // Data: the path, NUL, and the backup's path, which is empty for a directory.
  kRename,   // Data: the old path, NUL, and the new path.
  kSync,     // Covers the earlier logs' records for `inode`, and those among the first `length` records of this log.
};

// Followed by `data_size` bytes.
struct UndoRecord {
  UndoKind kind = UndoKind::kContent;
  uint64_t inode = 0;  // The file or directory whose sync makes the change durable.
  uint64_t old_size = 0;
  uint64_t offset = 0;
  uint64_t length = 0;
  uint64_t data_size = 0;
};

}  // namespace feedrelay::lab
