#include "lab/run/power_loss.h"

#include <sys/stat.h>

#include <fstream>
#include <map>

#include "lab/preload/undo_log.h"

namespace feedrelay::lab {
namespace {

namespace fs = std::filesystem;

struct Change {
  UndoRecord record;
  std::string data;

  fs::path get_first_path() const { return data.substr(0, data.find('\0')); }
  fs::path get_second_path() const { return data.substr(data.find('\0') + 1); }
};

// A torn last record is ignored, since the change that it announces never began.
void read_log(const fs::path& path, std::vector<Change>& changes, std::map<uint64_t, size_t>& synced_counts) {
  const size_t first_index = changes.size();
  std::ifstream log(path, std::ios::binary);
  for (Change change; log.read(reinterpret_cast<char*>(&change.record), sizeof change.record);) {
    change.data.resize(change.record.data_size);
    if (!log.read(change.data.data(), static_cast<std::streamsize>(change.data.size()))) return;
    if (change.record.kind == UndoKind::kSync) {
      size_t& synced_count = synced_counts[change.record.inode];
      synced_count = std::max(synced_count, first_index + change.record.length);
    }
    changes.push_back(change);
  }
}

// Newest first.
std::vector<Change> find_unsynced_changes(const std::vector<fs::path>& log_paths) {
  std::vector<Change> changes;
  std::map<uint64_t, size_t> synced_counts;
  for (const fs::path& path : log_paths) read_log(path, changes, synced_counts);
  std::vector<Change> unsynced_changes;
  for (size_t index = changes.size(); index-- > 0;) {
    if (index >= synced_counts[changes[index].record.inode]) unsynced_changes.push_back(std::move(changes[index]));
  }
  return unsynced_changes;
}

// A change is logged before it is made, so it may have failed or never happened.
void undo_directory_change(const Change& change) {
  const fs::path path = change.get_first_path();
  const fs::path second_path = change.get_second_path();
  const bool is_restorable = !fs::exists(path) && fs::exists(path.parent_path());
  if (change.record.kind == UndoKind::kCreate) {
    fs::remove_all(path);
  } else if (change.record.kind == UndoKind::kRemove && is_restorable && second_path.empty()) {
    fs::create_directory(path);
  } else if (is_restorable && fs::exists(second_path)) {
    fs::rename(second_path, path);
  }
}

void undo_content_change(const Change& change, const fs::path& path) {
  fs::resize_file(path, change.record.old_size);
  if (change.record.length == 0) return;
  std::fstream file(path, std::ios::binary | std::ios::in | std::ios::out);
  file.exceptions(std::ios::failbit | std::ios::badbit);
  file.seekp(static_cast<std::streamoff>(change.record.offset));
  file << (change.data.empty() ? std::string(change.record.length, '\0') : change.data) << std::flush;
}

std::map<uint64_t, fs::path> list_files_by_inode(const fs::path& directory) {
  std::map<uint64_t, fs::path> paths;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(directory)) {
    struct stat status {};
    if (entry.is_regular_file() && stat(entry.path().c_str(), &status) == 0) paths[status.st_ino] = entry.path();
  }
  return paths;
}

}  // namespace

Result<> discard_unsynced_changes(const fs::path& data_directory, const std::vector<fs::path>& log_paths) try {
  const std::vector<Change> changes = find_unsynced_changes(log_paths);
  for (const Change& change : changes) {
    if (change.record.kind != UndoKind::kContent && change.record.kind != UndoKind::kSync)
      undo_directory_change(change);
  }
  const std::map<uint64_t, fs::path> paths = list_files_by_inode(data_directory);
  for (const Change& change : changes) {
    const auto entry = paths.find(change.record.inode);
    if (change.record.kind == UndoKind::kContent && entry != paths.end()) undo_content_change(change, entry->second);
  }
  return {};
} catch (const std::system_error& error) {
  return make_error("cannot discard the unsynced changes in {}: {}", data_directory.string(), error.what());
}

}  // namespace feedrelay::lab
