// Copies state out of an event loop, so that other threads can read it without ever making that loop wait or work.
#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "platform/clock.h"
#include "platform/event_loop.h"

namespace feedrelay {

inline constexpr Duration kSampleInterval = 250ms;

template <class Value>
class Sampler {
 public:
  // Calls `read_value` now, and then on `loop` every kSampleInterval.
  Sampler(EventLoop& loop, std::function<Value(Instant now)> read_value)
      : read_value_(std::move(read_value)), timer_(loop, [this](Instant now) { return take_sample(now); }) {
    timer_.set_deadline(take_sample(read_monotonic_clock()));
  }

  // Callable from any thread.
  std::shared_ptr<const Value> get_latest() const {
    const std::lock_guard lock(mutex_);
    return latest_;
  }

 private:
  Instant take_sample(Instant now) {
    auto sample = std::make_shared<const Value>(read_value_(now));
    const std::lock_guard lock(mutex_);
    latest_.swap(sample);
    return now + kSampleInterval;
  }

  std::function<Value(Instant now)> read_value_;
  mutable std::mutex mutex_;
  std::shared_ptr<const Value> latest_;
  Timer timer_;
};

}  // namespace feedrelay
