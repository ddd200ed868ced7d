// Estimates how many consecutive packets a path loses at a time.
#pragma once

#include <algorithm>
#include <cmath>

namespace feedrelay {

// Reports carry only counts. With bursts of geometric length b, the variance of a count is (2b - 1) times its mean.
class LossBurstEstimator {
 public:
  static constexpr double kMaxBurstLength = 16;

  // `decay` weights the earlier samples. `expected_count` is the number of packets sent times the loss rate.
  void add_sample(double decay, double lost_count, double expected_count) {
    // An outage is no burst.
    const double error = std::min(lost_count - expected_count, 4 * kMaxBurstLength);
    squared_error_ = squared_error_ * decay + error * error;
    lost_count_ = lost_count_ * decay + expected_count + error;
  }

  // In packets, at least 1.
  double get_burst_length() const {
    return std::clamp((squared_error_ / std::max(lost_count_, 1.0) + 1) / 2, 1.0, kMaxBurstLength);
  }
  // Whether `lost_count` exceeds `expected_count` by more than three standard deviations.
  bool is_significant_excess(double lost_count, double expected_count) const {
    return lost_count > expected_count + 3 * std::sqrt((2 * get_burst_length() - 1) * expected_count);
  }

 private:
  double squared_error_ = 0;
  double lost_count_ = 0;
};

}  // namespace feedrelay
