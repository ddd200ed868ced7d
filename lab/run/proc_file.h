// Reads sizes from files such as /proc/meminfo.
#pragma once

#include <fstream>
#include <string>
#include <string_view>

namespace feedrelay::lab {

// The value of the line "KEY N kB". 0 if the file or the line is missing.
inline double read_proc_bytes(const std::string& path, std::string_view key) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(key)) return std::stod(line.substr(key.size())) * 1024;
  }
  return 0;
}

}  // namespace feedrelay::lab
