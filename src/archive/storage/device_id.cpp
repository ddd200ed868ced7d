#include "archive/storage/device_id.h"

#include <absl/strings/escaping.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <fstream>
#include <optional>
#include <set>
#include <sstream>

#include "core/base/random.h"

namespace feedrelay {
namespace {

namespace fs = std::filesystem;

constexpr const char* kBootIdPath = "/proc/sys/kernel/random/boot_id";
// Of loop devices and overlays on top of each other.
constexpr int kMaxDepth = 8;

struct Mount {
  std::string type;
  std::string source;
  std::string options;
};

// The mount table writes white space, commas and backslashes as a backslash and three octal digits.
std::string unescape_field(const std::string& field) {
  std::string text;
  return absl::CUnescape(field, &text) ? text : field;
}

// The fields of a line are described in proc_pid_mountinfo(5).
Mount find_mount(const fs::path& mount_table, const fs::path& path) {
  Mount found;
  size_t found_length = 0;
  std::ifstream table(mount_table);
  for (std::string line; std::getline(table, line);) {
    std::string skipped;
    std::string field;
    std::istringstream(line) >> skipped >> skipped >> skipped >> skipped >> field;
    const fs::path mount_point = unescape_field(field);
    const size_t separator = line.find(" - ");
    if (separator == std::string::npos || mount_point.native().size() < found_length ||
        std::ranges::mismatch(mount_point, path).in1 != mount_point.end()) {
      continue;
    }
    found_length = mount_point.native().size();
    std::istringstream(line.substr(separator + 3)) >> found.type >> found.source >> found.options;
  }
  return found;
}

std::optional<std::string> find_option(const Mount& mount, const std::string& name) {
  std::istringstream options(mount.options);
  for (std::string option; std::getline(options, option, ',');) {
    if (option.starts_with(name + "=")) return unescape_field(option.substr(name.size() + 1));
  }
  return std::nullopt;
}

fs::path get_sysfs_path(dev_t device) { return fmt::format("/sys/dev/block/{}:{}", major(device), minor(device)); }

// Names the hardware that holds `path`. Empty if this process cannot see `path`.
std::set<std::string> identify_storage(const fs::path& path, const fs::path& mount_table, int depth) {
  struct stat status {};
  std::error_code error;
  const fs::path canonical_path = fs::canonical(path, error);
  if (error || depth > kMaxDepth || ::stat(path.c_str(), &status) != 0) return {};
  const Mount mount = find_mount(mount_table, canonical_path);
  if (mount.type == "zfs") return {"zfs:" + mount.source.substr(0, mount.source.find('/'))};
  if (const std::optional<std::string> server = find_option(mount, "addr")) return {"server:" + *server};
  if (const std::optional<std::string> layer = find_option(mount, "upperdir")) {
    // A container cannot see its layer, which its runtime keeps in STORE/ID/NAME.
    std::set<std::string> names = identify_storage(*layer, mount_table, depth + 1);
    if (names.empty()) names.insert("layers:" + fs::path(*layer).parent_path().parent_path().string());
    return names;
  }
  fs::path device = get_sysfs_path(status.st_dev);
  // Each Btrfs subvolume has a device number of its own, which is no block device. So has a FUSE file system.
  if (mount.type == "btrfs" || mount.type == "fuseblk") {
    const bool is_visible = ::stat(mount.source.c_str(), &status) == 0 && S_ISBLK(status.st_mode);
    device = is_visible ? get_sysfs_path(status.st_rdev) : "/sys/class/block" / fs::path(mount.source).filename();
  }
  std::set<fs::path> disks;
  for (const fs::path& member : mount.type == "btrfs" ? find_btrfs_devices(device) : std::set{device})
    disks.merge(find_underlying_disks(member));
  std::set<std::string> names;
  for (const fs::path& disk : disks) {
    std::set<std::string> backing_names;
    if (std::string backing_file; std::getline(std::ifstream(disk / "loop/backing_file"), backing_file))
      backing_names = identify_storage(backing_file, mount_table, depth + 1);
    if (backing_names.empty()) names.insert(disk.string());
    names.merge(backing_names);
  }
  return names;
}

std::set<fs::path> list_directory(const fs::path& directory) {
  std::error_code error;
  return {fs::directory_iterator(directory, error), fs::directory_iterator()};
}

}  // namespace

std::set<fs::path> find_underlying_disks(const fs::path& device) {
  std::error_code error;
  const fs::path directory = fs::canonical(device, error);
  if (error) return {device};
  if (fs::exists(directory / "partition", error)) return find_underlying_disks(directory.parent_path());
  std::set<fs::path> disks;
  for (const fs::path& member : list_directory(directory / "slaves")) disks.merge(find_underlying_disks(member));
  if (disks.empty()) disks.insert(directory);
  return disks;
}

std::set<fs::path> find_btrfs_devices(const fs::path& device, const fs::path& sysfs_directory) {
  const auto is_device = [&](const fs::path& member) {
    std::error_code error;
    return fs::equivalent(member, device, error);
  };
  for (const fs::path& file_system : list_directory(sysfs_directory)) {
    std::set<fs::path> members = list_directory(file_system / "devices");
    if (std::ranges::any_of(members, is_device)) return members;
  }
  return {device};
}

Result<DiskIds> read_disk_ids(const fs::path& directory, const fs::path& mount_table) {
  const std::set<std::string> names = identify_storage(directory, mount_table, 0);
  if (names.empty()) return make_file_error("inspect", directory);
  std::string boot_id;
  if (!(std::ifstream(kBootIdPath) >> boot_id)) return make_file_error("read", kBootIdPath);
  DiskIds ids;
  for (const std::string& name : names) ids.push_back(hash_text(boot_id + name));
  return ids;
}

}  // namespace feedrelay
