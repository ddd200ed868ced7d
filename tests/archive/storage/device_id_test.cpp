#include "archive/storage/device_id.h"

#include <gtest/gtest.h>

#include <fstream>

#include "tests/support/temporary_directory.h"

namespace feedrelay {
namespace {

namespace fs = std::filesystem;

TEST(DeviceId, IsEqualWithinAFileSystemAndDiffersFromAnother) {
  const TemporaryDirectory first;
  const TemporaryDirectory second;
  EXPECT_EQ(read_disk_ids(first.get_path()).value(), read_disk_ids(second.get_path()).value());
  EXPECT_NE(read_disk_ids(first.get_path()).value(), read_disk_ids("/proc").value());
  EXPECT_FALSE(read_disk_ids(first.get_path() / "missing"));
}

TEST(DeviceId, FollowsSubvolumesDatasetsExportsAndLayersToTheirHardware) {
  const TemporaryDirectory directory;
  const fs::path root = fs::canonical(directory.get_path());
  // Whether two directories with these entries of the mount table have the same ID. They are on different devices.
  const auto is_shared = [&](const std::string& first, const std::string& second) {
    fs::create_directories(root / "with space/data");
    std::ofstream(root / "mounts") << "1 0 0:50 / " << root.string() << "/with\\040space rw shared:1 - " << first
                                   << "\n2 0 0:51 / /proc rw - " << second << "\n3 0 0:52 / /pro rw - zfs other rw\n";
    return read_disk_ids(root / "with space/data", root / "mounts").value() ==
           read_disk_ids("/proc", root / "mounts").value();
  };
  EXPECT_TRUE(is_shared("btrfs /dev/sdx rw,subvol=/a", "btrfs /dev/sdx rw,subvol=/b"));
  EXPECT_FALSE(is_shared("btrfs /dev/sdx rw", "btrfs /dev/sdy rw"));
  EXPECT_TRUE(is_shared("zfs tank/a rw", "zfs tank/b rw"));
  EXPECT_FALSE(is_shared("zfs tank/a rw", "zfs pool/a rw"));
  EXPECT_TRUE(is_shared("nfs4 nas:/a rw,clientaddr=192.0.2.9,addr=192.0.2.1", "nfs alias:/b rw,addr=192.0.2.1"));
  EXPECT_FALSE(is_shared("nfs4 nas:/a rw,addr=192.0.2.1", "nfs4 other:/a rw,addr=192.0.2.2"));
  EXPECT_TRUE(is_shared("overlay overlay rw,upperdir=/store/1/diff", "overlay overlay rw,upperdir=/store/2/diff"));
  EXPECT_TRUE(is_shared("ext4 /dev/sdx rw", "overlay overlay rw,upperdir=" + root.string()));
  EXPECT_FALSE(is_shared("tmpfs tmpfs rw", "tmpfs tmpfs rw"));
}

TEST(DeviceId, PartitionsAndLogicalVolumesLeadToTheirDisk) {
  const TemporaryDirectory directory;
  const fs::path root = fs::canonical(directory.get_path());
  for (const char* name : {"sda/sda1", "sda/sda2", "sda/slaves", "sdb/slaves", "dm-0/slaves"})
    fs::create_directories(root / name);
  for (const char* name : {"sda/sda1", "sda/sda2"}) std::ofstream(root / name / "partition") << 1;
  fs::create_symlink("../../sda/sda2", root / "dm-0/slaves/sda2");
  fs::create_symlink("sda/sda1", root / "8:1");
  for (const char* name : {"8:1", "dm-0", "sda"})
    EXPECT_EQ(find_underlying_disks(root / name), std::set{root / "sda"}) << name;
  EXPECT_EQ(find_underlying_disks(root / "sdb"), std::set{root / "sdb"});
  EXPECT_EQ(find_underlying_disks(root / "0:42"), std::set{root / "0:42"});
  fs::create_symlink("../../sdb", root / "dm-0/slaves/sdb");
  EXPECT_EQ(find_underlying_disks(root / "dm-0"), (std::set{root / "sda", root / "sdb"}));
}

TEST(DeviceId, ABtrfsFileSystemLeadsToAllItsDevices) {
  const TemporaryDirectory directory;
  const fs::path root = fs::canonical(directory.get_path());
  const fs::path members = root / "btrfs/uuid/devices";
  for (const fs::path& path : {root / "sda", root / "sdb", root / "sdc", root / "btrfs/features", members})
    fs::create_directories(path);
  for (const char* name : {"sda", "sdb"}) fs::create_symlink(root / name, members / name);
  EXPECT_EQ(find_btrfs_devices(root / "sdb", root / "btrfs"), (std::set{members / "sda", members / "sdb"}));
  EXPECT_EQ(find_btrfs_devices(root / "sdc", root / "btrfs"), std::set{root / "sdc"});
}

}  // namespace
}  // namespace feedrelay
