// Tells a named pipe from an anonymous one.
#pragma once

#include <linux/magic.h>
#include <sys/statfs.h>

#include <filesystem>
#include <string>

namespace feedrelay {

// /dev/stdout and a shell's process substitution are paths of anonymous pipes.
inline bool is_named_pipe(const std::string& path) {
  struct statfs file_system {};
  std::error_code error;
  return path != "-" && std::filesystem::is_fifo(path, error) && statfs(path.c_str(), &file_system) == 0 &&
         file_system.f_type != PIPEFS_MAGIC;
}

}  // namespace feedrelay
