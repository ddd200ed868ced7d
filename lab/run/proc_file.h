// Reads sizes and times from files such as /proc/meminfo.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <fstream>
#include <string>
#include <string_view>

#include "core/base/units.h"

namespace feedrelay::lab {

// The value of the line "KEY N kB". 0 if the file or the line is missing.
inline double read_proc_bytes(const std::string& path, std::string_view key) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(key)) return std::stod(line.substr(key.size())) * 1024;
  }
  return 0;
}

// For how long the threads of process `pid` have waited for a core. 0 if it has exited.
inline Duration read_run_queue_time(pid_t pid) {
  Duration total{};
  std::error_code error;
  for (std::filesystem::directory_iterator task("/proc/" + std::to_string(pid) + "/task", error), end; task != end;
       task.increment(error)) {
    int64_t run_ns = 0;
    int64_t run_queue_ns = 0;
    std::ifstream(task->path() / "schedstat") >> run_ns >> run_queue_ns;
    total += Duration{run_queue_ns};
  }
  return total;
}

}  // namespace feedrelay::lab
