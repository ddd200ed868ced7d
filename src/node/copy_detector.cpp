#include "node/copy_detector.h"

#include <algorithm>
#include <utility>

namespace feedrelay {
namespace {

// Two encoders may emit a few equal datagrams. After this many matches, a probe that is not found shows only a hole.
constexpr size_t kConfirmingMatchCount = 3;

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
  return InputProbes{first_payload_, newest_probe_, is_answered_ ? std::nullopt : first_probe_};
}

void CopyDetector::review_replies(const std::vector<std::unique_ptr<PublisherSession>>& sessions) {
  size_t reply_count = 0;
  size_t result_count = 0;
  has_current_match_ = false;
  for (const auto& session : sessions) {
    const std::optional<PublishReply> reply = session->get_reply();
    reply_count += reply ? 1 : 0;
    if (!reply || !reply->probe_result) continue;
    ++result_count;
    const ProbeResult& result = *reply->probe_result;
    if (!result.time_to_end || !reply->predecessor) continue;
    has_current_match_ = true;
    if (result.probe_time <= match_time_ || result.probe_time > reply->request_time) continue;
    match_time_ = result.probe_time;
    ++match_count_;
    copy_lag_ = match_time_ + std::clamp<Duration>(*result.time_to_end, 0s, kMaxInputLag) - reply->predecessor->time;
  }
  is_answered_ |= result_count > 0 && result_count == reply_count;
}

bool CopyDetector::is_pending(Instant now, Duration delay) const {
  return !is_answered_ && now < first_input_time_.value_or(now) + get_max_copy_lag(delay);
}

std::optional<BoundaryPayload> CopyDetector::find_boundary(const InputHistory& history, BoundaryPayload last) const {
  last.copy_lag = std::max(copy_lag_, Duration{});
  // A probe is not found either if the input has passed `last`.
  const bool is_copy =
      has_current_match_ || match_count_ >= kConfirmingMatchCount || (has_match() && has_payload(history, last));
  return is_copy ? std::optional(last) : std::nullopt;
}

}  // namespace feedrelay
