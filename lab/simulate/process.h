// A simulated process that events can stop and restart.
#pragma once

#include "lab/simulate/machine.h"

namespace feedrelay::lab {

class Process {
 public:
  explicit Process(Machine& machine) : machine_(machine) {}
  virtual ~Process() = default;

  Machine& get_machine() { return machine_; }
  // Kills the previous instance if it still runs.
  virtual void start() = 0;
  // `event` is a kill, wipe_disk or drain.
  virtual void stop(const Event& event) = 0;

 protected:
  Machine& machine_;
};

}  // namespace feedrelay::lab
