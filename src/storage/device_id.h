// Identifies the disk that holds a directory.
#pragma once

#include <cstdint>
#include <filesystem>

#include "base/error.h"

namespace feedrelay {

// Equal for the directories on one disk of one running kernel, across its partitions, logical volumes, loop devices,
// Btrfs subvolumes and overlay layers, and for those in one ZFS pool or on one file server. Any other file system
// without a block device, such as tmpfs, counts as a disk. The value changes with each boot.
Result<uint64_t> read_device_id(const std::filesystem::path& directory,
                                const std::filesystem::path& mount_table = "/proc/self/mountinfo");

// Follows partitions and stacked devices from `device`, a directory of sysfs, to a whole disk. Of several, as under
// RAID, it takes the first by name. Returns `device` if that does not exist.
std::filesystem::path find_underlying_disk(const std::filesystem::path& device);

}  // namespace feedrelay
