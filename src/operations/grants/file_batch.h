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

// Lists `files`, which must not exist, in a journal at `journal_path`, creates and syncs them in their order, and
// calls `commit`. If a step fails, it removes the files. Stop signals are deferred meanwhile.
Result<> create_files(const std::filesystem::path& journal_path, std::span<const NewFile> files,
                      const std::function<Result<>()>& commit);
// Removes the files of a call of create_files that did not return. The caller excludes concurrent calls of both.
Result<> roll_back_files(const std::filesystem::path& journal_path);

}  // namespace feedrelay
