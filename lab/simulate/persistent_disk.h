// A machine's disk, which outlives its processes.
#pragma once

#include "archive/storage/simulated_disk.h"
#include "lab/scenario/scenario.h"

namespace feedrelay::lab {

class PersistentDisk {
 public:
  explicit PersistentDisk(uint64_t seed) : file_system_(std::make_shared<SimulatedFileSystem>(seed)) {}

  std::unique_ptr<Disk> open_disk() const { return make_simulated_disk(file_system_); }
  // `event` has just stopped the process that used the disk.
  void apply_stop(const Event& event) {
    if (event.power_loss) file_system_->lose_power();
    if (event.action == Action::kWipeDisk) *this = PersistentDisk(file_system_->get_random().draw_bits());
  }
  // Begins or undoes a damage_disk event.
  void set_damaged(bool is_damaged) {
    if (is_damaged) file_system_->corrupt_bytes(kSectorBytes);
    file_system_->conditions.sync_failure_fraction = is_damaged ? kFailureFraction : 0;
    file_system_->conditions.read_failure_fraction = is_damaged ? kFailureFraction : 0;
  }
  DiskConditions& get_conditions() { return file_system_->conditions; }

 private:
  static constexpr double kFailureFraction = 0.2;

  std::shared_ptr<SimulatedFileSystem> file_system_;
};

}  // namespace feedrelay::lab
