#include "operations/records/edge_silences.h"

#include <algorithm>

#include "operations/records/record_messages.h"

namespace feedrelay {
namespace {

// Longer than a subscriber needs to report a fault after its edge has returned.
constexpr Duration kMaxAge = 1min;
// A subscriber dates a fault by the first packet that it lacks, which may have been lost before.
constexpr Duration kFaultTimeTolerance = 1s;
// A loss of 5% causes this many silences in about 2% of the windows, and a loss of 30% in about 90%.
constexpr Duration kLossWindow = 8s;
constexpr ptrdiff_t kMinLossySilenceCount = 5;

}  // namespace

void EdgeSilences::record_heartbeat(Instant now, const std::string& edge, Duration interval, uint8_t skipped_count) {
  if (interval - skipped_count * kEdgeHeartbeatInterval > kEdgeHeartbeatInterval * 7 / 4 && interval < kMaxAge)
    silences_[edge].push_back({now - interval, now});
}

void EdgeSilences::expire(Instant now) {
  for (auto& [edge, silences] : silences_)
    std::erase_if(silences, [&](const Interval& silence) { return now - silence.end > kMaxAge; });
  for (auto& [edge, times] : link_faults_) times.erase(times.begin(), times.lower_bound(now - kMaxAge));
  std::erase_if(link_faults_, [](const auto& entry) { return entry.second.empty(); });
}

std::vector<EdgeSilences::Silence> EdgeSilences::take_interruptions(Duration min_duration) {
  std::vector<Silence> interruptions;
  for (const auto& [edge, times] : link_faults_) {
    const auto found = silences_.find(edge);
    if (found == silences_.end()) continue;
    for (Interval& silence : found->second) {
      const auto fault = times.lower_bound(silence.start - kFaultTimeTolerance);
      if (silence.is_taken || silence.end - silence.start <= min_duration || fault == times.end() ||
          *fault > silence.end) {
        continue;
      }
      silence.is_taken = true;
      interruptions.push_back({edge, silence.start, silence.end});
    }
  }
  return interruptions;
}

std::optional<Instant> EdgeSilences::find_loss_start(Instant now, const std::string& edge) const {
  const auto found = silences_.find(edge);
  if (found == silences_.end()) return std::nullopt;
  const auto first = std::ranges::lower_bound(found->second, now - kLossWindow, {}, &Interval::end);
  return found->second.end() - first >= kMinLossySilenceCount ? std::optional(first->start) : std::nullopt;
}

}  // namespace feedrelay
