// Reads some parts of a recording from the archives, and assembles them as a replay does.
#pragma once

#include "archive/replay/replay_assembler.h"
#include "archive/replay/replay_fetcher.h"

namespace feedrelay {

class AssemblyScan {
 public:
  struct Callbacks {
    std::function<void(const ReplayAssembler::Step& step)> on_step;  // For each packet.
    std::function<void(const ReplayPart& part, SequenceRange range)> on_gap;
  };

  // `parts` outlives the scan.
  AssemblyScan(const ReplayParts& parts, size_t max_packet_count, Callbacks callbacks)
      : parts_(parts), assembler_(parts, max_packet_count), callbacks_(std::move(callbacks)) {}

  // Returns when to call it again. Nothing else may read from `fetcher` until is_finished.
  Instant poll(Instant now, ReplayFetcher& fetcher);
  bool is_finished() const { return is_finished_; }

 private:
  const ReplayParts& parts_;
  ReplayAssembler assembler_;
  const Callbacks callbacks_;
  bool is_finished_ = false;
};

}  // namespace feedrelay
