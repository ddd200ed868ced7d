// The command-line options of `feedrelay-lab run`.
#pragma once

#include <filesystem>
#include <optional>

namespace feedrelay::lab {

struct RunOptions {
  std::filesystem::path work_directory;  // Empty: a temporary directory, which is removed.
  bool uses_gro = true;
  bool ignores_sync = false;
  bool uses_on_demand_memory = false;
  // Unset: chosen from the scenario's load and the core count.
  std::optional<size_t> edge_worker_count;
  std::optional<size_t> load_thread_count;
  std::optional<size_t> subscriber_process_count;
  // Unset: the nodes share all cores with the rest of the lab.
  std::optional<size_t> node_core_count;
};

}  // namespace feedrelay::lab
