#include "lab/preload/undo_log_writer.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <mutex>
#include <optional>
#include <string>

#include "lab/preload/next_function.h"
#include "lab/preload/undo_log.h"

namespace feedrelay::lab {
namespace {

namespace fs = std::filesystem;

// Null in a process without an undo log.
const char* data_directory = nullptr;
const char* log_path = nullptr;
bool ignores_sync = false;
int log_descriptor = -1;
std::mutex log_mutex;
std::atomic<uint64_t> record_count{0};
std::atomic<uint64_t> backup_count{0};

// An incomplete log would make a power loss keep unsynced data, so every failure is fatal.
void check_success(bool is_success, const char* operation) {
  if (is_success) return;
  std::perror(operation);
  std::abort();
}

[[gnu::constructor]] void open_log() {
  log_path = std::getenv(kUndoLogVariable);
  if (log_path == nullptr) return;
  log_descriptor = CALL_NEXT(open, log_path, O_WRONLY | O_CREAT | O_EXCL | O_APPEND | O_CLOEXEC, 0600);
  check_success(log_descriptor >= 0, "creating the undo log");
  ignores_sync = std::getenv(kIgnoreSyncVariable) != nullptr;
  data_directory = std::getenv(kDataDirectoryVariable);
}

void append_record(UndoRecord record, std::string data = {}) {
  record.data_size = data.size();
  const std::array<iovec, 2> parts{{{&record, sizeof record}, {data.data(), data.size()}}};
  const std::lock_guard lock(log_mutex);
  const ssize_t written = CALL_NEXT(writev, log_descriptor, parts.data(), static_cast<int>(parts.size()));
  check_success(written == static_cast<ssize_t>(sizeof record + data.size()), "writing the undo log");
  ++record_count;
}

std::string get_descriptor_path(int descriptor) { return "/proc/self/fd/" + std::to_string(descriptor); }

bool is_in_data_directory(const fs::path& path) {
  return (path.native() + '/').starts_with(std::string(data_directory) + '/');
}

// The status of `descriptor`, if it is a file or directory whose changes are logged.
std::optional<struct stat> find_logged_status(int descriptor) {
  struct stat status {};
  if (data_directory == nullptr || fstat(descriptor, &status) != 0) return std::nullopt;
  if (!S_ISREG(status.st_mode) && !S_ISDIR(status.st_mode)) return std::nullopt;
  std::error_code error;
  if (!is_in_data_directory(fs::read_symlink(get_descriptor_path(descriptor), error))) return std::nullopt;
  return status;
}

struct Entry {
  std::string path;
  uint64_t parent_inode = 0;
  std::optional<struct stat> status;  // Empty if the entry does not exist.
};

// The directory entry that `path` names, if its parent's changes are logged.
std::optional<Entry> find_logged_entry(int directory, const char* path) {
  if (data_directory == nullptr) return std::nullopt;
  fs::path full_path = fs::path(directory == AT_FDCWD ? "." : get_descriptor_path(directory)) / path;
  if (!full_path.has_filename()) full_path = full_path.parent_path();
  std::error_code error;
  const fs::path parent = fs::canonical(full_path.parent_path(), error);
  struct stat status {};
  if (!is_in_data_directory(parent) || stat(parent.c_str(), &status) != 0) return std::nullopt;
  Entry entry{.path = parent / full_path.filename(), .parent_inode = status.st_ino};
  if (lstat(entry.path.c_str(), &status) == 0) entry.status = status;
  return entry;
}

// Logs the size of the file at `path`, and its bytes from `begin` up to `end`.
void log_content(const std::string& path, const struct stat& status, off_t begin, off_t end) {
  std::string data(std::max<off_t>(0, std::min(end, status.st_size) - begin), '\0');
  const UndoRecord record{.kind = UndoKind::kContent,
                          .inode = status.st_ino,
                          .old_size = static_cast<uint64_t>(status.st_size),
                          .offset = static_cast<uint64_t>(begin),
                          .length = data.size()};
  if (!data.empty()) {
    // The caller's descriptor may be write-only or use O_DIRECT.
    const int descriptor = CALL_NEXT(open, path.c_str(), O_RDONLY | O_CLOEXEC);
    check_success(pread(descriptor, data.data(), data.size(), begin) >= 0, "reading data for the undo log");
    close(descriptor);
    if (data.find_first_not_of('\0') == std::string::npos) data.clear();
  }
  append_record(record, std::move(data));
}

}  // namespace

void log_write(int descriptor, off_t offset, uint64_t length) {
  const auto status = find_logged_status(descriptor);
  if (!status) return;
  if (offset == kCurrentOffset) offset = lseek(descriptor, 0, SEEK_CUR);
  if ((fcntl(descriptor, F_GETFL) & O_APPEND) != 0) offset = status->st_size;
  log_content(get_descriptor_path(descriptor), *status, offset, offset + static_cast<off_t>(length));
}

void log_truncation(int descriptor, off_t new_size) {
  const auto status = find_logged_status(descriptor);
  if (status) log_content(get_descriptor_path(descriptor), *status, new_size, status->st_size);
}

void log_open(int directory, const char* path, int flags) {
  if ((flags & O_CREAT) != 0) log_creation(directory, path);
  if ((flags & O_TRUNC) == 0) return;
  const auto entry = find_logged_entry(directory, path);
  if (entry && entry->status) log_content(entry->path, *entry->status, 0, entry->status->st_size);
}

void log_creation(int directory, const char* path) {
  const auto entry = find_logged_entry(directory, path);
  if (entry && !entry->status) append_record({.kind = UndoKind::kCreate, .inode = entry->parent_inode}, entry->path);
}

void log_removal(int directory, const char* path) {
  const auto entry = find_logged_entry(directory, path);
  if (!entry || !entry->status) return;
  std::string backup_path;
  if (!S_ISDIR(entry->status->st_mode)) {
    backup_path = std::string(log_path) + ".backup-" + std::to_string(backup_count++);
    check_success(CALL_NEXT(link, entry->path.c_str(), backup_path.c_str()) == 0, "linking a backup for the undo log");
  }
  append_record({.kind = UndoKind::kRemove, .inode = entry->parent_inode}, entry->path + '\0' + backup_path);
}

void log_rename(int old_directory, const char* old_path, int new_directory, const char* new_path) {
  const auto old_entry = find_logged_entry(old_directory, old_path);
  const auto new_entry = find_logged_entry(new_directory, new_path);
  if (!old_entry || !old_entry->status || !new_entry) return;
  log_removal(new_directory, new_path);
  append_record({.kind = UndoKind::kRename, .inode = new_entry->parent_inode},
                old_entry->path + '\0' + new_entry->path);
}

int sync_and_log(int descriptor, int (*sync)(int)) {
  const auto status = find_logged_status(descriptor);
  if (!status) return sync(descriptor);
  if (ignores_sync) return 0;
  const uint64_t covered_count = record_count;
  const int result = sync(descriptor);
  if (result == 0) append_record({.kind = UndoKind::kSync, .inode = status->st_ino, .length = covered_count});
  return result;
}

void log_implicit_sync(int descriptor) {
  if (data_directory == nullptr || (fcntl(descriptor, F_GETFL) & O_DSYNC) == 0) return;
  sync_and_log(descriptor, [](int) { return 0; });
}

}  // namespace feedrelay::lab
