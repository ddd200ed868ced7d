// Combines the losses of a subscription's outputs. In each episode of losses, the worst output counts.
#pragma once

#include <vector>

#include "roles/subscriber/delivery_reporter.h"

namespace feedrelay {

class OutputLossCounter {
 public:
  // `totals` are those of each output, always in the same order.
  OutputLosses combine_losses(std::span<const OutputLosses> totals) const;
  // Call it several times a second. It begins the next episode once no output has lost a packet for a while.
  void review(Instant now, std::span<const OutputLosses> totals);
  // Call it when outputs are added or removed, with the result of combine_losses before that and the `totals` after it.
  void begin_episode(const OutputLosses& combined, std::span<const OutputLosses> totals);

 private:
  // At the start of the episode.
  OutputLosses combined_baseline_;
  std::vector<OutputLosses> baselines_;
  uint64_t loss_count_ = 0;  // The sum over all outputs.
  Instant episode_end_ = kNever;
};

}  // namespace feedrelay
