// The first and the last packet of each epoch of which a spool could not store all. They are kept in the names of empty
// files, which a full disk still takes. The functions block.
#pragma once

#include <string_view>
#include <vector>

#include "archive/storage/disk.h"
#include "core/base/ids.h"
#include "core/base/range_set.h"

namespace feedrelay {

struct EpochBounds {
  static constexpr std::string_view kFileExtension = ".bounds";

  EpochId epoch{};
  SequenceRange sequences;
  WallTime first_timestamp;
  WallTime last_timestamp;

  bool operator==(const EpochBounds&) const = default;
};

// After a crash it may list an epoch twice.
Result<std::vector<EpochBounds>> load_epoch_bounds(FileSystem& file_system);
// Replaces all stored bounds.
Result<> store_epoch_bounds(FileSystem& file_system, const std::vector<EpochBounds>& epochs);

}  // namespace feedrelay
