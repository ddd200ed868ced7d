// Creates thousands of files, all or none.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <span>
#include <string>

#include "core/base/error.h"

namespace feedrelay {

struct NewFile {
  std::filesystem::path path;
  std::string text;
  mode_t mode = 0;
};

// Has to be idempotent, and to change nothing if it fails.
using ChangeApplier = std::function<Result<>(const std::string& change)>;

// Lists `files`, which must not exist, in a journal at `journal_path`, writes them under temporary names, applies
// `change`, and then gives them their names in their order. A file that has had its name may be in use, so it is never
// removed. After a failure, either nothing has changed or the journal remains. Stop signals are deferred meanwhile.
Result<> create_files(const std::filesystem::path& journal_path, std::span<const NewFile> files,
                      const std::string& change, const ChangeApplier& apply_change);
// Completes an interrupted call of create_files that had written all files, and discards any other. The caller
// excludes concurrent calls of both.
Result<> recover_files(const std::filesystem::path& journal_path, const ChangeApplier& apply_change);

}  // namespace feedrelay
