// A simulated archive: a relay for live input, and the store on its bulk port.
#pragma once

#include "archive/server/archive.h"
#include "lab/simulate/persistent_disk.h"
#include "lab/simulate/relay_process.h"

namespace feedrelay::lab {

class ArchiveProcess final : public RelayProcess {
 public:
  ArchiveProcess(World& world, size_t node_index);
  ~ArchiveProcess() override { kill_relay(); }

  void start() override;
  void stop(const Event& event) override;
  PersistentDisk& get_disk() { return disk_; }

 private:
  PersistentDisk disk_;
  std::unique_ptr<Archive> archive_;
};

}  // namespace feedrelay::lab
