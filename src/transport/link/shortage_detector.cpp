#include "transport/link/shortage_detector.h"

#include <algorithm>
#include <utility>

namespace feedrelay {
namespace {

// Of the demand. Links that catch up behind one bottleneck share it unevenly.
constexpr double kMinRateFactor = 0.7;

}  // namespace

void ShortageDetector::add_report(Instant now, uint64_t received_bytes, DataRate demand, Duration slack) {
  const Duration elapsed = now - std::exchange(report_time_, now);
  const double bytes =
      static_cast<double>(received_bytes) - static_cast<double>(std::exchange(received_bytes_, received_bytes));
  // The streams may have timed out since the previous report.
  const DataRate previous_demand = std::exchange(demand_, demand);
  surplus_bytes_ += bytes - (previous_demand * kMinRateFactor).get_bytes(elapsed);
  if (surplus_bytes_ <= 0) shortage_time_ = now;
  surplus_bytes_ = std::clamp(surplus_bytes_, 0.0, demand.get_bytes(slack / 5));
}

}  // namespace feedrelay
