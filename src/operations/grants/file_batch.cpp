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

Result<> write_files(std::span<const NewFile> files) {
  for (const NewFile& file : files) {
    if (Result<> written = write_file(file); !written) return written;
  }
  return sync_file_systems(files);
}

Result<> sync_parent_directory(const fs::path& path) {
  const FileDescriptor directory(open((path.parent_path() / ".").c_str(), O_RDONLY | O_CLOEXEC));
  if (directory.is_open() && fsync(directory.get()) != 0) return make_file_error("sync the directory of", path);
  return {};
}

bool is_present(const fs::path& path) {
  std::error_code error;
  return exists(symlink_status(path, error));
}

Result<> remove_file(const fs::path& path) {
  if (unlink(path.c_str()) != 0 && errno != ENOENT) return make_file_error("remove", path);
  return sync_parent_directory(path);
}

// While this file exists, the batch has to be completed. It holds the change.
fs::path get_commit_path(const fs::path& journal_path) { return journal_path.string() + ".commit"; }

// The names in one directory are on the disk before any in the next.
Result<> complete_batch(const fs::path& journal_path, std::span<const fs::path> paths) {
  for (size_t index = 0; index < paths.size(); ++index) {
    const fs::path& path = paths[index];
    const fs::path temporary_path = get_temporary_path(path);
    if (is_present(path) && is_present(temporary_path)) {
      spdlog::warn("{} exists, so the import's file remains as {}", path.string(), temporary_path.string());
    } else if (!is_present(path) && rename(temporary_path.c_str(), path.c_str()) != 0) {
      if (errno != ENOENT) return make_file_error("create", path);
      spdlog::warn("{} was moved or deleted; if it is lost, issue another with `feedrelay grant`", path.string());
    }
    if (index + 1 < paths.size() && paths[index + 1].parent_path() == path.parent_path()) continue;
    if (Result<> synced = sync_parent_directory(path); !synced) return synced;
  }
  return remove_file(get_commit_path(journal_path)).and_then([&] { return remove_file(journal_path); });
}

// Removes only files that never had their names.
Result<> discard_batch(const fs::path& journal_path, std::span<const fs::path> paths) {
  return remove_file(get_commit_path(journal_path)).and_then([&] {
    for (const fs::path& path : paths) unlink(get_temporary_path(path).c_str());
    return remove_file(journal_path);
  });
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

Result<> create_files(const fs::path& journal_path, std::span<const NewFile> files, const std::string& change,
                      const ChangeApplier& apply_change) {
  const DeferredSignals signals;
  std::string journal;
  std::vector<fs::path> paths;
  for (const NewFile& file : files) {
    if (is_present(file.path)) return make_error("{} already exists", file.path.string());
    journal += paths.emplace_back(absolute(file.path)).string() + '\0';
  }
  if (Result<> recorded = create_text_file(journal_path, journal); !recorded) return recorded;
  Result<> result = write_files(files)
                        .and_then([&] { return replace_text_file(get_commit_path(journal_path), change); })
                        .and_then([&] { return apply_change(change); });
  if (result) return complete_batch(journal_path, paths);
  if (const Result<> removed = discard_batch(journal_path, paths); !removed)
    result.error().message += "; " + removed.error().message;
  return result;
}

Result<> recover_files(const fs::path& journal_path, const ChangeApplier& apply_change) {
  if (!is_present(journal_path)) return {};
  const Result<std::string> journal = read_text_file(journal_path, SIZE_MAX);
  if (!journal) return tl::unexpected(journal.error());
  const std::vector<std::string> names = absl::StrSplit(*journal, absl::ByChar('\0'), absl::SkipEmpty());
  const std::vector<fs::path> paths(names.begin(), names.end());
  if (const fs::path commit_path = get_commit_path(journal_path); is_present(commit_path)) {
    if (Result<> applied = read_text_file(commit_path, SIZE_MAX).and_then(apply_change); !applied) return applied;
  } else if (paths.empty() || !is_present(paths.front())) {
    spdlog::warn("discarding the interrupted import of {}", journal_path.string());
    return discard_batch(journal_path, paths);
  }
  spdlog::warn("completing the interrupted import of {}", journal_path.string());
  return complete_batch(journal_path, paths);
}

}  // namespace feedrelay
