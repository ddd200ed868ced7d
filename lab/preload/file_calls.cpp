// Interposes the POSIX calls that change files or make them durable, and reports them to the undo log.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <cstdarg>
#include <cstdio>

#include "lab/preload/next_function.h"
#include "lab/preload/undo_log_writer.h"

namespace feedrelay::lab {
namespace {

static_assert(sizeof(off_t) == sizeof(off64_t), "the 64-bit variants below are aliases");

uint64_t sum_lengths(const iovec* parts, int part_count) {
  uint64_t length = 0;
  for (int index = 0; index < part_count; ++index) length += parts[index].iov_len;
  return length;
}

ssize_t finish_write(int descriptor, ssize_t result) {
  if (result > 0) log_implicit_sync(descriptor);
  return result;
}

int open_and_log(int directory, const char* path, int flags, va_list arguments) {
  const bool has_mode = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
  const mode_t mode = has_mode ? va_arg(arguments, mode_t) : 0;
  log_open(directory, path, flags);
  return CALL_NEXT(openat, directory, path, flags, mode);
}

}  // namespace

extern "C" {

int openat(int directory, const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const int result = open_and_log(directory, path, flags, arguments);
  va_end(arguments);
  return result;
}

int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const int result = open_and_log(AT_FDCWD, path, flags, arguments);
  va_end(arguments);
  return result;
}

ssize_t write(int descriptor, const void* data, size_t length) {
  log_write(descriptor, kCurrentOffset, length);
  return finish_write(descriptor, CALL_NEXT(write, descriptor, data, length));
}

ssize_t pwrite(int descriptor, const void* data, size_t length, off_t offset) {
  log_write(descriptor, offset, length);
  return finish_write(descriptor, CALL_NEXT(pwrite, descriptor, data, length, offset));
}

ssize_t writev(int descriptor, const iovec* parts, int part_count) {
  log_write(descriptor, kCurrentOffset, sum_lengths(parts, part_count));
  return finish_write(descriptor, CALL_NEXT(writev, descriptor, parts, part_count));
}

ssize_t pwritev(int descriptor, const iovec* parts, int part_count, off_t offset) {
  log_write(descriptor, offset, sum_lengths(parts, part_count));
  return finish_write(descriptor, CALL_NEXT(pwritev, descriptor, parts, part_count, offset));
}

int ftruncate(int descriptor, off_t size) {
  log_truncation(descriptor, size);
  return CALL_NEXT(ftruncate, descriptor, size);
}

int fallocate(int descriptor, int mode, off_t offset, off_t length) {
  const bool changes_data = (mode & (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE)) != 0;
  log_write(descriptor, offset, changes_data ? length : 0);
  return CALL_NEXT(fallocate, descriptor, mode, offset, length);
}

int posix_fallocate(int descriptor, off_t offset, off_t length) {
  log_write(descriptor, offset, 0);
  return CALL_NEXT(posix_fallocate, descriptor, offset, length);
}

int fsync(int descriptor) {
  return sync_and_log(descriptor, [](int file) { return CALL_NEXT(fsync, file); });
}

int fdatasync(int descriptor) {
  return sync_and_log(descriptor, [](int file) { return CALL_NEXT(fdatasync, file); });
}

int mkdirat(int directory, const char* path, mode_t mode) {
  log_creation(directory, path);
  return CALL_NEXT(mkdirat, directory, path, mode);
}

int unlinkat(int directory, const char* path, int flags) {
  log_removal(directory, path);
  return CALL_NEXT(unlinkat, directory, path, flags);
}

int remove(const char* path) {
  log_removal(AT_FDCWD, path);
  return CALL_NEXT(remove, path);
}

int link(const char* old_path, const char* new_path) {
  log_creation(AT_FDCWD, new_path);
  return CALL_NEXT(link, old_path, new_path);
}

int renameat(int old_directory, const char* old_path, int new_directory, const char* new_path) {
  log_rename(old_directory, old_path, new_directory, new_path);
  return CALL_NEXT(renameat, old_directory, old_path, new_directory, new_path);
}

// Only as a plain rename. Exchanging two entries cannot be undone, so other flags fail as on a file system without
// them.
int renameat2(int old_directory, const char* old_path, int new_directory, const char* new_path, unsigned flags) {
  if (flags == 0) return renameat(old_directory, old_path, new_directory, new_path);
  errno = EINVAL;
  return -1;
}

int mkdir(const char* path, mode_t mode) { return mkdirat(AT_FDCWD, path, mode); }
int unlink(const char* path) { return unlinkat(AT_FDCWD, path, 0); }
int rmdir(const char* path) { return unlinkat(AT_FDCWD, path, AT_REMOVEDIR); }
int rename(const char* old_path, const char* new_path) { return renameat(AT_FDCWD, old_path, AT_FDCWD, new_path); }

[[gnu::alias("open")]] int open64(const char*, int, ...);
[[gnu::alias("openat")]] int openat64(int, const char*, int, ...);
[[gnu::alias("pwrite")]] ssize_t pwrite64(int, const void*, size_t, off64_t);
[[gnu::alias("pwritev")]] ssize_t pwritev64(int, const iovec*, int, off64_t);
[[gnu::alias("ftruncate")]] int ftruncate64(int, off64_t) noexcept;
[[gnu::alias("fallocate")]] int fallocate64(int, int, off64_t, off64_t);
[[gnu::alias("posix_fallocate")]] int posix_fallocate64(int, off64_t, off64_t);

}  // extern "C"

}  // namespace feedrelay::lab
