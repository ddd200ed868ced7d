// Opens the real disks of publishers and archives.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "archive/storage/disk.h"

namespace feedrelay {

// Fails if another process uses `directory`.
Result<std::unique_ptr<Disk>> open_archive_disk(const std::filesystem::path& directory);

// The directories ROOT/NETWORK/FEED/N, so that networks, feeds and concurrent publishers can share one `root`. An empty
// `root` stands for $XDG_STATE_HOME/feedrelay/spool, by default under ~/.local/state. `trust_anchor` identifies the
// network.
Result<std::vector<std::filesystem::path>> list_spool_directories(const std::filesystem::path& root,
                                                                  const std::string& trust_anchor,
                                                                  const std::string& feed);
// True if a spool has packets, or an epoch whose end is not saved.
bool has_leftovers(const std::filesystem::path& directory);
// Creates and locks `directory`. Returns null if it is locked already.
Result<std::unique_ptr<Disk>> open_spool_directory(const std::filesystem::path& directory);
// Opens the first of the feed's directories that is not locked, and prefers one that a publisher left packets in.
// If the disk hangs, it returns all the same, and the jobs wait. If it is full or failing, they fail until it works.
Result<std::unique_ptr<Disk>> open_spool_disk(const std::filesystem::path& root, const std::string& trust_anchor,
                                              const std::string& feed);

}  // namespace feedrelay
