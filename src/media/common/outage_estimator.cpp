#include "media/common/outage_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace feedrelay {
namespace {

constexpr double kSequenceModulus = 65536;
constexpr Duration kRateWindow = 2s;
// A variable bitrate may differ from its mean by this factor.
constexpr double kRateTolerance = 2;

}  // namespace

uint32_t OutageEstimator::add_packet(Instant arrival_time, const RtpHeader& header) {
  const std::optional<RtpHeader> previous = std::exchange(previous_header_, header);
  const Instant previous_time = std::exchange(previous_time_, arrival_time);
  if (!previous || previous->source_id != header.source_id) {
    recent_ = earlier_ = {};
    return 0;
  }
  const Progress step{static_cast<double>(static_cast<uint16_t>(header.sequence - previous->sequence)),
                      static_cast<double>(static_cast<int32_t>(header.timestamp - previous->timestamp)),
                      arrival_time - previous_time};
  if (step.packet_count != 1) return estimate_loss(step);
  if (step.duration > kRateWindow) return 0;  // The sender has paused.
  recent_ = {recent_.packet_count + 1, recent_.tick_count + step.tick_count, recent_.duration + step.duration};
  if (recent_.duration > kRateWindow) earlier_ = std::exchange(recent_, {});
  return 0;
}

uint32_t OutageEstimator::estimate_loss(const Progress& step) const {
  const double packet_count = earlier_.packet_count + recent_.packet_count;
  const double tick_count = earlier_.tick_count + recent_.tick_count;
  const Duration duration = earlier_.duration + recent_.duration;
  const bool has_constant_timestamps = tick_count == 0 && step.tick_count == 0;
  if ((tick_count <= 0 && !has_constant_timestamps) || duration <= 0s) return 0;
  const double count_by_time = packet_count * to_seconds(step.duration) / to_seconds(duration);
  // Without timestamps, nothing tells a wrap of the sequence numbers from their restart.
  const double count_by_ticks =
      has_constant_timestamps ? step.packet_count : packet_count * step.tick_count / tick_count;
  const double wrap_count = std::max(0.0, std::round((count_by_ticks - step.packet_count) / kSequenceModulus));
  const double count = step.packet_count + wrap_count * kSequenceModulus;
  const auto is_near = [&](double estimate) {
    return estimate <= count * kRateTolerance && count <= estimate * kRateTolerance;
  };
  const bool is_outage = count >= 1 && count <= UINT32_MAX && is_near(count_by_ticks) && is_near(count_by_time);
  return is_outage ? static_cast<uint32_t>(count - 1) : 0;
}

}  // namespace feedrelay
