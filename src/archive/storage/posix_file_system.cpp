#include "archive/storage/posix_file_system.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <system_error>

namespace feedrelay {
namespace {

namespace fs = std::filesystem;

// Bounds each thread's aligned buffer. Larger transfers take several calls.
constexpr size_t kTransferBytes = size_t{4} << 20;
constexpr size_t kHugePageBytes = size_t{2} << 20;

class Descriptor {
 public:
  Descriptor(const fs::path& path, int flags) : value_(::open(path.c_str(), flags | O_CLOEXEC, 0600)) {}
  Descriptor(const Descriptor& directory, const std::string& name, int flags)
      : value_(::openat(directory.get(), name.c_str(), flags | O_CLOEXEC, 0600)) {}
  Descriptor(Descriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  ~Descriptor() {
    if (value_ >= 0) ::close(value_);
  }
  int get() const { return value_; }
  explicit operator bool() const { return value_ >= 0; }

 private:
  int value_;
};

// Direct I/O pins each page of the buffer, and describes it to the device, so it gets huge pages.
uint8_t* get_aligned_buffer(PageCache cache) {
  thread_local std::unique_ptr<void, decltype(&std::free)> buffer(nullptr, std::free);
  if (buffer == nullptr) {
    buffer.reset(std::aligned_alloc(kHugePageBytes, kTransferBytes));
    FEEDRELAY_CHECK(buffer != nullptr);
    if (cache == PageCache::kBypass) ::madvise(buffer.get(), kTransferBytes, MADV_HUGEPAGE);
  }
  return static_cast<uint8_t*>(buffer.get());
}

// This and write_aligned set errno if they return false.
bool write_gathered(const Descriptor& file, uint64_t offset, std::span<const Bytes> parts) {
  std::vector<iovec> vectors;
  for (const Bytes part : parts) {
    if (!part.empty()) vectors.push_back({const_cast<uint8_t*>(part.data()), part.size()});
  }
  for (std::span<iovec> rest = vectors; !rest.empty();) {
    const ssize_t count = ::pwritev(file.get(), rest.data(), static_cast<int>(std::min<size_t>(rest.size(), IOV_MAX)),
                                    static_cast<off_t>(offset));
    if (count <= 0) return false;
    auto size = static_cast<size_t>(count);
    offset += size;
    for (; !rest.empty() && size >= rest.front().iov_len; rest = rest.subspan(1)) size -= rest.front().iov_len;
    if (size > 0) rest.front() = {static_cast<uint8_t*>(rest.front().iov_base) + size, rest.front().iov_len - size};
  }
  return true;
}

bool write_aligned(const Descriptor& file, uint64_t offset, std::span<const Bytes> parts) {
  uint8_t* const buffer = get_aligned_buffer(PageCache::kBypass);
  size_t size = 0;
  const auto flush_buffer = [&] {
    const Bytes bytes(buffer, std::exchange(size, 0));
    return write_gathered(file, std::exchange(offset, offset + bytes.size()), {&bytes, 1});
  };
  for (Bytes part : parts) {
    while (!part.empty()) {
      const size_t count = std::min(part.size(), kTransferBytes - size);
      std::memcpy(buffer + size, part.data(), count);
      size += count;
      part = part.subspan(count);
      if (size == kTransferBytes && !flush_buffer()) return false;
    }
  }
  return flush_buffer();
}

// A file system without O_DIRECT refuses the flag, and buffered I/O is as correct.
void bypass_page_cache(const Descriptor& file) { ::fcntl(file.get(), F_SETFL, O_DIRECT); }

Result<> create_directory_durably(const fs::path& directory) {
  if (::access(directory.c_str(), F_OK) == 0) return {};
  if (auto created = create_directory_durably(directory.parent_path()); !created) return created;
  if (::mkdir(directory.c_str(), 0700) != 0 && errno != EEXIST) return make_file_error("create", directory);
  const Descriptor parent(directory.parent_path(), O_RDONLY | O_DIRECTORY);
  if (!parent || ::fsync(parent.get()) != 0) return make_file_error("sync", directory.parent_path());
  return {};
}

// Opens a file for each call, which costs microseconds beside a transfer of hundreds of kilobytes.
class PosixFileSystem final : public FileSystem {
 public:
  PosixFileSystem(fs::path path, Descriptor directory, PageCache cache)
      : path_(std::move(path)), directory_(std::move(directory)), cache_(cache) {}

  Result<std::vector<FileInfo>> list_files() override {
    std::vector<FileInfo> files;
    std::error_code error;
    for (fs::directory_iterator entry(path_, error); !error && entry != fs::end(entry); entry.increment(error)) {
      struct stat status {};
      if (::stat(entry->path().c_str(), &status) != 0) {
        // A dangling or cyclic symbolic link, or a file that was removed meanwhile, must not hide the others.
        const int stat_errno = errno;
        if (stat_errno == ENOENT || (entry->is_symlink(error) && entry->path().extension() != ".log")) continue;
        errno = stat_errno;
        return make_file_error("inspect", entry->path());
      }
      if (S_ISREG(status.st_mode)) files.push_back({entry->path().filename(), static_cast<uint64_t>(status.st_size)});
    }
    if (error) return make_error("cannot list {}: {}", path_.string(), error.message());
    std::ranges::sort(files, {}, &FileInfo::name);
    return files;
  }

  Result<Buffer> read(const std::string& name, Extent extent) override {
    const Descriptor file(directory_, name, O_RDONLY);
    if (!file) return make_file_error("open", path_ / name);
    if (cache_ == PageCache::kBypass) bypass_page_cache(file);
    Buffer bytes;
    bytes.reserve(extent.size);
    uint8_t* const buffer = get_aligned_buffer(cache_);
    while (bytes.size() < extent.size) {
      const uint64_t offset = extent.offset + bytes.size();
      const size_t skipped = offset % kSectorBytes;
      const size_t end = std::min<size_t>(skipped + extent.size - bytes.size(), kTransferBytes);
      const ssize_t count = ::pread(file.get(), buffer, align_to_sector(end), static_cast<off_t>(offset - skipped));
      if (count < 0) return make_file_error("read", path_ / name);
      if (static_cast<size_t>(count) <= skipped) break;
      bytes.insert(bytes.end(), buffer + skipped, buffer + std::min(end, static_cast<size_t>(count)));
    }
    return bytes;
  }

  Result<> write(const std::string& name, uint64_t offset, Bytes bytes, Durability durability) override {
    return write_parts(name, offset, {&bytes, 1}, durability);
  }

  Result<> write_parts(const std::string& name, uint64_t offset, std::span<const Bytes> parts,
                       Durability durability) override {
    size_t size = 0;
    for (const Bytes part : parts) size += part.size();
    const Descriptor file(directory_, name, offset == 0 ? O_WRONLY | O_CREAT : O_WRONLY);
    if (!file) return make_file_error("open", path_ / name);
    const bool is_direct = cache_ == PageCache::kBypass && durability == Durability::kSynced &&
                           offset % kSectorBytes == 0 && size % kSectorBytes == 0;
    if (is_direct) bypass_page_cache(file);
    if (!(is_direct ? write_aligned : write_gathered)(file, offset, parts))
      return make_file_error("write", path_ / name);
    if (durability == Durability::kSynced && ::fdatasync(file.get()) != 0) return make_file_error("sync", path_ / name);
    return {};
  }

  // A buffered file is synced only as part of a backlog, which would otherwise fill the host's memory with its pages.
  Result<> sync(const std::string& name) override {
    const Descriptor file(directory_, name, O_RDONLY);
    if (!file || ::fdatasync(file.get()) != 0) return make_file_error("sync", path_ / name);
    ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
    return {};
  }

  Result<> sync_directory() override {
    if (::fsync(directory_.get()) != 0) return make_file_error("sync", path_);
    return {};
  }

  Result<> truncate(const std::string& name, uint64_t size) override {
    return modify_file(name, "truncate", [size](int file) { return ::ftruncate(file, static_cast<off_t>(size)); });
  }

  Result<> punch_hole(const std::string& name, Extent extent) override {
    return modify_file(name, "free space in", [extent](int file) {
      return ::fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(extent.offset),
                         static_cast<off_t>(extent.size));
    });
  }

  Result<> rename(const std::string& old_name, const std::string& new_name) override {
    if (::rename((path_ / old_name).c_str(), (path_ / new_name).c_str()) == 0) return {};
    return make_file_error("rename", path_ / old_name);
  }

  Result<> remove(const std::string& name) override {
    if (::unlink((path_ / name).c_str()) != 0 && errno != ENOENT) return make_file_error("remove", path_ / name);
    return {};
  }

 private:
  Result<> modify_file(const std::string& name, const char* operation, const std::function<int(int)>& system_call) {
    const Descriptor file(directory_, name, O_WRONLY);
    if (!file || system_call(file.get()) != 0) return make_file_error(operation, path_ / name);
    return {};
  }

  const fs::path path_;
  const Descriptor directory_;
  const PageCache cache_;
};

}  // namespace

Result<std::unique_ptr<FileSystem>> open_posix_file_system(const fs::path& directory, PageCache cache) {
  std::error_code error;
  const fs::path path = fs::absolute(directory, error);
  if (error) return make_error("cannot resolve the directory \"{}\": {}", directory.string(), error.message());
  if (auto created = create_directory_durably(path); !created) return tl::unexpected(created.error());
  Descriptor descriptor(path, O_RDONLY | O_DIRECTORY);
  if (!descriptor) return make_file_error("open the directory", path);
  if (::access(path.c_str(), W_OK) != 0) return make_file_error("write to", path);
  if (::flock(descriptor.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno == EWOULDBLOCK) return nullptr;
    return make_file_error("lock", path);
  }
  return std::make_unique<PosixFileSystem>(path, std::move(descriptor), cache);
}

}  // namespace feedrelay
