#include "node/loop_detector.h"

#include <algorithm>
#include <utility>

#include "node/input_history.h"

namespace feedrelay {
namespace {

constexpr Duration kSampleInterval = 100ms;
// Above the interval between the bursts of an encoder, and so between the recurrences of a loop's samples.
constexpr Duration kMaxInputInterval = 1s;

}  // namespace

void LoopDetector::add_fingerprint(Instant arrival_time, uint64_t fingerprint) {
  if (arrival_time - std::exchange(input_time_, arrival_time) > kMaxInputInterval) resume_time_ = arrival_time;
  if (const auto known = last_arrival_times_.find(fingerprint); known != last_arrival_times_.end()) {
    period_ = arrival_time - std::exchange(known->second, arrival_time);
    recurrence_time_ = sample_time_ = arrival_time;
  } else if (arrival_time >= sample_time_ + kSampleInterval) {
    sample_time_ = last_arrival_times_[fingerprint] = arrival_time;
    std::erase_if(last_arrival_times_, [&](const auto& sample) { return sample.second < arrival_time - kMaxInputLag; });
  }
}

LoopStatus LoopDetector::get_status() const {
  if (recurrence_time_ && input_time_ - *recurrence_time_ <= kMaxInputInterval) return {period_, true};
  // The first fingerprints of an input cover too few payloads to recur.
  return {std::clamp<Duration>(input_time_ - resume_time_ - 2 * kSampleInterval, 0s, kMaxInputLag)};
}

}  // namespace feedrelay
