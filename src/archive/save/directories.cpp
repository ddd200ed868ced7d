#include "archive/save/directories.h"

#include <algorithm>
#include <cctype>
#include <cstdlib>

#include "archive/save/spool_marks.h"
#include "archive/storage/deferred_file_system.h"
#include "archive/storage/posix_file_system.h"
#include "archive/storage/threaded_disk.h"
#include "core/base/random.h"
#include "core/security/identity.h"

namespace feedrelay {
namespace {

namespace fs = std::filesystem;

constexpr size_t kArchiveReaderCount = 6;
constexpr size_t kSpoolReaderCount = 3;  // Two of them may be busy with syncs.
// Nothing waits for a spool's write but the next one, and the next packet causes a poll anyway.
constexpr Duration kSpoolWritePollInterval = 25ms;
constexpr int kSpoolsPerFeed = 8;
// Then the feed starts without waiting for its spool, whose errors become alarms. The input's socket buffers this long.
constexpr Duration kSpoolOpenTimeout = 300ms;

Result<fs::path> find_default_spool_root() {
  const char* const state_home = std::getenv("XDG_STATE_HOME");
  if (state_home != nullptr && *state_home == '/') return fs::path(state_home) / "feedrelay/spool";
  const char* const home = std::getenv("HOME");
  if (home != nullptr && *home == '/') return fs::path(home) / ".local/state/feedrelay/spool";
  return make_error("neither XDG_STATE_HOME nor HOME is an absolute path; pass --spool-dir");
}

// Ignores white space, so that line endings do not matter.
std::string compute_network_id(std::string trust_anchor) {
  std::erase_if(trust_anchor, [](unsigned char character) { return std::isspace(character) != 0; });
  return fmt::format("{:016x}", hash_text(trust_anchor));
}

Result<std::unique_ptr<FileSystem>> open_first_unlocked_directory(std::vector<fs::path> directories) {
  std::stable_partition(directories.begin(), directories.end(), has_leftovers);
  for (const fs::path& directory : directories) {
    Result<std::unique_ptr<FileSystem>> file_system = open_posix_file_system(directory, PageCache::kUse);
    if (!file_system || *file_system != nullptr) return file_system;
  }
  return make_error("all {} spools in {} are in use by other publishers", kSpoolsPerFeed,
                    directories.front().parent_path().string());
}

// A full, read-only or failing disk must not keep the feed off the air, and may recover.
Result<std::unique_ptr<FileSystem>> open_spool_file_system(const std::vector<fs::path>& directories) {
  Result<std::unique_ptr<FileSystem>> file_system = open_first_unlocked_directory(directories);
  if (file_system || !file_system.error().is_transient) return file_system;
  return make_reopening_file_system([=] { return open_first_unlocked_directory(directories); });
}

std::unique_ptr<Disk> make_spool_disk(std::unique_ptr<FileSystem> file_system) {
  if (file_system == nullptr) return nullptr;
  return make_threaded_disk(std::move(file_system), kSpoolReaderCount, kSpoolWritePollInterval);
}

}  // namespace

Result<std::unique_ptr<Disk>> open_archive_disk(const fs::path& directory) {
  Result<std::unique_ptr<FileSystem>> file_system = open_posix_file_system(directory, PageCache::kBypass);
  if (!file_system) return tl::unexpected(file_system.error());
  if (*file_system == nullptr) return make_error("another process is using the data directory {}", directory.string());
  return make_threaded_disk(std::move(*file_system), kArchiveReaderCount);
}

Result<std::vector<fs::path>> list_spool_directories(const fs::path& root, const std::string& trust_anchor,
                                                     const std::string& feed) {
  if (const Result<> valid = validate_name(feed); !valid) return tl::unexpected(valid.error());
  const Result<fs::path> chosen_root = root.empty() ? find_default_spool_root() : root;
  if (!chosen_root) return tl::unexpected(chosen_root.error());
  const fs::path feed_directory = *chosen_root / compute_network_id(trust_anchor) / feed;
  std::vector<fs::path> directories(kSpoolsPerFeed);
  for (size_t index = 0; index < directories.size(); ++index)
    directories[index] = feed_directory / std::to_string(index);
  return directories;
}

bool has_leftovers(const fs::path& directory) {
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::end(entry); entry.increment(error)) {
    if (entry->path().extension() == ".log" || entry->path().extension() == EpochBounds::kFileExtension ||
        entry->path().filename() == SpoolMarks::kFileName)
      return true;
  }
  return false;
}

Result<std::unique_ptr<Disk>> open_spool_directory(const fs::path& directory) {
  return open_posix_file_system(directory, PageCache::kUse).map(make_spool_disk);
}

Result<std::unique_ptr<Disk>> open_spool_disk(const fs::path& root, const std::string& trust_anchor,
                                              const std::string& feed) {
  const Result<std::vector<fs::path>> directories = list_spool_directories(root, trust_anchor, feed);
  if (!directories) return tl::unexpected(directories.error());
  return open_deferred_file_system([=] { return open_spool_file_system(*directories); }, kSpoolOpenTimeout)
      .map(make_spool_disk);
}

}  // namespace feedrelay
