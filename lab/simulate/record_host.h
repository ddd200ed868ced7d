// The delivery records of one simulated node. It stands in for RecordService, whose threads and files it omits.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "lab/simulate/machine.h"
#include "operations/records/record_keeper.h"
#include "roles/relay/relay.h"

namespace feedrelay::lab {

class RecordHost {
 public:
  RecordHost(Machine& machine, std::shared_ptr<const NetworkConfig> config)
      : machine_(machine), config_(std::move(config)), role_(config_->find_node(machine.get_name())->role) {}

  // `relay` and `sockets`, one for each worker, stay valid until stop.
  void start(Relay& relay, std::span<Socket* const> sockets, const Environment& environment);
  void stop() { keeper_.reset(); }
  // Null unless the node is a gateway or an archive that can answer `report` now.
  RecordKeeper* find_answering_keeper();

 private:
  ClockReading read_clocks(Instant now) const { return {now, environment_.get_wall_time(now)}; }
  void restore_records(WallTime now);
  void schedule_review(const Socket* instance);
  void review_records(Instant now);
  void store_records();
  void log_changes();

  Machine& machine_;
  std::shared_ptr<const NetworkConfig> config_;
  Role role_;
  Relay* relay_ = nullptr;
  std::vector<Socket*> sockets_;
  Environment environment_;
  std::optional<RecordKeeper> keeper_;
  bool is_review_pending_ = false;
  // A gateway's spool or an archive's files. They survive every stop.
  std::vector<Record> stored_records_;
  std::optional<WallTime> retention_start_;
  uint64_t stored_change_ = 0;
  uint64_t logged_change_ = 0;
};

}  // namespace feedrelay::lab
