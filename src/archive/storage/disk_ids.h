// The disks that hold one directory. Two directories are separate copies only if they have none in common.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace feedrelay {

using DiskIds = std::vector<uint64_t>;

// Also true if either is unknown.
inline bool has_common_disk(const DiskIds& left, const DiskIds& right) {
  return left.empty() || right.empty() || std::ranges::find_first_of(left, right) != left.end();
}

}  // namespace feedrelay
