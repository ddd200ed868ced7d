// Identifies the disks that hold a directory.
#pragma once

#include <filesystem>
#include <set>

#include "archive/storage/disk_ids.h"
#include "core/base/error.h"

namespace feedrelay {

// One ID per disk of one running kernel, across its partitions, logical volumes, RAID arrays, loop devices, Btrfs
// subvolumes and overlay layers. A ZFS pool, a file server, and any other file system without a block device, such as
// tmpfs, count as a disk. The values change with each boot.
Result<DiskIds> read_disk_ids(const std::filesystem::path& directory,
                              const std::filesystem::path& mount_table = "/proc/self/mountinfo");

// Follows partitions and stacked devices from `device`, a directory of sysfs, to whole disks. Returns `device` if that
// does not exist.
std::set<std::filesystem::path> find_underlying_disks(const std::filesystem::path& device);

// All devices of the Btrfs file system that includes `device`, or else `device`.
std::set<std::filesystem::path> find_btrfs_devices(const std::filesystem::path& device,
                                                   const std::filesystem::path& sysfs_directory = "/sys/fs/btrfs");

}  // namespace feedrelay
