#include "roles/publisher/copy_detector.h"

#include <algorithm>

namespace feedrelay {
namespace {

// Input that waits for a probe result is spooled, but does not reach the archives.
constexpr Duration kMaxProbeTimeout = 1s;
constexpr Duration kMaxAnswerTimeout = 3s;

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
  is_awaiting_answer_ = probes_.get_size() > 0;
  for (const auto& session : sessions) {
    const std::optional<ProbeResult> result = session->get_probe_result();
    if (!result) continue;
    is_awaiting_answer_ &= result->end_index <= probes_.get_first_index();
    empty_count += result->anchor_time ? 0 : 1;
    if (!result->anchor_time) continue;
    apply_result(*result, delay);
    answered_end = std::max(answered_end, result->end_index);
  }
  for (uint64_t index = probes_.get_first_index(); index < std::min(answered_end, probes_.get_end_index()); ++index)
    record_answer(probes_.find_entry(index)->arrival_time, delay);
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
}

// Only one probe in a full list has to match, and input that follows the newest anchor cannot.
void CopyDetector::record_answer(Instant probe_time, Duration delay) {
  answered_time_ = probe_time;
  if (!match_ || is_confirmed_ || probe_time <= match_->last_time || probe_time - match_->lag > anchor_time_) return;
  if (++match_->miss_count >= DigestList::kMaxEntryCount && probe_time > match_->last_time + get_max_copy_lag(delay))
    match_.reset();
}

// An overlap that begins after the newest anchor shows only once the input has reached the predecessor's last payloads.
bool CopyDetector::is_other_input(Instant end_time, Duration delay) const {
  return anchor_time_ && max_lag_ > 0s && !match_ &&
         answered_time_ >= first_arrival_time_ + std::max(get_max_copy_lag(delay), end_time - *anchor_time_);
}

bool CopyDetector::is_pending(Instant now, Instant end_time, Duration delay) const {
  const bool is_undecidable = has_no_anchors_ || (anchor_time_ && max_lag_ == 0s);
  // While no ingest answers, nothing airs, so the wait costs only the time until the input is saved.
  const Duration timeout =
      is_awaiting_answer_ ? std::min(delay, kMaxAnswerTimeout) : std::min(delay / 3, kMaxProbeTimeout);
  return !match_ && !is_undecidable && !is_other_input(end_time, delay) &&
         now < first_input_time_.value_or(now) + timeout;
}

void CopyDetector::describe_copy(BoundaryPayload& last) const {
  last.copy_lag = match_ ? match_->lag : Duration{};
  last.is_lag_measured = match_.has_value();
  last.max_lag = max_lag_;
}

}  // namespace feedrelay
