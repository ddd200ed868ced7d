#include "roles/subscriber/output_loss_counter.h"

#include <algorithm>

namespace feedrelay {
namespace {

// Outputs that lose the same packet report that within this time of each other.
constexpr Duration kEpisodeTimeout = 1s;

uint64_t count_losses(std::span<const OutputLosses> totals) {
  uint64_t loss_count = 0;
  for (const OutputLosses& total : totals)
    loss_count += total.blocked_packets + total.late_packets + total.unread_packets;
  return loss_count;
}

}  // namespace

OutputLosses OutputLossCounter::combine_losses(std::span<const OutputLosses> totals) const {
  OutputLosses combined = totals.empty() ? combined_baseline_ : OutputLosses{};
  for (const auto field :
       {&OutputLosses::blocked_packets, &OutputLosses::late_packets, &OutputLosses::unwritten_packets,
        &OutputLosses::unwritten_bytes, &OutputLosses::unread_packets}) {
    for (size_t index = 0; index < totals.size(); ++index) {
      // What the other outputs lost before this episode, and this one did not.
      const uint64_t offset = index < baselines_.size() ? combined_baseline_.*field - baselines_[index].*field : 0;
      combined.*field = std::max(combined.*field, totals[index].*field + offset);
    }
  }
  return combined;
}

void OutputLossCounter::review(Instant now, std::span<const OutputLosses> totals) {
  const uint64_t loss_count = count_losses(totals);
  if (std::exchange(loss_count_, loss_count) != loss_count) episode_end_ = now + kEpisodeTimeout;
  if (now >= episode_end_) begin_episode(combine_losses(totals), totals);
}

void OutputLossCounter::begin_episode(const OutputLosses& combined, std::span<const OutputLosses> totals) {
  loss_count_ = count_losses(totals);
  episode_end_ = kNever;
  combined_baseline_ = combined;
  baselines_.assign(totals.begin(), totals.end());
}

}  // namespace feedrelay
