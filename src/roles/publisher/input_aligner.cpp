#include "roles/publisher/input_aligner.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace feedrelay {
namespace {

// After a longer pause, the input may be another stream than before.
constexpr Duration kMaxContinuousPause = 1500ms;
// A copy matches a checkpoint several times in this interval, unless the standby has none for that part of the stream.
constexpr Duration kMaxMatchInterval = 1s;
// Lost datagrams spoil fewer consecutive fingerprints. An active publisher has about 20 checkpoints per second.
constexpr ptrdiff_t kRefutingCheckpointCount = 32;
// In which so many checkpoints become due.
constexpr Duration kRefutationTime = 4s;

}  // namespace

void InputAligner::add_input(Instant now, const PublisherInput& input, uint64_t hash) {
  if (!input.is_content) return;
  if (input.arrival_time > std::exchange(content_time_, input.arrival_time) + kMaxContinuousPause ||
      input.follows_encoder_switch) {
    resume_time_ = comparison_start_ = now;
    is_other_stream_ = has_unmatched_probes_ = false;
    probes_.discard_before(probes_.get_end_index());
  }
  if (probes_.contains(hash)) return;
  probes_.add_entry({hash, input.arrival_time});
  if (probes_.get_size() > DigestList::kMaxEntryCount) probes_.discard_before(probes_.get_first_index() + 1);
}

void InputAligner::add_checkpoint(const Checkpoint& checkpoint, Duration delay) {
  checkpoints_.push_back(checkpoint);
  while (checkpoints_.front().time < checkpoint.time - std::max(kInputComparisonWindow, delay) - kRefutationTime)
    checkpoints_.pop_front();
}

std::optional<DigestList> InputAligner::list_probes(Instant now) const {
  if (probes_.get_size() == 0 || content_time_ < checkpoint_match_time_ + kMaxMatchInterval) return {};
  return probes_.list_entries(now);
}

// Two encoders can emit an equal datagram, so a match counts once another probe has the same lag. With equal audio they
// emit many, so it never counts for a part of the stream that has checkpoints: a copy matches their fingerprints.
void InputAligner::add_probe_result(Instant request_time, const ProbeResult& result) {
  if (request_time < resume_time_) return;
  if (!result.match) {
    if (result.anchor_time) has_unmatched_probes_ = result.max_lag > 0s;
    return;
  }
  if (probe_match_ && result.match->index <= probe_match_->match.index) return;
  const Duration lag = std::clamp(result.match->lag, -kInputComparisonWindow, kInputComparisonWindow);
  const Instant arrival_time = std::min(request_time, content_time_);
  const auto is_due_in_input = [&](const Checkpoint& checkpoint) {
    const Instant due_time = checkpoint.time + lag;
    return due_time > std::max(resume_time_, arrival_time - kMaxMatchInterval) && due_time <= arrival_time;
  };
  if (std::cmp_greater_equal(std::ranges::count_if(checkpoints_, is_due_in_input), StreamFingerprint::kRunCount))
    return;
  const std::optional<TimedMatch> previous = std::exchange(probe_match_, {{request_time, {result.match->index, lag}}});
  // A copy whose delay varies, or that is compared with a paced publisher, drifts by less than the elapsed time.
  if (!previous || request_time > previous->request_time + kMaxMatchInterval ||
      std::chrono::abs(lag - previous->match.lag) > kMaxLagError + (request_time - previous->request_time))
    return;
  if (arrival_time < checkpoint_match_time_ + kMaxMatchInterval) return;
  set_alignment({arrival_time, arrival_time - lag});
  dropout_detector_.add_probe_match(arrival_time);
}

bool InputAligner::is_probe_pending(Instant view_time, Duration delay) const {
  const Duration timeout = get_standby_timeout(delay);
  // Matches that never agree must not defer a takeover forever.
  const bool has_first_match = probe_match_ && view_time < probe_match_->request_time + timeout / 2 &&
                               view_time < resume_time_ + kMaxMatchInterval;
  return !alignment_ && (view_time < resume_time_ + timeout / 2 || has_first_match);
}

bool InputAligner::Alignment::is_preferred_to(const Alignment& other, Duration expected_offset) const {
  if (arrival_time == other.arrival_time) return false;
  const bool is_reordered = arrival_time < other.arrival_time ? checkpoint_time >= other.checkpoint_time
                                                              : checkpoint_time <= other.checkpoint_time;
  return is_reordered &&
         std::chrono::abs(get_offset() - expected_offset) < std::chrono::abs(other.get_offset() - expected_offset);
}

std::optional<InputAligner::Alignment> InputAligner::find_checkpoint_alignment(const InputHistory& history) const {
  absl::flat_hash_map<uint64_t, Instant> times;
  for (const Checkpoint& checkpoint : checkpoints_) times[checkpoint.fingerprint] = checkpoint.time;
  std::optional<Alignment> best;
  for (auto entry = history.end(); entry != history.begin();) {
    const auto match = times.find((--entry)->fingerprint);
    if (!entry->is_content || match == times.end()) continue;
    if (const Alignment alignment{entry->arrival_time, match->second};
        !best || alignment.is_preferred_to(*best, offset_before_loop_))
      best = alignment;
  }
  return best;
}

bool InputAligner::is_other_pass(const InputHistory& history, Instant arrival_time,
                                 const Checkpoint& checkpoint) const {
  const std::optional<Alignment> best = find_checkpoint_alignment(history);
  return best && best->is_preferred_to({arrival_time, checkpoint.time}, offset_before_loop_);
}

// A checkpoint is evidence only if this input had content when its copy was due. So neither an outage of either
// publisher nor a dropout of either input ends an alignment.
bool InputAligner::is_refuted(const InputHistory& history, const Alignment& alignment) const {
  return std::ranges::count_if(checkpoints_, [&](const Checkpoint& checkpoint) {
           const Instant due_time = checkpoint.time + alignment.get_offset();
           if (checkpoint.time <= alignment.checkpoint_time || due_time + kMaxMatchInterval > content_time_)
             return false;
           return std::any_of(history.find_after(due_time - kMaxLagError), history.find_after(due_time + kMaxLagError),
                              std::mem_fn(&InputHistory::Entry::is_content));
         }) >= kRefutingCheckpointCount;
}

std::optional<InputAligner::Alignment> InputAligner::find_alignment(const InputHistory& history) const {
  std::optional<Alignment> best = find_checkpoint_alignment(history);
  if (!best || (alignment_ && alignment_->arrival_time >= best->arrival_time + kMaxMatchInterval &&
                alignment_->checkpoint_time > best->checkpoint_time))
    best = alignment_;
  return best && is_refuted(history, *best) ? std::nullopt : best;
}

std::optional<Duration> InputAligner::measure_input_lag(const InputHistory& history) const {
  const std::optional<Alignment> alignment = find_alignment(history);
  return alignment ? std::optional(std::max(alignment->get_offset(), Duration{})) : std::nullopt;
}

void InputAligner::set_alignment(const Alignment& alignment) {
  if (!alignment_) {
    spdlog::info("the standby has the feed's stream, {:.1f} s {} than the active publisher",
                 to_seconds(std::chrono::abs(alignment.get_offset())),
                 alignment.get_offset() < 0s ? "earlier" : "later");
  }
  alignment_ = alignment;
  input_lag_ = std::clamp<Duration>(alignment.get_offset(), 0s, kInputComparisonWindow);
  input_lead_ = std::clamp<Duration>(-alignment.get_offset(), 0s, kInputComparisonWindow);
  comparison_start_ = std::max(comparison_start_, alignment.arrival_time);
  is_other_stream_ = false;
}

void InputAligner::update_alignment(const InputHistory& history, bool is_loop) {
  is_loop_ = is_loop;
  if (checkpoints_.empty()) return;
  const Checkpoint& newest = checkpoints_.back();
  // Unlike the other searches, this one finds input that `history` has discarded as another stream.
  const std::optional<Instant> time = history.find_last_arrival_time(newest.fingerprint);
  const std::optional<Alignment> alignment =
      time && !is_other_pass(history, *time, newest) ? Alignment{*time, newest.time} : find_alignment(history);
  if (alignment) {
    if (!alignment_ || alignment->arrival_time != alignment_->arrival_time)
      checkpoint_match_time_ = alignment->arrival_time;
    set_alignment(*alignment);
    if (!is_loop) offset_before_loop_ = alignment->get_offset();
    return;
  }
  alignment_.reset();
  input_lag_ = input_lead_ = {};
  is_other_stream_ = std::ranges::count_if(checkpoints_, [&](const Checkpoint& checkpoint) {
                       return checkpoint.time > comparison_start_ + kMaxInputLag;
                     }) >= kRefutingCheckpointCount;
}

bool InputAligner::detect_dropout(const InputHistory& history, Instant end_time, Instant saved_time) {
  return alignment_ && dropout_detector_.compare_input(history, checkpoints_, end_time, saved_time) && !is_loop_;
}

bool InputAligner::has_unmatched_input(const InputHistory& history, Instant saved_time) const {
  if (alignment_ ? is_loop_ : !may_be_later_copy()) return false;
  return dropout_detector_.has_unmatched_input(history, saved_time);
}

bool InputAligner::has_possible_lead(const InputHistory& history, Instant saved_time) const {
  return !alignment_ && !is_other_stream_ && dropout_detector_.has_unmatched_input(history, saved_time);
}

// Saved input of an earlier copy is still needed for a takeover, until the active publisher would have aired it.
Instant InputAligner::get_covered_time(Instant now, Instant saved_time) const {
  const Instant oldest_time = now - kInputComparisonWindow;
  if (!alignment_) return is_other_stream_ ? now : oldest_time;
  const Instant aired_time = is_loop_ ? alignment_->arrival_time : dropout_detector_.get_compared_time();
  return std::clamp(std::max(aired_time, saved_time), oldest_time, now - input_lead_);
}

}  // namespace feedrelay
