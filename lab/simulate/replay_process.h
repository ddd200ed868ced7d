// A simulated replay of one whole feed, whose output goes to the archive checker.
#pragma once

#include "archive/replay/replay.h"
#include "lab/simulate/world.h"

namespace feedrelay::lab {

class ReplayProcess final : private ReplayListener {
 public:
  // Starts the replay.
  ReplayProcess(World& world, const PlannedReplay& replay);

  bool is_finished() const { return is_finished_; }

 private:
  void on_packet(Instant now, const PacketHeader& header, Bytes payload) override;
  // The checker finds omissions by itself.
  void on_gap(Instant /*now*/, EpochId /*epoch*/, SequenceRange /*range*/) override {}
  void on_finished(Instant now, const ReplayResult& result) override;

  World& world_;
  size_t replay_id_;
  Machine& machine_;
  std::unique_ptr<ReplayClient> client_;
  bool is_finished_ = false;
};

}  // namespace feedrelay::lab
