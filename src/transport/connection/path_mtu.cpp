#include "transport/connection/path_mtu.h"

#include <algorithm>
#include <array>

namespace feedrelay {
namespace {

// A full packet of MPEG-TS, IPv6's minimum MTU, half of the largest datagram, and IPv4's minimum.
constexpr std::array<size_t, 4> kFallbackSizes{kFullDatagramBytes, 1232, 780, kMinPathDatagramBytes};
// A small MTU drops the large probes and no others. A round that also loses smaller ones is weak evidence: at 50%
// random loss, five rounds in a row lack the largest probe with a probability of 3%, and this score has one below
// 0.01%.
constexpr uint8_t kMaxFailureScore = 30;
constexpr uint8_t kLosslessRoundScore = 6;
// With the first probe, more bytes than all smaller probes have.
constexpr size_t kRepeatCount = 3;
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
  round_time_ = now + (has_failed() ? kSearchInterval : kRetryInterval);
  return list_probe_sizes();
}

PathMtu::ProbeSizes PathMtu::list_probe_sizes() const {
  ProbeSizes sizes{required_size_};
  // Behind a slow link, a policer gains tokens during the round. The size in question must get as many as the others.
  // Ordinary loss has ended the search before that, and its link may have no room for more probes.
  if (failure_score_ >= kMaxFailureScore / 2) sizes.insert(sizes.end(), kRepeatCount, std::min(limit_, required_size_));
  for (const size_t size : kFallbackSizes) {
    if (size < required_size_ && (has_failed() || size >= limit_)) sizes.push_back(size);
  }
  // The smallest probes alone add up to required_size_.
  if (has_failed()) sizes.insert(sizes.end(), required_size_ / kMinPathDatagramBytes, kMinPathDatagramBytes);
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
    const size_t passing_size = std::max<size_t>({largest_size, largest_failed_answer_, kMinPathDatagramBytes});
    size_t lossless_bytes = 0;
    for (const size_t size : list_probe_sizes()) lossless_bytes += size <= passing_size ? size : 0;
    const bool is_first_failure = !has_failed();
    failure_score_ += is_first_failure || probe_bytes == lossless_bytes ? kLosslessRoundScore : 1;
    if (failure_score_ < kMaxFailureScore) {
      pending_round_count_ = kMaxUnansweredRounds;
      if (is_first_failure) round_time_ = now;
      return;
    }
    if (largest_failed_answer_ > 0) limit_ = largest_failed_answer_;
  }
  failure_score_ = 0;
  largest_failed_answer_ = 0;
  // A round also tells the peer the limit.
  pending_round_count_ = limit_ != previous_limit ? kMaxUnansweredRounds : 0;
  round_time_ = limit_ != previous_limit ? now : now + kConfirmationInterval;
}

}  // namespace feedrelay
