#include "operations/grants/file_batch.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <set>

#include "operations/admin/text_file.h"
#include "platform/file_descriptor.h"

namespace feedrelay {
namespace {

namespace fs = std::filesystem;

// A file gets its name only when it is whole, because one damaged record in grants/ stops every command.
fs::path get_temporary_path(const fs::path& path) { return path.string() + ".part"; }

Result<> write_file(const NewFile& file) {
  const fs::path path = get_temporary_path(file.path);
  const FileDescriptor descriptor(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, file.mode));
  if (descriptor.get() < 0) return make_file_error("create", path);
  for (std::string_view rest = file.text; !rest.empty();) {
    const ssize_t size = write(descriptor.get(), rest.data(), rest.size());
    if (size < 0) return make_file_error("write", path);
    rest.remove_prefix(static_cast<size_t>(size));
  }
  return {};
}

// One call for each directory takes a fraction of the time of one fsync for each file.
Result<> sync_file_systems(std::span<const NewFile> files) {
  std::set<fs::path> directories;
  for (const NewFile& file : files) directories.insert(file.path.parent_path() / ".");
  for (const fs::path& path : directories) {
    const FileDescriptor directory(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (syncfs(directory.get()) != 0) return make_file_error("sync", path);
  }
  return {};
}

Result<> install_files(std::span<const NewFile> files) {
  for (const NewFile& file : files) {
    if (Result<> written = write_file(file); !written) return written;
  }
  if (Result<> synced = sync_file_systems(files); !synced) return synced;
  for (const NewFile& file : files) {
    if (rename(get_temporary_path(file.path).c_str(), file.path.c_str()) != 0)
      return make_file_error("create", file.path);
  }
  return sync_file_systems(files);
}

// A journal that returned after a power loss would roll back a finished batch.
Result<> remove_journal(const fs::path& path) {
  const FileDescriptor directory(open((path.parent_path() / ".").c_str(), O_RDONLY | O_CLOEXEC));
  if (unlink(path.c_str()) != 0 || fsync(directory.get()) != 0) return make_file_error("remove", path);
  return {};
}

// Handlers, because any thread of the process may receive a signal.
class DeferredSignals {
 public:
  DeferredSignals() {
    for (size_t index = 0; index < kSignals.size(); ++index)
      handlers_[index] = std::signal(kSignals[index], [](int number) { received_signal = number; });
  }
  DeferredSignals(const DeferredSignals&) = delete;
  ~DeferredSignals() {
    for (size_t index = 0; index < kSignals.size(); ++index)
      std::ignore = std::signal(kSignals[index], handlers_[index]);
    if (const int number = received_signal.exchange(0); number != 0) std::ignore = std::raise(number);
  }

 private:
  static constexpr std::array kSignals{SIGINT, SIGTERM, SIGHUP};
  static inline std::atomic<int> received_signal = 0;
  std::array<void (*)(int), kSignals.size()> handlers_{};
};

}  // namespace

Result<> create_files(const fs::path& journal_path, std::span<const NewFile> files,
                      const std::function<Result<>()>& commit) {
  const DeferredSignals signals;
  std::string journal;
  for (const NewFile& file : files) {
    if (std::error_code error; exists(symlink_status(file.path, error)))
      return make_error("{} already exists", file.path.string());
    journal += absolute(file.path).string() + '\0';
  }
  if (Result<> recorded = create_text_file(journal_path, journal); !recorded) return recorded;
  Result<> result = install_files(files).and_then(commit);
  if (result) return remove_journal(journal_path);
  if (const Result<> removed = roll_back_files(journal_path); !removed)
    result.error().message += "; " + removed.error().message;
  return result;
}

Result<> roll_back_files(const fs::path& journal_path) {
  if (std::error_code error; !exists(journal_path, error)) return {};
  spdlog::warn("removing the files that {} lists", journal_path.string());
  return read_text_file(journal_path).and_then([&](const std::string& journal) -> Result<> {
    std::vector<std::string> paths = absl::StrSplit(journal, absl::ByChar('\0'), absl::SkipEmpty());
    std::ranges::reverse(paths);
    for (const std::string& path : paths) {
      unlink(get_temporary_path(path).c_str());
      if (unlink(path.c_str()) != 0 && errno != ENOENT && errno != ENOTDIR) return make_file_error("remove", path);
    }
    return remove_journal(journal_path);
  });
}

}  // namespace feedrelay
