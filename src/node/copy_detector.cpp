#include "node/copy_detector.h"

#include <algorithm>
#include <utility>

namespace feedrelay {
namespace {

// Two encoders may emit a few equal datagrams. After this many matches, a probe that is not found shows only a hole.
constexpr size_t kConfirmingMatchCount = 3;
// Input that waits for a probe result is spooled, but does not reach the archives.
constexpr Duration kMaxProbeTimeout = 1s;

}  // namespace

void CopyDetector::add_input(Instant now, const PublisherInput& input, uint64_t fingerprint) {
  if (!first_probe_) {
    const uint64_t hash = hash_payload(input.payload);
    if (!first_input_time_) {
      first_input_time_ = now;
      first_payload_ = {input.arrival_time, hash};
    }
    run_count_ += hash != std::exchange(payload_hash_, hash) ? 1 : 0;
    // The input may have begun within its first run.
    if (run_count_ <= StreamFingerprint::kRunCount) return;
  }
  newest_probe_ = {input.arrival_time, fingerprint};
  if (!first_probe_) first_probe_ = newest_probe_;
}

std::optional<InputProbes> CopyDetector::get_probes() const {
  if (!first_probe_) return {};
  return InputProbes{first_payload_, newest_probe_, first_probe_};
}

void CopyDetector::review_replies(const std::vector<std::unique_ptr<PublisherSession>>& sessions) {
  size_t acceptance_count = 0;
  size_t result_count = 0;
  Instant probe_time = kLongAgo;
  has_current_match_ = false;
  for (const auto& session : sessions) {
    const std::optional<PublishReply> reply = session->get_reply();
    acceptance_count += reply && reply->verdict.decision == Decision::kAccepted ? 1 : 0;
    if (!reply || !reply->probe_result) continue;
    ++result_count;
    const ProbeResult& result = *reply->probe_result;
    probe_time = std::max(probe_time, result.probe_time);
    if (!result.time_to_end || !reply->predecessor) continue;
    has_current_match_ = true;
    if (result.probe_time <= match_time_ || result.probe_time > reply->request_time) continue;
    match_time_ = result.probe_time;
    miss_time_ = kNever;
    ++match_count_;
    copy_lag_ = match_time_ + std::clamp<Duration>(*result.time_to_end, 0s, kMaxInputLag) - reply->predecessor->time;
  }
  if (!has_current_match_ && probe_time > match_time_) miss_time_ = std::min(miss_time_, probe_time);
  // Usually only one ingest holds the predecessor's packets, and it may be the last one to connect.
  const bool is_searched = probe_time > kLongAgo;
  is_answered_ |= result_count == (is_searched ? acceptance_count : sessions.size());
}

bool CopyDetector::is_pending(Instant now, Duration delay, bool has_recent_predecessor) const {
  const bool awaits_result = first_probe_ && has_recent_predecessor && !has_match();
  const Duration timeout = awaits_result ? std::min(delay / 3, kMaxProbeTimeout) : get_max_copy_lag(delay);
  return !is_answered_ && now < first_input_time_.value_or(now) + timeout;
}

std::optional<BoundaryPayload> CopyDetector::find_boundary(const InputHistory& history, BoundaryPayload last) const {
  last.copy_lag = std::max(copy_lag_, Duration{});
  if (has_current_match_ || match_count_ >= kConfirmingMatchCount) return last;
  if (!has_match()) return {};
  // A probe is not found either if the input has passed `last`. Padding recurs, so it cannot outweigh an earlier miss.
  const bool has_early_miss = miss_time_ < last.time + last.copy_lag - kMaxArrivalError;
  const size_t copy_count = count_copies(history, last);
  return copy_count == 1 || (copy_count > 1 && !has_early_miss) ? std::optional(last) : std::nullopt;
}

}  // namespace feedrelay
