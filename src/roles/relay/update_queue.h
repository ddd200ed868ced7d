// Carries a relay's feed updates from its input shards to one worker, apart from its control tasks.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <optional>

#include "core/base/units.h"

namespace feedrelay {

// Holds at most one delay of updates, which is what the feeds' rings hold anyway. Older ones have only expired packets.
template <class Update>
class UpdateQueue {
 public:
  // Returns true if the queue was empty, so that its reader has to be woken.
  bool push(Instant now, Duration delay, Update update) {
    const std::lock_guard lock(mutex_);
    const bool was_empty = entries_.empty();
    while (!entries_.empty() && entries_.front().first < now - delay) entries_.pop_front();
    entries_.emplace_back(now, std::move(update));
    is_empty_ = false;
    return was_empty;
  }

  std::optional<Update> pop() {
    if (is_empty()) return std::nullopt;
    const std::lock_guard lock(mutex_);
    Update update = std::move(entries_.front().second);
    entries_.pop_front();
    is_empty_ = entries_.empty();
    return update;
  }

  bool is_empty() const { return is_empty_; }

 private:
  std::mutex mutex_;
  std::deque<std::pair<Instant, Update>> entries_;
  std::atomic<bool> is_empty_ = true;
};

}  // namespace feedrelay
