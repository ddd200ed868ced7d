// Fits a scenario to this machine.
#pragma once

#include <sched.h>

#include <filesystem>

#include "core/base/error.h"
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

struct CoreAssignment {
  size_t total_count = 0;
  size_t node_count = 0;
  cpu_set_t node_cores{};  // For relays and archives.
};

// With `node_core_count`, it moves the calling thread, and so its future threads and children, off the nodes' cores.
Result<CoreAssignment> assign_cores(std::optional<size_t> node_core_count);

Sizing choose_sizing(const Plan& plan, const RunOptions& options, size_t core_count);

// Fails if the free memory, or the free disk space at `directory`, is less than the run needs.
Result<> check_free_space(const Plan& plan, const std::filesystem::path& directory);
// Raises the open-file limit to its maximum, and fails if that is below `descriptor_count`.
Result<> reserve_descriptors(size_t descriptor_count);
// Raises the scheduling priority of this process and its future children, where that is permitted.
void raise_priority(Duration delay);

}  // namespace feedrelay::lab
