// Opens the real disks of publishers and archives.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "storage/disk.h"

namespace feedrelay {

// Fails if another process uses `directory`.
Result<std::unique_ptr<Disk>> open_archive_disk(const std::filesystem::path& directory);

// Opens and locks ROOT/NETWORK/FEED/N, so that networks, feeds and concurrent publishers can share one `root`. It
// prefers a directory that an earlier publisher left packets in. An empty `root` stands for
// $XDG_STATE_HOME/feedrelay/spool, by default under ~/.local/state. `trust_anchor` identifies the network.
Result<std::unique_ptr<Disk>> open_spool_disk(const std::filesystem::path& root, const std::string& trust_anchor,
                                              const std::string& feed);

}  // namespace feedrelay
