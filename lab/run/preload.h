// The launcher's side of the preload library.
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "lab/emulator/scenario_clock.h"
#include "lab/preload/clock_skew.h"
#include "lab/run/shared_memory.h"
#include "lab/scenario/event_driver.h"

namespace feedrelay::lab {

// The functions that take `environment` add the variables with which a child process loads the library.
class Preload {
 public:
  // `plan` outlives this object.
  explicit Preload(const Plan& plan);

  // Does nothing if the scenario never falsifies the clock of `host`.
  Result<> add_clock_variables(Host host, std::vector<std::string>& environment) const;
  Result<> add_undo_log_variables(const std::filesystem::path& data_directory, const std::filesystem::path& log_path,
                                  bool ignores_sync, std::vector<std::string>& environment) const;
  void step_clock(Host host, Duration offset);

 private:
  size_t get_clock_index(Host host) const;
  Result<> add_library_variables(std::vector<std::string>& environment) const;

  const Plan& plan_;
  std::filesystem::path library_path_;
  FileDescriptor library_;
  SharedMemory memory_;
  std::span<ClockSkew> skews_;  // The nodes', the subscriptions', and the publishers', which start at zero.
};

}  // namespace feedrelay::lab
