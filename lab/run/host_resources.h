// Fits a scenario to this machine.
#pragma once

#include <filesystem>

#include "base/error.h"
#include "lab/run/run_options.h"
#include "lab/scenario/plan.h"

namespace feedrelay::lab {

struct Sizing {
  size_t edge_worker_count = 1;
  size_t gateway_worker_count = 1;
  size_t ingest_worker_count = 1;
  size_t load_thread_count = 1;
  size_t emulator_thread_count = 1;
  size_t emulator_heap_bytes = 0;
  size_t subscriber_process_count = 0;
  size_t concurrent_replay_count = 1;
};

Sizing choose_sizing(const Plan& plan, const RunOptions& options, size_t core_count);

// Fails if the free memory, or the free disk space at `directory`, is less than the run needs.
Result<> check_free_space(const Plan& plan, const std::filesystem::path& directory);
// Raises the open-file limit to its maximum, and fails if that is below `descriptor_count`.
Result<> reserve_descriptors(size_t descriptor_count);
// Raises the scheduling priority of this process and its future children, where that is permitted.
void raise_priority(Duration delay);

}  // namespace feedrelay::lab
