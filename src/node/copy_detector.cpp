#include "node/copy_detector.h"

#include <algorithm>

namespace feedrelay {
namespace {

// Input that waits for a probe result is spooled, but does not reach the archives.
constexpr Duration kMaxProbeTimeout = 1s;

}  // namespace

void CopyDetector::add_input(Instant now, Instant arrival_time, uint64_t hash) {
  if (!first_input_time_) {
    first_input_time_ = now;
    first_arrival_time_ = arrival_time;
  }
  if (probes_.get_size() < DigestList::kMaxEntryCount && probed_hashes_.insert(hash).second)
    probes_.add_entry({hash, arrival_time});
}

std::optional<DigestList> CopyDetector::list_probes(Instant now) const {
  if (!first_input_time_) return {};
  return probes_.list_entries(now);
}

void CopyDetector::review_replies(const std::vector<std::unique_ptr<PublisherSession>>& sessions, Duration delay) {
  size_t empty_count = 0;
  uint64_t answered_end = 0;
  for (const auto& session : sessions) {
    const std::optional<ProbeResult> result = session->get_probe_result();
    if (!result) continue;
    empty_count += result->anchor_time ? 0 : 1;
    if (!result->anchor_time) continue;
    apply_result(*result, delay);
    answered_end = std::max(answered_end, result->end_index);
  }
  probes_.discard_before(answered_end);
  has_no_anchors_ = empty_count == sessions.size();
}

void CopyDetector::apply_result(const ProbeResult& result, Duration delay) {
  anchor_time_ = std::max(anchor_time_, result.anchor_time);
  max_lag_ = std::max(max_lag_, std::min(result.max_lag, kMaxInputLag));
  if (const DigestLog::Entry* probe = result.match ? probes_.find_entry(result.match->index) : nullptr) {
    match_ = {match_ ? match_->first_time : probe->arrival_time, probe->arrival_time,
              std::clamp<Duration>(result.match->lag, 0s, kMaxInputLag)};
    is_confirmed_ |= match_->last_time - match_->first_time >= get_max_copy_lag(delay);
  }
  if (const DigestLog::Entry* probe = probes_.find_entry(result.end_index - 1))
    answered_time_ = std::max(answered_time_, probe->arrival_time);
  // Input that follows the newest anchor cannot match.
  if (match_ && !is_confirmed_ &&
      std::min(answered_time_, anchor_time_.value_or(kLongAgo) + match_->lag) >
          match_->last_time + get_max_copy_lag(delay))
    match_.reset();
}

// An overlap that begins after the newest anchor shows only once the input has reached the predecessor's last payloads.
bool CopyDetector::is_other_input(Instant end_time, Duration delay) const {
  return anchor_time_ && max_lag_ > 0s && !match_ &&
         answered_time_ >= first_arrival_time_ + std::max(get_max_copy_lag(delay), end_time - *anchor_time_);
}

bool CopyDetector::is_pending(Instant now, Instant end_time, Duration delay) const {
  const bool is_undecidable = has_no_anchors_ || (anchor_time_ && max_lag_ == 0s);
  return !match_ && !is_undecidable && !is_other_input(end_time, delay) &&
         now < first_input_time_.value_or(now) + std::min(delay / 3, kMaxProbeTimeout);
}

void CopyDetector::describe_copy(BoundaryPayload& last) const {
  last.copy_lag = match_ ? match_->lag : Duration{};
  last.max_lag = max_lag_;
}

}  // namespace feedrelay
