// Discards what a killed process had not synced, from the undo logs of lab/preload/undo_log.h.
#pragma once

#include <filesystem>
#include <vector>

#include "core/base/error.h"

namespace feedrelay::lab {

// `log_paths` are those of every process that has used `data_directory` since the last power loss, oldest first.
Result<> discard_unsynced_changes(const std::filesystem::path& data_directory,
                                  const std::vector<std::filesystem::path>& log_paths);

}  // namespace feedrelay::lab
