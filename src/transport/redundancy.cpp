#include "transport/redundancy.h"

#include <algorithm>
#include <cmath>

namespace feedrelay {
namespace {

constexpr double kTargetResidualLoss = 1e-13;
// With this many later rounds, one copy is enough: the last of them can still carry many.
constexpr int64_t kAmpleRounds = 3;
constexpr size_t kMaxRepairCopies = 7;
constexpr size_t kMaxFreshCopies = 4;
constexpr Duration kMaxSpacing = 25ms;

}  // namespace

size_t count_copies(int64_t later_rounds, double loss, bool is_repair) {
  if (later_rounds >= (is_repair ? kAmpleRounds : 1)) return 1;
  const double attempts = std::log(kTargetResidualLoss) / std::log(std::clamp(loss, 0.001, 0.3));
  // A repair follows at least one attempt, and the estimate of a small loss is too uncertain to skip another.
  const double copies = std::ceil((attempts - 1) / static_cast<double>(std::max<int64_t>(later_rounds, 0) + 1));
  return std::min(static_cast<size_t>(copies), is_repair ? kMaxRepairCopies : kMaxFreshCopies);
}

void CopyQueue::add(Instant now, std::span<const Packet* const> packets, size_t count, Duration time_left) {
  Entry& entry = entries_.emplace_back();
  entry.spacing = std::clamp<Duration>(time_left / static_cast<int64_t>(2 * count), 0s, kMaxSpacing);
  entry.due_time = now + entry.spacing;
  entry.remaining_count = count;
  for (const Packet* packet : packets) entry.packets.emplace_back(packet);
  deadline_ = std::min(deadline_, entry.due_time);
}

}  // namespace feedrelay
