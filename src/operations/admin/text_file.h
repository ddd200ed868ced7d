// Whole-file reads and atomic writes of small files.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "core/base/error.h"

namespace feedrelay {

inline constexpr size_t kMaxTextFileBytes = size_t{16} << 20;
inline constexpr mode_t kPublicFileMode = 0644;
inline constexpr mode_t kPrivateFileMode = 0600;

Result<std::string> read_text_file(const std::filesystem::path& path, size_t max_bytes = kMaxTextFileBytes);
// Succeeds if `path` is a directory already.
Result<> create_directory_tree(const std::filesystem::path& path);

// After either call, and after a crash during it, `path` holds all of `text` or is unchanged.
// Fails if `path` exists.
Result<> create_text_file(const std::filesystem::path& path, std::string_view text, mode_t mode = kPublicFileMode);
// Keeps the mode, owner and group of an existing file, and follows a symbolic link.
Result<> replace_text_file(const std::filesystem::path& path, std::string_view text);

}  // namespace feedrelay
