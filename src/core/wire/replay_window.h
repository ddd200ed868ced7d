// Sliding window of received counters, as a ring of words (RFC 6479).
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace feedrelay {

class ReplayWindow {
 public:
  // A counter this far below the highest one is still accepted.
  static constexpr uint64_t kMaxReordering = 1984;

  // False if `counter` was inserted before, or is too old to tell.
  bool is_fresh(uint64_t counter) const {
    if (counter > highest_) return true;
    return highest_ - counter <= kMaxReordering && (words_[counter / 64 % kWordCount] >> (counter % 64) & 1) == 0;
  }

  // `counter` must be fresh.
  void insert(uint64_t counter) {
    if (counter > highest_) {
      const uint64_t new_word_count = std::min(counter / 64 - highest_ / 64, kWordCount);
      for (uint64_t index = 0; index < new_word_count; ++index) words_[(counter / 64 - index) % kWordCount] = 0;
      highest_ = counter;
    }
    words_[counter / 64 % kWordCount] |= uint64_t{1} << (counter % 64);
  }

  uint64_t get_highest() const { return highest_; }

 private:
  static constexpr uint64_t kWordCount = kMaxReordering / 64 + 1;

  uint64_t highest_ = 0;
  std::array<uint64_t, kWordCount> words_{};
};

}  // namespace feedrelay
