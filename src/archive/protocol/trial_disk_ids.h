// The disk IDs that an archive reports if all of its network's addresses are loopback.
#pragma once

#include <string_view>

#include "archive/storage/disk_ids.h"
#include "core/base/random.h"

namespace feedrelay {

// Two archives have none in common, so they count as separate copies. A publisher can still recognize its own disk.
inline DiskIds make_trial_disk_ids(std::string_view archive_name, DiskIds disk_ids) {
  if (disk_ids.empty()) return {hash_text(archive_name)};
  for (uint64_t& id : disk_ids) id = hash_text(archive_name, id);
  return disk_ids;
}

}  // namespace feedrelay
