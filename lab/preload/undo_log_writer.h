// Appends to the undo log. Every function ignores files outside the data directory and is thread-safe.
#pragma once

#include <sys/types.h>

#include <cstdint>

namespace feedrelay::lab {

// Stands for the descriptor's current position.
inline constexpr off_t kCurrentOffset = -1;

// Call these before the change. Paths are relative to the descriptor `directory`, as for openat.
void log_write(int descriptor, off_t offset, uint64_t length);
void log_truncation(int descriptor, off_t new_size);
void log_open(int directory, const char* path, int flags);
void log_creation(int directory, const char* path);
void log_removal(int directory, const char* path);
void log_rename(int old_directory, const char* old_path, int new_directory, const char* new_path);

// Calls `sync` with `descriptor`, and logs its success.
int sync_and_log(int descriptor, int (*sync)(int));
// Call this after a write: it logs a sync if `descriptor` has O_SYNC or O_DSYNC.
void log_implicit_sync(int descriptor);

}  // namespace feedrelay::lab
