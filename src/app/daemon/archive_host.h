// Runs an archive as a daemon: a relay for the live input, and the Archive on a thread of its own.
#pragma once

#include "app/daemon/relay_host.h"
#include "archive/server/archive.h"

namespace feedrelay {

// Returns after SIGINT or SIGTERM, or with an error if the addresses or the disk's contents cannot be used.
Result<> run_archive(const NodeSetup& setup, ArchiveOptions options, std::unique_ptr<Disk> disk,
                     const std::filesystem::path& record_directory);

}  // namespace feedrelay
