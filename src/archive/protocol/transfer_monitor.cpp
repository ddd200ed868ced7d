#include "archive/protocol/transfer_monitor.h"

#include <algorithm>
#include <utility>

namespace feedrelay {
namespace {

// A link lags once its replies have fallen this far behind real time, beyond the round trips of a slow start.
constexpr Duration kMaxLag = 2s;
constexpr int kSlowStartRoundTrips = 8;
// A move discards the reply in transit, so a smaller gain is not worth one.
constexpr double kMinRateGain = 1.5;

}  // namespace

void TransferMonitor::add_transfer_time(Instant now) {
  const Duration elapsed = now - std::exchange(transfer_start_, std::nullopt).value_or(now);
  lag_ += elapsed;
  transfer_time_ += elapsed;
}

void TransferMonitor::add_sample(Instant now, bool is_reply_in_transit, uint64_t received_bytes, Duration round_trip) {
  const uint64_t added_bytes =
      received_bytes - std::min(std::exchange(received_bytes_, received_bytes), received_bytes);
  if (transfer_start_) byte_count_ += added_bytes;
  add_transfer_time(now);
  if (is_reply_in_transit) transfer_start_ = now;
  is_lagging_ = is_reply_in_transit && lag_ > kMaxLag + kSlowStartRoundTrips * round_trip;
  if (is_lagging_) lagging_rate_ = static_cast<double>(byte_count_) / to_seconds(transfer_time_);
}

void TransferMonitor::add_reply(Instant now, Duration span) {
  add_transfer_time(now);
  lag_ -= std::min(lag_, span);
  if (lag_ > 0s) return;
  transfer_time_ = {};
  byte_count_ = 0;
  lagging_rate_.reset();
}

void TransferMonitor::reset_channel() {
  transfer_start_.reset();
  lag_ = transfer_time_ = {};
  byte_count_ = received_bytes_ = 0;
  is_lagging_ = false;
}

bool TransferMonitor::may_be_faster_than(const TransferMonitor& lagging) const {
  return !lagging_rate_ || *lagging_rate_ > kMinRateGain * lagging.lagging_rate_.value_or(0);
}

}  // namespace feedrelay
