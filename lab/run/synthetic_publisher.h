// The process that publishes one synthetic feed with the real Publisher, and saves it with the real Saver.
#pragma once

#include <string>

#include "core/base/error.h"

namespace feedrelay::lab {

inline constexpr const char* kSyntheticPublisherCommand = "publish-synthetic";

// In the order of the command's positional arguments.
struct SyntheticPublisherOptions {
  std::string scenario_path;
  uint64_t seed = 0;
  size_t publisher_index = 0;
  std::string profile_path;
  std::string spool_directory;
  int memory_descriptor = -1;  // Of the PublicationMemory.
};

// Runs until the process is killed, and returns only an error.
Result<> run_synthetic_publisher(const SyntheticPublisherOptions& options);

}  // namespace feedrelay::lab
