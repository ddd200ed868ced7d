#include "storage/device_id.h"

#include <gtest/gtest.h>

#include <fstream>

#include "tests/support/temporary_directory.h"

namespace feedrelay {
namespace {

namespace fs = std::filesystem;

TEST(DeviceId, IsEqualWithinAFileSystemAndDiffersFromAnother) {
  const TemporaryDirectory first;
  const TemporaryDirectory second;
  EXPECT_EQ(read_device_id(first.get_path()).value(), read_device_id(second.get_path()).value());
  EXPECT_NE(read_device_id(first.get_path()).value(), read_device_id("/proc").value());
  EXPECT_FALSE(read_device_id(first.get_path() / "missing"));
}

TEST(DeviceId, PartitionsAndLogicalVolumesLeadToTheirDisk) {
  const TemporaryDirectory directory;
  const fs::path root = fs::canonical(directory.get_path());
  for (const char* name : {"sda/sda1", "sda/sda2", "sda/slaves", "sdb/slaves", "dm-0/slaves"})
    fs::create_directories(root / name);
  for (const char* name : {"sda/sda1", "sda/sda2"}) std::ofstream(root / name / "partition") << 1;
  fs::create_symlink("../../sda/sda2", root / "dm-0/slaves/sda2");
  fs::create_symlink("sda/sda1", root / "8:1");
  for (const char* name : {"8:1", "dm-0", "sda"}) EXPECT_EQ(find_underlying_disk(root / name), root / "sda") << name;
  EXPECT_EQ(find_underlying_disk(root / "sdb"), root / "sdb");
  EXPECT_EQ(find_underlying_disk(root / "0:42"), root / "0:42");
}

}  // namespace
}  // namespace feedrelay
