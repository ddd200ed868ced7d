#include "connection/path_mtu.h"

#include <algorithm>
#include <array>

namespace feedrelay {
namespace {

// A full packet of MPEG-TS, IPv6's minimum MTU, half of the largest datagram, and IPv4's minimum.
constexpr std::array<size_t, 4> kFallbackSizes{kFullDatagramBytes, 1232, 780, kMinPathDatagramBytes};
// At 20% loss, this many probes in a row are lost with a probability of 0.03%.
constexpr uint8_t kMaxFailureCount = 5;
constexpr uint8_t kMaxUnansweredRounds = 5;
constexpr Duration kConfirmationInterval = 1s;
constexpr Duration kRetryInterval = 300ms;
constexpr Duration kSearchInterval = 50ms;

}  // namespace

bool PathMtu::request_probe(size_t size) {
  required_size_ = std::max(required_size_, static_cast<uint16_t>(size));
  if (pending_round_count_ > 0) return false;
  pending_round_count_ = kMaxUnansweredRounds;
  return true;
}

PathMtu::ProbeSizes PathMtu::start_round(Instant now) {
  --pending_round_count_;
  round_time_ = now + (failure_count_ > 0 ? kSearchInterval : kRetryInterval);
  ProbeSizes sizes{required_size_};
  for (const size_t size : kFallbackSizes) {
    if (size < required_size_ && (failure_count_ > 0 || size >= limit_)) sizes.push_back(size);
  }
  // The smallest probes alone add up to required_size_.
  if (failure_count_ > 0) sizes.insert(sizes.end(), required_size_ / kMinPathDatagramBytes, kMinPathDatagramBytes);
  return sizes;
}

void PathMtu::receive_answer(Instant now, size_t largest_size, size_t probe_bytes) {
  largest_size = std::min<size_t>(largest_size, required_size_);
  // The peer chooses the answer, and parts need a minimum size.
  if (largest_size < kMinPathDatagramBytes) largest_size = 0;
  const uint16_t previous_limit = limit_;
  if (largest_size >= std::min(limit_, required_size_)) {
    limit_ = largest_size == required_size_ ? kNoLimit : static_cast<uint16_t>(largest_size);
  } else {
    if (probe_bytes >= required_size_)
      largest_failed_answer_ = std::max(largest_failed_answer_, static_cast<uint16_t>(largest_size));
    if (++failure_count_ < kMaxFailureCount) {
      pending_round_count_ = kMaxUnansweredRounds;
      if (failure_count_ == 1) round_time_ = now;
      return;
    }
    if (largest_failed_answer_ > 0) limit_ = largest_failed_answer_;
  }
  failure_count_ = 0;
  largest_failed_answer_ = 0;
  // A round also tells the peer the limit.
  pending_round_count_ = limit_ != previous_limit ? kMaxUnansweredRounds : 0;
  round_time_ = limit_ != previous_limit ? now : now + kConfirmationInterval;
}

}  // namespace feedrelay
