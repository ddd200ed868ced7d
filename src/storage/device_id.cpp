#include "storage/device_id.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <set>

#include "base/random.h"

namespace feedrelay {
namespace {

namespace fs = std::filesystem;

constexpr const char* kBootIdPath = "/proc/sys/kernel/random/boot_id";

}  // namespace

fs::path find_underlying_disk(const fs::path& device) {
  std::error_code error;
  const fs::path directory = fs::canonical(device, error);
  if (error) return device;
  if (fs::exists(directory / "partition", error)) return find_underlying_disk(directory.parent_path());
  const std::set<fs::path> members(fs::directory_iterator(directory / "slaves", error), {});
  return members.empty() ? directory : find_underlying_disk(*members.begin());
}

Result<uint64_t> read_device_id(const fs::path& directory) {
  struct stat status {};
  if (::stat(directory.c_str(), &status) != 0) return make_file_error("inspect", directory);
  std::string boot_id;
  if (!(std::ifstream(kBootIdPath) >> boot_id)) return make_file_error("read", kBootIdPath);
  const fs::path device = fmt::format("/sys/dev/block/{}:{}", major(status.st_dev), minor(status.st_dev));
  return hash_text(boot_id + find_underlying_disk(device).string());
}

}  // namespace feedrelay
