// Runs disk jobs on threads of its own.
#pragma once

#include <memory>

#include "archive/storage/disk.h"

namespace feedrelay {

// The disk needs no wake-up from its host: its deadline is a millisecond away while reads are outstanding, and
// `write_poll_interval` while only writes are.
// Destruction waits for the submitted write jobs.
std::unique_ptr<Disk> make_threaded_disk(std::unique_ptr<FileSystem> file_system, size_t reader_count,
                                         Duration write_poll_interval = 1ms);

}  // namespace feedrelay
