#include "roles/publisher/standby_monitor.h"

#include <algorithm>
#include <utility>

#include "roles/protocol/handover.h"

namespace feedrelay {
namespace {

// The active publisher needs two of its slow requests to learn of the standby.
constexpr Duration kMinObservationTime = 600ms;
// Ingests that have just started know of no publisher until it has redialled.
constexpr Duration kRedialTimeout = 1500ms;
// A gateway that has reconnected forwards a report of the active publisher's next slow request within this time.
constexpr Duration kPeerReportTimeout = 400ms;
// An input that has lost packets this recently is no better than the active publisher's.
constexpr Duration kInputLossMemory = 2s;
constexpr Duration kAlignmentInterval = 500ms;
// Longer than a running input holds its packets back.
constexpr Duration kInputTimeout = 1500ms;
// A queue that has grown by less than this is jitter.
constexpr Duration kMinQueueGrowth = 10ms;

// A reply that has waited in a queue is out of date, and shows that this publisher's own link is congested.
bool is_timely(const StandbyReply& reply, Duration timeout) {
  return reply.round_trip <= std::max(timeout, reply.min_round_trip + timeout / 2);
}

InputHistory::Iterator find_content(const InputHistory& history, const InputHistory::Iterator& begin) {
  return std::find_if(begin, history.end(), [](const InputHistory::Entry& entry) { return entry.is_content; });
}

InputHistory::Iterator find_keyframe(const InputHistory& history, Instant time) {
  return std::find_if(history.find_after(time), history.end(),
                      [](const InputHistory::Entry& entry) { return entry.is_keyframe && entry.is_content; });
}

struct InputPause {
  Instant start_time;
  Instant end_time;
};

// The interval between two arrivals that contains `time`. It ends at `now` if no input has followed.
InputPause find_pause(Instant now, const InputHistory& history, Instant time) {
  const auto next = history.find_after(time);
  if (next == history.begin()) return {time, time};
  return {(next - 1)->arrival_time, next != history.end() ? next->arrival_time : now};
}

// Until the inputs are compared again, the pause may have been a dropout.
bool has_just_resumed(Instant now, const InputHistory& history, Duration timeout) {
  const InputPause pause = find_pause(now, history, now - timeout);
  return pause.end_time < now && pause.end_time - pause.start_time >= timeout;
}

}  // namespace

void StandbyMonitor::add_replies(std::span<const StandbyReply> replies, Duration delay) {
  const Duration timeout = get_standby_timeout(delay);
  Instant request_time = kLongAgo;
  for (const StandbyReply& reply : replies) {
    if (reply.is_feed_shed) shedding_time_ = std::max(shedding_time_, reply.request_time);
    if (reply.probe_result) aligner_.add_probe_result(reply.request_time, *reply.probe_result);
    if (is_timely(reply, timeout)) request_time = std::max(request_time, reply.request_time);
  }
  if (request_time == kLongAgo || request_time < view_time_) return;
  PublisherView view;
  round_trip_ = Duration::max();
  Duration queue_delay = Duration::max();
  uint64_t highest_term = 0;
  bool has_gateway = false;
  for (const StandbyReply& reply : replies) {
    if (!is_timely(reply, timeout) || reply.request_time < request_time - timeout / 2) continue;
    round_trip_ = std::min(round_trip_, reply.round_trip);
    queue_delay = std::min(queue_delay, reply.round_trip - reply.min_round_trip);
    if (reply.coverage && (!coverage_ || reply.coverage->epoch != coverage_->epoch ||
                           reply.coverage->report_time > coverage_->report_time)) {
      coverage_ = reply.coverage;
      if (request_time > coverage_time_ + timeout) coverage_resume_time_ = request_time;
      coverage_time_ = request_time;
    }
    view.merge(reply.view);
    highest_term = std::max(highest_term, reply.highest_term);
    has_gateway |= reply.has_gateway;
  }
  if (!has_gateway) isolation_time_ = request_time;
  // An ingest that has not answered the newest request has its reply in a queue, or has lost it.
  Duration max_queue_delay{};
  for (const StandbyReply& reply : replies)
    max_queue_delay =
        std::max({max_queue_delay, reply.round_trip - reply.min_round_trip, request_time - reply.request_time});
  // The active publisher may have to redial too.
  const bool has_redialled = std::ranges::all_of(replies, [&](const StandbyReply& reply) {
    return reply.connection_time > view_time_ || reply.request_time <= view_time_;
  });
  if (request_time > view_time_ + (has_redialled ? 1 : 2) * timeout) {
    first_view_time_ = request_time;
    lag_ = {};
    missing_time_ = kLongAgo;
    is_active_stale_ = true;
  }
  // A publisher that has restarted meanwhile may have reached the ingests first, and lacks the input of its downtime.
  if (aligner_.has_same_stream() && request_time < first_view_time_ + kMinObservationTime)
    copy_wait_time_ = request_time + round_trip_;
  is_reserved_ = view.is_reserved;
  const Instant previous_view_time = std::exchange(view_time_, request_time);
  const Duration elapsed = view_time_ - std::max(previous_view_time, view_time_ - timeout / 2);
  measure_congestion(uplink_queue_, queue_delay, elapsed, delay);
  measure_congestion(ingest_queue_, max_queue_delay - queue_delay, elapsed, delay);
  const bool is_new_term = highest_term > term_;
  if (is_new_term) {
    term_ = highest_term;
    term_time_ = view_time_;
  }
  if (!view.active) return;
  // Unless the next publisher continues seamlessly, only this one has the input since the previous one's end.
  // A replay recognizes the stream by the payloads that both have, so the recordings overlap by `timeout`.
  const bool is_seamless = view.active->cut && view.active->cut->is_seamless;
  if (active_ && !is_seamless && view.active->term.publisher_id != active_->term.publisher_id &&
      (is_active_stale_ || view.active->is_newer_than(*active_)))
    recording_end_time_ = view_time_ + round_trip_ + aligner_.get_input_lag() + timeout;
  if (std::exchange(is_active_stale_, false)) {
    active_.reset();
    checkpoints_.clear();
  }
  if (!active_ || view.active->is_newer_than(*active_)) {
    if (!active_ || view.active->term.publisher_id != active_->term.publisher_id)
      aligner_.restart_comparison(view_time_);
    active_ = view.active;
    if (active_->first_packet) air_start_time_ = std::min(air_start_time_, active_->first_packet->time);
    for (const Checkpoint& checkpoint : active_->checkpoints) add_checkpoint(checkpoint, delay);
  }
  if (view_time_ - active_->heard_time < timeout) has_possible_dropout_ = false;
  measure_lag(view, is_new_term, delay);
}

void StandbyMonitor::measure_congestion(QueueEstimate& queue, Duration queue_delay, Duration elapsed,
                                        Duration delay) const {
  const Duration timeout = get_standby_timeout(delay);
  const auto update_mean = [&](Duration& mean, Duration time_constant) {
    mean += scale_duration(queue_delay - mean, to_seconds(elapsed) / to_seconds(elapsed + time_constant));
  };
  update_mean(queue.delay, timeout / 2);
  if (lag_ < timeout / 2) {
    update_mean(queue.usual_delay, std::clamp<Duration>(view_time_ - first_view_time_, 1ms, 8 * timeout));
  } else if (queue.delay > 2 * queue.usual_delay + kMinQueueGrowth) {
    queue.congestion_time = view_time_;
  }
}

// If only the gateways lack a packet, the publisher is not at fault. If only an ingest does, its gateways have left it.
void StandbyMonitor::measure_lag(const PublisherView& view, bool is_new_term, Duration delay) {
  stall_ = {};
  if (!view.missing_time || checkpoints_.empty()) return;
  Instant missing_time = *view.missing_time;
  if (const Checkpoint& newest = checkpoints_.back(); coverage_ && coverage_->epoch == newest.epoch)
    missing_time =
        std::max(missing_time, newest.time + std::clamp<Duration>(coverage_->end - newest.timestamp, -24h, 24h));
  const Duration previous_lag = std::exchange(lag_, view_time_ - missing_time);
  // The lag also jumps once the replies of a choked ingest pass again, but the same packets are missing then.
  const Duration shift = std::chrono::abs(missing_time - std::exchange(missing_time_, missing_time));
  if (is_new_term || std::min(lag_ - previous_lag, shift) > get_standby_timeout(delay)) {
    backlog_ = lag_;
    backlog_end_ = view_time_ + delay;
  }
  backlog_ = view_time_ < backlog_end_ ? std::max(std::min(backlog_, lag_), Duration{}) : Duration{};
  stall_ = lag_ - backlog_;
}

void StandbyMonitor::add_checkpoint(Checkpoint checkpoint, Duration delay) {
  if (!checkpoints_.empty() && checkpoints_.back().epoch != checkpoint.epoch) checkpoints_.clear();
  if (checkpoints_.empty()) {
    compared_end_ = 0;
    last_match_.reset();
    has_lost_match_ = false;
    input_loss_.reset();
  } else {
    // A queue on the way makes a checkpoint seem newer than it is.
    const Checkpoint& previous = checkpoints_.back();
    const Duration elapsed = std::clamp<Duration>(checkpoint.timestamp - previous.timestamp, 0s, 24h);
    checkpoint.time = std::min(checkpoint.time, previous.time + scale_duration(elapsed, kMaxClockRate));
  }
  if (checkpoints_.empty() || checkpoints_.back().end < checkpoint.end) {
    checkpoints_.push_back(checkpoint);
    aligner_.add_checkpoint(checkpoint, delay);
  }
  // A publisher that only sends goes on with its checkpoints while a later copy has yet to reach the cut.
  const Instant oldest_time =
      std::clamp(active_->heard_time, view_time_ - aligner_.get_input_lag(), view_time_) - delay;
  // After a pause of the encoder, an expired checkpoint can be the only one before packets that the gateways lack.
  // That of the epoch's start precedes no pause: a standby that has just made contact gets it before the newest one.
  const auto is_replaced_by = [&](const Checkpoint& next) {
    return next.time < oldest_time || !checkpoints_.front().payload_hash || !coverage_ ||
           coverage_->epoch != next.epoch || is_safe_cut(next, delay);
  };
  while (checkpoints_.size() > 1 && checkpoints_.front().time < oldest_time && is_replaced_by(checkpoints_[1]))
    checkpoints_.pop_front();
}

Instant StandbyMonitor::find_resume_time(const InputHistory& history, const Match& match, Duration delay) const {
  const Checkpoint& checkpoint = match.checkpoint;
  // In a loop, `history` may hold only a later pass.
  if (history.find_unique_index(checkpoint.fingerprint) != match.input_index) return checkpoint.time;
  const auto next = history.find_position(checkpoint.fingerprint, checkpoint.time);
  if (!next || *next == history.end()) return checkpoint.time;
  const Instant resume_time = std::min((*next)->arrival_time - aligner_.get_input_lag(), match.next_checkpoint_time);
  return resume_time - checkpoint.time >= get_standby_timeout(delay) / 2 ? resume_time : checkpoint.time;
}

// Counts the packets between checkpoints in both inputs. A checkpoint waits until this publisher may have its packet.
void StandbyMonitor::compare_inputs(const InputHistory& history, Duration delay) {
  // A later copy has later slots, but the cut must reach the subscribers before its own slot.
  const Instant oldest_loss_time = view_time_ - std::min(delay / 2 + aligner_.get_input_lag(), delay * 3 / 4);
  const Instant due_time = view_time_ - get_standby_timeout(delay) / 4 - aligner_.get_input_lag();
  if (input_loss_ && input_loss_time_ < oldest_loss_time) input_loss_.reset();
  for (const Checkpoint& checkpoint : checkpoints_) {
    if (checkpoint.end < compared_end_ || checkpoint.time > due_time) continue;
    compared_end_ = checkpoint.end + 1;
    const std::optional<uint64_t> index = history.find_unique_index(checkpoint.fingerprint);
    has_lost_match_ = last_match_ && !index;
    if (last_match_) last_match_->next_checkpoint_time = std::min(last_match_->next_checkpoint_time, checkpoint.time);
    if (!index) continue;
    const std::optional<Match> previous = std::exchange(last_match_, Match{checkpoint, *index});
    if (!previous || *index <= previous->input_index) continue;
    const uint64_t own_count = *index - previous->input_index;
    const uint64_t active_count = checkpoint.end - previous->checkpoint.end;
    if (own_count < active_count) own_loss_time_ = view_time_;
    if (own_count <= active_count || input_loss_) continue;
    input_loss_time_ = find_resume_time(history, *previous, delay);
    if (input_loss_time_ > oldest_loss_time) input_loss_ = previous->checkpoint;
  }
}

// Without coverage no gateway has any packet, and a subscription may still start with an old keyframe.
bool StandbyMonitor::is_safe_cut(const Checkpoint& checkpoint, Duration delay) const {
  if (!coverage_ || coverage_->epoch != checkpoint.epoch) return false;
  // Gateways that have fallen silent with the publisher may not have passed on their last packets. Later, an earlier
  // cut would leave too little time to send those again.
  const Duration timeout = get_standby_timeout(delay);
  const Duration report_age = view_time_ - coverage_time_;
  const Duration margin =
      report_age > timeout * 5 / 8 && report_age < 2 * timeout ? std::min(delay / 8, timeout) : Duration{};
  return checkpoint.timestamp + margin < coverage_->end &&
         checkpoint.end <= coverage_->sequence_end.value_or(checkpoint.end) &&
         (!input_loss_ || checkpoint.end <= input_loss_->end);
}

void StandbyMonitor::compare_streams(const InputHistory& history) {
  if (checkpoints_.empty() || view_time_ < alignment_time_ + kAlignmentInterval) return;
  alignment_time_ = view_time_;
  aligner_.update_alignment(history, active_->loop_period.has_value());
}

// Without an active publisher no cut continues the stream, so the takeover after an outage omits its input.
bool StandbyMonitor::needs_recording(Instant now, Duration delay, Duration timeout) {
  start_time_ = std::min(start_time_, now);
  if (!active_ || active_->is_finished()) {
    needs_recording_ |= now - std::max(view_time_, start_time_) > round_trip_ + 2 * get_standby_timeout(delay);
  } else if (now - active_->heard_time < round_trip_ + get_standby_timeout(delay)) {
    needs_recording_ = false;
  } else {
    needs_recording_ |= now - active_->heard_time > timeout;
  }
  return needs_recording_ || now < recording_end_time_;
}

void StandbyMonitor::review_dropouts(Instant now, const InputHistory& history, Instant saved_time, Duration delay,
                                     bool is_final) {
  if (!is_final && now < dropout_review_time_ + kAlignmentInterval) return;
  dropout_review_time_ = now;
  const Duration timeout = get_standby_timeout(delay);
  // Without further input there is no takeover, which would record a lead, and the active publisher does not reach it.
  const bool has_input_ended = is_final || now > aligner_.get_content_time() + kInputTimeout;
  const bool has_feed_ended =
      active_ && (active_->is_finished() ||
                  (!checkpoints_.empty() &&
                   view_time_ > std::max(active_->content_time, checkpoints_.back().time) + kInputTimeout));
  if (aligner_.detect_dropout(history, is_final ? now : now - timeout, saved_time) ||
      (is_final && aligner_.has_unmatched_input(history, saved_time)) ||
      (has_input_ended && has_feed_ended && has_input_begun_separately() &&
       aligner_.has_possible_lead(history, saved_time)))
    recording_end_time_ = std::max(recording_end_time_, now + timeout);
}

bool StandbyMonitor::has_input_begun_separately() const {
  return air_start_time_ != kNever &&
         (active_->is_takeover || aligner_.get_resume_time() > air_start_time_ + kMinObservationTime);
}

Duration StandbyMonitor::get_dropout_review_lag(Instant now, const InputHistory& history, Duration delay) const {
  const Duration review_time = get_standby_timeout(delay) + kAlignmentInterval + kInputTimeout;
  const bool has_input = history.find_after(now - review_time) != history.end();
  const Duration lag = aligner_.get_input_lag();
  return has_input && lag > get_standby_timeout(delay) ? lag + review_time : Duration{};
}

// An earlier copy that the active publisher has not reached yet looks like another stream.
InputRange StandbyMonitor::find_unaired_input(const Takeover& takeover, const InputHistory& history,
                                              Instant saved_time) {
  InputRange unsaved{history.find_after(saved_time), history.end()};
  InputRange none{history.end(), history.end()};
  if (!takeover.cut) return none;
  if (takeover.cut->is_seamless)
    return aligner_.detect_dropout(history, takeover.start_time, saved_time) ? unsaved : none;
  if (aligner_.is_other_stream() || air_start_time_ == kNever) return none;
  if (has_input_begun_separately()) return unsaved;
  // Inputs that began together are most likely two encoders. A replay would return what is outside the feed's time.
  const auto begin = std::max(unsaved.begin, history.find_after(air_start_time_ + kMaxLagError));
  return {begin, std::max(begin, history.find_after(takeover.checkpoint.time - kMaxLagError))};
}

Duration StandbyMonitor::estimate_transit(Duration delay) const {
  return (std::clamp<Duration>(active_->round_trip, 0s, delay) + round_trip_) / 2;
}

std::optional<Takeover> StandbyMonitor::find_first_takeover(Instant now, const InputHistory& history,
                                                            Duration delay) const {
  const auto first_packet = find_keyframe(history, now - delay / 2);
  if (view_time_ - first_view_time_ < kRedialTimeout || first_packet == history.end() ||
      aligner_.is_probe_pending(view_time_, delay))
    return {};
  return Takeover{
      .first_packet = first_packet, .start_time = first_packet->arrival_time - 1ns, .reason = "no_publisher"};
}

// A standby that has just made contact has only the newest checkpoint. It counts back from there in its own input.
void StandbyMonitor::rewind_to_coverage(const InputHistory& history, Duration delay, Checkpoint& checkpoint,
                                        InputHistory::Iterator& position) const {
  if (!coverage_ || coverage_->epoch != checkpoint.epoch || !coverage_->sequence_end) return;
  const Sequence end = *coverage_->sequence_end;
  if (end >= checkpoint.end || checkpoint.end - end >= static_cast<uint64_t>(position - history.begin())) return;
  const auto rewound = position - static_cast<ptrdiff_t>(checkpoint.end - end);
  const Duration interval = (position - 1)->arrival_time - (rewound - 1)->arrival_time;
  if (checkpoint.time - interval < view_time_ - delay * 3 / 4) return;
  checkpoint = {checkpoint.epoch, end, checkpoint.timestamp - interval, checkpoint.time - interval,
                (rewound - 1)->fingerprint};
  position = rewound;
}

Takeover StandbyMonitor::choose_cut(const InputHistory& history, Duration delay, Duration input_lag) const {
  const Duration transit = estimate_transit(delay);
  const auto find_seamless_cut = [&](Checkpoint checkpoint, bool may_rewind) -> std::optional<Takeover> {
    auto position = history.find_position(checkpoint.fingerprint, checkpoint.time + input_lag);
    if (!position) return {};
    if (may_rewind) rewind_to_coverage(history, delay, checkpoint, *position);
    return Takeover{EpochCut{checkpoint.epoch, checkpoint.end, checkpoint.timestamp, true}, checkpoint, *position,
                    std::max((*position - 1)->arrival_time, checkpoint.time - transit - kMaxBackdating)};
  };
  // After a pause of more than `delay`, `checkpoints_` has only later ones.
  if (input_loss_ && input_loss_->end < checkpoints_.front().end) {
    if (auto takeover = find_seamless_cut(*input_loss_, false)) return *takeover;
  }
  auto chosen = checkpoints_.rbegin();
  while (chosen + 1 != checkpoints_.rend() && !is_safe_cut(*chosen, delay)) ++chosen;
  // A datagram that only one publisher has received spoils the fingerprints after it.
  // A cut before a dropout of this input would retract the packets of that time.
  const Duration timeout = get_standby_timeout(delay);
  const InputPause pause = find_pause(view_time_, history, chosen->time - transit + input_lag);
  const bool has_dropout = pause.end_time - pause.start_time >= timeout;
  const Instant oldest_time = chosen->time - (has_dropout ? Duration{} : timeout + input_lag);
  for (auto checkpoint = chosen; checkpoint != checkpoints_.rend() && checkpoint->time >= oldest_time; ++checkpoint) {
    if (auto takeover = find_seamless_cut(*checkpoint, own_loss_time_ < view_time_ - delay)) return *takeover;
  }
  // This input was interrupted at that time, and only the active publisher has the packets until it resumed.
  for (auto checkpoint = chosen.base(); checkpoint != checkpoints_.end(); ++checkpoint) {
    if (auto takeover = find_seamless_cut(*checkpoint, false)) return *takeover;
  }
  return choose_keyframe_cut(history, *chosen, delay, input_lag);
}

// Nothing replaces the packets between such a cut and the keyframe, so it keeps all that the gateways may hold.
Takeover StandbyMonitor::choose_keyframe_cut(const InputHistory& history, const Checkpoint& chosen, Duration delay,
                                             Duration input_lag) const {
  // `history` may be much longer, but those slots have passed. The last such entry may be the position of a slow input.
  const auto unexpired = history.find_after(view_time_ - delay * 3 / 2 - aligner_.get_input_lead());
  const auto oldest = unexpired != history.begin() ? unexpired - 1 : unexpired;
  const Instant oldest_time = oldest != history.end() ? oldest->arrival_time : kNever;
  Sequence end = chosen.end;
  if (coverage_ && coverage_->epoch == chosen.epoch) {
    end = std::clamp(coverage_->sequence_end.value_or(end), end, checkpoints_.back().end);
  } else {
    for (const Checkpoint& checkpoint : checkpoints_) {
      if (checkpoint.time + input_lag < oldest_time) end = std::max(end, checkpoint.end);
    }
  }
  const Checkpoint& next = *std::ranges::lower_bound(checkpoints_, end, {}, &Checkpoint::end);
  const auto keyframe = find_keyframe(history, std::max(next.time + input_lag, oldest_time - 1ns));
  // A loss in this input has spoiled the fingerprint. One payload gives the position in the same stream, and also if
  // the active publisher has aired this very keyframe.
  const auto position = next.end == end && next.payload_hash
                            ? history.find_payload(*next.payload_hash, next.time + input_lag, kMaxArrivalError)
                            : std::nullopt;
  if (position && (aligner_.has_same_stream() || *position > keyframe))
    return {EpochCut{next.epoch, end, next.timestamp, true}, next, *position, (*position - 1)->arrival_time};
  return {EpochCut{next.epoch, end, next.timestamp}, next.end == end ? next : chosen, keyframe};
}

// In a loop, the times have chosen the pass. In what may be the same stream, they have chosen a keyframe that may have
// aired.
void StandbyMonitor::classify_join(const InputHistory& history, Takeover& takeover) const {
  takeover.is_parent_complete = active_->final_packet && takeover.cut->end >= active_->final_packet->position.end;
  if (aligner_.may_be_later_copy()) takeover.join = EpochJoin::kEstimated;
  if (!takeover.cut->is_seamless) return;
  const bool is_unique = !active_->loop_period && history.find_unique_index(takeover.checkpoint.fingerprint);
  takeover.join = is_unique ? EpochJoin::kExact : EpochJoin::kEstimated;
}

std::optional<EpochCut> StandbyMonitor::find_inherited_cut(const EpochCut& cut) const {
  const bool is_known_to_gateways = coverage_ && coverage_->epoch == cut.epoch;
  if (!active_ || !active_->cut || active_->epoch != cut.epoch || is_known_to_gateways) return {};
  EpochCut inherited = *active_->cut;
  inherited.is_seamless = find_bypassing_cut(cut).value_or(EpochCut{}).is_seamless;
  return inherited;
}

std::optional<EpochCut> StandbyMonitor::find_bypassing_cut(const EpochCut& cut) const {
  if (!active_ || !active_->cut || active_->epoch != cut.epoch || active_->checkpoints.empty() ||
      cut.end != active_->checkpoints.front().end)
    return {};
  EpochCut bypassing = *active_->cut;
  bypassing.is_seamless &= cut.is_seamless;
  return bypassing;
}

std::optional<InputHistory::Iterator> StandbyMonitor::find_newest_position(const InputHistory& history) const {
  const auto position = history.find_position(checkpoints_.back().fingerprint, checkpoints_.back().time);
  return position && aligner_.is_other_pass(history, (*position - 1)->arrival_time, checkpoints_.back()) ? std::nullopt
                                                                                                         : position;
}

// A cut would retract what the active publisher has aired during the pause, and this input cannot replace that.
bool StandbyMonitor::is_own_fault_likely(Instant now, const InputHistory& history, Duration delay,
                                         std::optional<Instant> missing_copy_time) const {
  if (active_->is_finished()) return false;
  const Duration timeout = get_standby_timeout(delay);
  const auto is_recent = [&](const InputPause& pause, Duration max_wait) {
    const Duration duration = pause.end_time - pause.start_time;
    return duration >= timeout / 2 && now < pause.end_time + std::min(duration, max_wait);
  };
  if (missing_copy_time && is_recent(find_pause(now, history, *missing_copy_time), timeout * 3 / 2)) return true;
  // After a long partition, the active publisher is heard only once it has redialled.
  const Duration redial_timeout = std::min(kRedialTimeout, delay / 2);
  // Reports of a gateway rule out a partition, and the packets before the pause must air before their slots.
  const bool has_gateway = view_time_ < coverage_time_ + timeout && view_time_ > coverage_resume_time_ + redial_timeout;
  if (has_gateway && view_time_ > active_->heard_time + std::max(2 * timeout, delay / 4)) return false;
  // An earlier pause is the encoder's.
  const InputPause pause = find_pause(now, history, active_->heard_time + timeout / 2);
  return pause.start_time >= active_->heard_time - timeout / 2 && is_recent(pause, redial_timeout);
}

void StandbyMonitor::detect_dropout(Instant now, const InputHistory& history, Duration delay) {
  const Duration timeout = get_standby_timeout(delay);
  if (!aligner_.has_same_stream() || active_->is_finished() || view_time_ - active_->heard_time < timeout) return;
  const InputPause pause = find_pause(now, history, active_->heard_time + timeout / 2);
  has_possible_dropout_ |= pause.end_time - pause.start_time >= timeout / 2;
}

// Subscribers that learn of a cut late skip what they have released since. That loses nothing only if this publisher
// has the same packets, and has them no earlier: a lead makes `start_time` later than the arrival before the cut.
bool StandbyMonitor::awaits_gateway(const Takeover& takeover) const {
  if (view_time_ >= isolation_time_ + kPeerReportTimeout || active_->is_finished()) return false;
  return !takeover.cut->is_seamless || has_possible_dropout_ ||
         takeover.start_time > (takeover.first_packet - 1)->arrival_time;
}

Duration StandbyMonitor::measure_wait(const InputHistory& history, const InputHistory::Iterator& begin) const {
  const auto content = find_content(history, begin);
  return content != history.end() ? view_time_ - content->add_time : Duration{};
}

Duration StandbyMonitor::measure_stall(Instant now, const InputHistory& history, Duration delay) const {
  const Duration timeout = get_standby_timeout(delay);
  // A publisher's small messages may pass a link that its packets do not. A gateway needs half of this time to try
  // another ingest, and that is the only remedy if this input lacks packets.
  const bool is_input_complete =
      !has_lost_match_ && view_time_ > own_loss_time_ + delay / 2 && !has_just_resumed(now, history, timeout);
  // A takeover adds a backlog to the load, which makes things worse if this uplink is congested too, or is the same
  // one.
  const bool is_congested = view_time_ < uplink_queue_.congestion_time + 2 * delay;
  // A choked ingest explains the stall. Unlike a silent one, it takes a gateway up to two timeouts to leave.
  const int timeout_count = view_time_ < ingest_queue_.congestion_time + timeout ? 3 : 2;
  // A relay that opens the feed while the encoder is silent cannot tell that it lacks nothing.
  const Duration stalled_time = std::min(
      stall_, measure_wait(history, history.find_after(view_time_ - lag_ - aligner_.get_input_lead() - timeout)));
  // The gateways move a feed that one ingest sheds between the ingests, which then lack its packets for a delay.
  const bool is_shed = view_time_ < shedding_time_ + delay;
  return is_congested || is_shed || !is_input_complete ? Duration{} : stalled_time / timeout_count;
}

std::optional<Takeover> StandbyMonitor::find_takeover(Instant now, const InputHistory& history, Duration delay) {
  const Duration timeout = get_standby_timeout(delay);
  const Duration observation_time = view_time_ - first_view_time_;
  compare_streams(history);
  if (now - view_time_ > std::max(timeout, round_trip_ + timeout / 2) || observation_time < kMinObservationTime)
    return {};
  // Another standby has just claimed the feed, and is about to cover the same input.
  if (view_time_ < term_time_ + timeout) return {};
  if (checkpoints_.empty()) return find_first_takeover(now, history, delay);
  if (is_active_stale_) {
    // The ingests have restarted. Subscribers may still have the packets up to the last checkpoint to release.
    if (observation_time < kRedialTimeout) return {};
    if (checkpoints_.back().time + aligner_.measure_input_lag(history).value_or(0s) < now - delay * 5 / 4)
      return find_first_takeover(now, history, delay);
  }

  const Checkpoint& newest = checkpoints_.back();
  const Duration silence = view_time_ - active_->heard_time;
  const auto later_input = history.find_after(newest.time);
  const bool is_damped = view_time_ < damping_end_;
  compare_inputs(history, delay);
  const Duration stall = is_damped ? Duration{} : measure_stall(now, history, delay);
  const bool can_fill_loss = input_loss_ && !is_damped && view_time_ > own_loss_time_ + kInputLossMemory;
  // The search for a fingerprint is costly, and the times usually rule out a takeover.
  if (std::max({silence, stall, measure_wait(history, later_input)}) < timeout && !can_fill_loss) return {};
  const auto position = find_newest_position(history);
  const Duration input_lag = position ? Duration{} : aligner_.measure_input_lag(history).value_or(0s);
  // Until then, this input is a late copy of what the network has. A publisher that only sends has later checkpoints.
  const Instant copy_time =
      (input_lag > Duration{} ? std::min(newest.time, active_->heard_time) : newest.time) + input_lag;
  const bool is_copy_due = input_lag == Duration{} || now > copy_time;
  if (!is_copy_due) {
    if (now - (history.end() - 1)->add_time < kInputTimeout) copy_wait_time_ = now;
    if (stall < timeout && !can_fill_loss) return {};
  }
  detect_dropout(now, history, delay);
  if (is_own_fault_likely(now, history, delay, position ? std::nullopt : std::optional(copy_time))) return {};
  // This publisher's input has failed too, and earlier.
  if (!position && find_content(history, is_copy_due ? history.find_after(copy_time) : later_input) == history.end())
    return {};

  Takeover takeover = choose_cut(history, delay, input_lag);
  if (awaits_gateway(takeover)) return {};
  classify_join(history, takeover);
  if (!is_copy_due) takeover.overlap_end_time = newest.time + input_lag + timeout;
  takeover.reason = "input_incomplete";
  if (can_fill_loss && takeover.join == EpochJoin::kExact) return takeover;
  if (!takeover.cut->is_seamless) {
    // Another standby can continue without a loss. This one's own reservation takes a while to expire.
    if (is_reserved_ && now - copy_wait_time_ > 5 * timeout) return {};
    if (takeover.first_packet == history.end() || aligner_.is_probe_pending(view_time_, delay)) return {};
    takeover.start_time = takeover.first_packet->arrival_time - 1ns;
  }
  // The active publisher's encoder works for as long as content arrives there, even if that is not published yet.
  const Instant content_time = std::clamp(active_->content_time, newest.time, newest.time + delay / 2) + input_lag;
  // The active publisher gets the same content this much later.
  const Duration input_lead =
      position ? std::max(newest.time - estimate_transit(delay) - (*position - 1)->arrival_time, Duration{})
               : Duration{};
  // Without a match, input that arrived soon after that may be a late copy of the same content.
  const Duration input_wait = position
                                  ? measure_wait(history, *position) - input_lead
                                  : measure_wait(history, history.find_after(content_time + timeout / 2)) + timeout / 2;
  const Duration wait = std::max(silence, input_wait);
  // A change of stream costs packets, so it waits out the interruption that a healthy path may have.
  const Duration required_wait = takeover.cut->is_seamless ? timeout : std::max(timeout * 3 / 2, delay / 4);
  if (std::max(wait, stall) < required_wait) return {};
  takeover.reason = silence >= timeout ? "publisher_silent" : wait >= required_wait ? "input_lost" : "delivery_stalled";
  return takeover;
}

}  // namespace feedrelay
