#include "roles/subscriber/delivery_reporter.h"

#include <algorithm>
#include <array>
#include <utility>

#include "control/admission/protocol/admission_policy.h"

namespace feedrelay {
namespace {

// Gaps that are closer together form one span.
constexpr Duration kRecoveryTime = 1s;
constexpr Duration kMinReportInterval = 250ms;
// From a span's end. It includes kRecoveryTime, and the time in which a gateway lets others copy the span.
constexpr Duration kAcknowledgementTimeout = 5s;
// The first keyframe is due this long after the delay.
constexpr Duration kStartTimeout = 7500ms;
// A subscription that has neither a release nor the packets that are due lacks them from this age on.
constexpr Duration kJoinTimeout = 2s;
// With the final report, these stay within an edge's limit on a client's messages.
constexpr size_t kMaxBacklogReportCount = 48;
// Without acknowledgements the oldest span is then dropped, and the records show its time as unreported.
constexpr size_t kMaxClosedSpanCount = 1024;
// While this many spans are unacknowledged, as beyond the holder's quota of records, a gap's span lasts at least
// kSummaryDuration, whatever is released in it.
constexpr size_t kSummarySpanCount = 64;
constexpr Duration kSummaryDuration = 1min;
// The mean interval is that of about this many packets.
constexpr uint64_t kAveragedPacketCount = 32;
// A longer time between two releases is an outage, and says nothing more about the feed's rate.
constexpr Duration kMaxPacketInterval = 2s;
// An encoder sends the packets of a frame together, so a pause may last this many mean intervals.
constexpr int kMaxBurstPacketCount = 8;
// The subscriber itself suspends a feed for this reason.
constexpr std::string_view kReceiverSaturatedReason = "receiver_saturated";

// The states in which the subscriber lacks packets without knowing that any were published.
bool is_reception_fault(DeliveryState state) {
  return state == DeliveryState::kNetwork || state == DeliveryState::kLastMile || state == DeliveryState::kHost;
}

// No packet is owed during a suspension for one of these reasons.
bool is_lack_of_rights(std::string_view reason) {
  return std::ranges::any_of(std::array{Denial::kForbidden, Denial::kGrantNotStarted, Denial::kSubscriptionLimit},
                             [&](Denial denial) { return reason == get_reason_name(denial); });
}

}  // namespace

void DeliveryReporter::note_link(Instant now, const FeedSource& link, bool is_current) {
  const std::string& edge = link.get_peer_name();
  if (is_current && edge_ != edge) {
    if (!edge_.empty()) left_edges_.emplace_back(now, edge_);
    edge_ = edge;
  }
  if (working_link_time_ == now && !is_current && current_.state != DeliveryState::kLastMile) return;
  const SourceState state = link.get_state(now, feed_);
  // A link that is too slow or too lossy for the feed looks sound again as soon as the subscriber has left it.
  if (state.condition == LinkCondition::kOverloaded) {
    failure_times_.erase(edge);
  } else if (state.has_failed || state.train == TestResult::kFailed || (state.is_failing && !state.is_silent)) {
    failure_times_[edge] = now;
  }
  if (state.offer != nullptr && state.condition != LinkCondition::kOverloaded &&
      state.offer->get_chain_penalty() == 0 && state.offer->heartbeat_slot > now + feed_.get_parameters().delay / 2) {
    supplied_edge_time_ = now;
  }
  const bool is_working = !state.is_down && !state.is_failing && !failure_times_.contains(edge);
  if (is_working || state.condition == LinkCondition::kOverloaded) {
    working_link_time_ = now;
  } else {
    outage_times_[edge] = now;
  }
  // Another edge contradicts the rejection. A handshake does not: an edge completes it before it rejects.
  if (is_working && state.offer != nullptr && rejection_ && now - rejection_->time > kRecoveryTime) rejection_.reset();
}

std::optional<Buffer> DeliveryReporter::poll(Instant now) {
  event_time_ = now;
  if (acceptance_time_ == kNever) {
    acceptance_time_ = working_link_time_ = acknowledgement_time_ = now;
    current_.edge = edge_;
    keyframe_deadline_ = now + feed_.get_parameters().delay + kStartTimeout;
  }
  std::erase_if(left_edges_, [&](const auto& entry) { return now - entry.first > get_fault_memory(); });
  std::erase_if(failure_times_, [&](const auto& entry) { return now - entry.second > get_fault_memory(); });
  // A link that has timed out is no longer noted.
  std::erase_if(outage_times_,
                [&](const auto& entry) { return working_link_time_ - entry.second > get_fault_memory(); });
  // A shorter interruption leaves the path healthy.
  if (now - working_link_time_ > feed_.get_parameters().delay / 5) {
    last_mile_time_ = now;
    has_two_failed_edges_ = outage_times_.size() >= 2;
  }
  expire_holder_faults(now);
  add_output_losses(now);
  for (const OutputFault& fault : listener_.take_output_faults()) add_output_fault(fault);
  if (release_time_ == kLongAgo) detect_first_packet(now);
  update_state(now);
  poll_time_ = now;
  if (now - report_time_ < (has_news_ ? kMinReportInterval : kDeliveryReportInterval)) return std::nullopt;
  report_time_ = now;
  has_news_ = false;
  return encode_report(false);
}

bool DeliveryReporter::receive_message(Bytes message) {
  const auto acknowledgement = decode_message<DeliveryAcknowledgement>(message);
  if (!acknowledgement || acknowledgement->subscription_id != subscription_id_) return false;
  is_final_report_acknowledged_ |= acknowledgement->has_final_report;
  if (acceptance_time_ != kNever) acknowledgement_time_ = event_time_;
  std::erase_if(closed_, [&](const DeliverySpan& span) { return span.index < acknowledgement->end_index; });
  if (acknowledgement->split_index) split_index_ = acknowledgement->split_index;
  has_news_ |= acknowledgement->end_index == 0 || !closed_.empty();
  return true;
}

void DeliveryReporter::note_rejection(Instant now) {
  if (!rejection_ && acceptance_time_ != kNever) rejection_ = {now, current_, closed_packets_, closed_bytes_};
}

// No final report can withdraw a span that the gateways have recorded.
void DeliveryReporter::note_report_sent(Instant now) {
  if (!rejection_ || rejection_->span.index == current_.index) return;
  rejection_.reset();
  note_rejection(now);
}

// The refusal takes seconds while a gateway is down. The subscriber releases what it holds, and is owed no more.
void DeliveryReporter::discard_spans_after_rejection() {
  const std::optional<Rejection> rejection = std::exchange(rejection_, std::nullopt);
  if (!rejection || (closed_.empty() ? current_ : closed_.front()).index > rejection->span.index) return;
  std::erase_if(closed_, [&](const DeliverySpan& span) { return span.index >= rejection->span.index; });
  current_ = rejection->span;
  closed_packets_ = rejection->closed_packets;
  closed_bytes_ = rejection->closed_bytes;
  end_time_ = std::max(rejection->time, current_.state == DeliveryState::kDelivering ? release_time_ : kLongAgo);
  add_pending_releases();
}

std::vector<Buffer> DeliveryReporter::take_backlog() {
  const std::optional<OutputEnd> end = acceptance_time_ != kNever ? listener_.finish_output(event_time_) : std::nullopt;
  for (const OutputFault& fault : listener_.take_output_faults()) add_output_fault(fault);
  if (end) end_output(*end);
  std::vector<Buffer> messages;
  while (messages.size() < kMaxBacklogReportCount) {
    const ptrdiff_t count = count_fitting_spans(closed_.begin(), closed_.end());
    if (count == std::ssize(closed_)) break;
    messages.push_back(encode_report(false));
    // Nothing repeats them, so each span is in two messages.
    closed_.erase(closed_.begin(), closed_.begin() + count / 2);
  }
  return messages;
}

void DeliveryReporter::complete_last_span() {
  add_output_losses(event_time_);
  // The signal may have been lost since the last poll.
  if (!has_signal_ && current_.state == DeliveryState::kDelivering && end_time_ == kNever)
    enter_gap(event_time_, find_cause(event_time_), 0);
  if (first_pending_release_ && current_.state != DeliveryState::kDelivering)
    close_gap(*first_pending_release_, DeliveryState::kDelivering);
  add_pending_releases();
  current_.end = event_time_ - acceptance_time_;
}

std::optional<UnsentReport> DeliveryReporter::create_unsent_report(Instant now, WallTime wall_time) const {
  if (acceptance_time_ == kNever) return std::nullopt;
  DeliveryReporter ended = *this;
  ended.complete_last_span();
  DeliveryReport report{subscription_id_, feed_.get_name(), ended.current_.end, true, std::move(ended.closed_)};
  report.spans.push_back(ended.current_);
  return UnsentReport{std::move(report), wall_time - (now - event_time_)};
}

bool DeliveryReporter::has_overdue_spans() const {
  return !closed_.empty() && event_time_ - acceptance_time_ - closed_.front().end > kAcknowledgementTimeout;
}

// A span closes, and is acknowledged, at least every kMaxSpanDuration. Its last record can be that much older.
bool DeliveryReporter::is_account_expiring(Instant now) const {
  return acknowledgement_time_ != kNever && now - acknowledgement_time_ > kMaxUnsentSpanAge - 2 * kMaxSpanDuration;
}

std::optional<Buffer> DeliveryReporter::finish() {
  if (acceptance_time_ == kNever) return std::nullopt;
  complete_last_span();
  // The newest spans are the ones that have not been sent yet.
  closed_.erase(closed_.begin(), closed_.end() - count_fitting_spans(closed_.rbegin(), closed_.rend()));
  return encode_report(true);
}

void DeliveryReporter::on_release(Instant now, Instant deadline, std::span<const Packet* const> packets,
                                  const MediaKey& key) {
  if (release_time_ == kLongAgo) {
    event_time_ = now;
    detect_first_packet(deadline);
    first_release_index_ = current_.index;
  } else if (is_reception_fault(current_.state) && current_.gap_packets == 0 && current_.index > first_release_index_ &&
             current_.reason.empty()) {
    // Gaps precede the next release. Within an epoch their absence proves that nothing was published. Between epochs it
    // does not, because the relays may have forgotten one, unless the join is exact.
    if (!has_epoch_changed_) {
      current_.state = DeliveryState::kVenue;
    } else if (current_.state == DeliveryState::kNetwork) {
      current_.state = is_join_gapless_ ? DeliveryState::kVenue : DeliveryState::kBetweenEpochs;
    }
  }
  has_epoch_changed_ = false;
  const PacketHeader& first = packets.front()->get_header();
  const PacketHeader& last = packets.back()->get_header();
  const std::optional<Duration> lead = listener_.get_release_lead();
  const Instant first_time = lead ? std::min(now, deadline - kMaxReleaseLateness - *lead) : now;
  const Instant last_time = std::min(now, first_time + (last.timestamp - first.timestamp));
  if (!first_pending_release_) first_pending_release_ = {first_time, {{first.epoch, first.sequence}, first.timestamp}};
  last_mark_ = {lead ? last_time : now, {{last.epoch, last.sequence + 1}, last.timestamp}};
  if (release_time_ != kLongAgo) {
    const auto count = static_cast<int64_t>(packets.size());
    const auto weight = std::max(count, static_cast<int64_t>(std::min(released_packets_, kAveragedPacketCount)));
    packet_interval_ += (std::min(now - release_time_, kMaxPacketInterval) - count * packet_interval_) / weight;
  }
  released_packets_ += packets.size();
  for (const Packet* packet : packets) released_bytes_ += packet->get_payload_size();
  event_time_ = release_time_ = counted_slot_ = now;
  listener_.on_release(now, deadline, packets, key);
}

void DeliveryReporter::on_gap(Instant now, EpochId epoch, SequenceRange range) {
  event_time_ = now;
  const bool had_arrived = std::exchange(unattributed_late_count_, 0) >= range.get_size();
  enter_gap(now, had_arrived ? Cause{DeliveryState::kHost} : find_cause(now), range.get_size());
  if (counted_slot_ != kNever && !had_arrived)
    current_.gap_lead = std::max(current_.gap_lead, acceptance_time_ + current_.start - counted_slot_);
  counted_slot_ = now;
  gap_epoch_ = epoch;
  listener_.on_gap(now, epoch, range);
}

// The parent's gaps precede this call, and the successor's follow it. The parent's last packets may have been
// published, and were then replaced.
void DeliveryReporter::on_epoch_join(JoinFlags flags) {
  is_join_gapless_ = flags.get_join() == EpochJoin::kExact && current_.gap_packets == 0 && !has_epoch_changed_;
  listener_.on_epoch_join(flags);
}

// The packets that were missed at the end of one epoch say nothing about the time after it.
void DeliveryReporter::on_epoch_changed(Instant now, EpochId epoch) {
  has_epoch_changed_ = true;
  const std::optional<EpochSummary> previous = feed_.find_summary(std::exchange(gap_epoch_, {}));
  if (previous && is_reception_fault(current_.state) && current_.gap_packets > 0 && !first_pending_release_) {
    counted_slot_ = std::clamp(previous->last_slot - get_lead(), std::min(release_time_, now), now);
    const std::string edge = current_.edge;
    start_span(counted_slot_, current_.state);
    current_.edge = edge;
  }
  listener_.on_epoch_changed(now, epoch);
}

void DeliveryReporter::on_late_packet(Duration lateness) {
  ++unattributed_late_count_;
  ++counted_losses_.late_packets;
  listener_.on_late_packet(lateness);
}

void DeliveryReporter::on_signal_changed(Instant now, bool has_signal) {
  has_signal_ = has_signal;
  // The successor has yet to send, and a span of its silence may follow. Gaps precede this call, as they do a release.
  if (has_signal && has_epoch_changed_ && is_join_gapless_ && current_.state == DeliveryState::kNetwork &&
      current_.gap_packets == 0 && current_.reason.empty() && current_.index > first_release_index_) {
    current_.state = DeliveryState::kVenue;
  }
  listener_.on_signal_changed(now, has_signal);
}

void DeliveryReporter::on_source_changed(Instant now, bool is_silent) {
  is_source_silent_ = is_silent;
  listener_.on_source_changed(now, is_silent);
}

void DeliveryReporter::on_suspended(Instant now, const std::string& reason) {
  suspension_reason_ = reason.substr(0, kMaxReasonBytes);
  listener_.on_suspended(now, reason);
}

void DeliveryReporter::on_resumed(Instant now) {
  suspension_reason_.reset();
  listener_.on_resumed(now);
}

// The publisher has run until now, and no packet that is due is missing.
bool DeliveryReporter::is_feed_complete(Instant now) const {
  const Epoch* epoch = feed_.find_newest_epoch();
  return epoch != nullptr && epoch->get_last_slot() > now && feed_.get_first_missing_slot(now) > now;
}

// A packet is missed up to one delay after the fault.
Duration DeliveryReporter::get_fault_memory() const { return feed_.get_parameters().delay + kRecoveryTime; }

// The gateways confirm kNetwork by the edges' own reports.
DeliveryReporter::Cause DeliveryReporter::find_cause(Instant now) const {
  const Duration memory = get_fault_memory();
  const bool has_stalled = now - stall_time_ < memory;
  if (suspension_reason_) {
    const std::string& reason = *suspension_reason_;
    // The holder has started another subscription during an outage, whose cause therefore lasts.
    if (reason == get_reason_name(Denial::kSubscriptionLimit) && is_reception_fault(current_.state))
      return {current_.state, reason};
    if (is_lack_of_rights(reason)) return {DeliveryState::kStarting, reason};
    if (reason != kReceiverSaturatedReason) return {DeliveryState::kNetwork, reason};
    return {has_stalled ? DeliveryState::kHost : DeliveryState::kLastMile, reason};
  }
  if (has_stalled) return {DeliveryState::kHost};
  // Between its failures a narrow link looks sound. Its gap keeps that cause for as long as an edge has the feed.
  const bool is_continued = is_in_last_mile_gap_ && now - supplied_edge_time_ < kRecoveryTime;
  return {is_continued || now - last_mile_time_ < memory ? DeliveryState::kLastMile : DeliveryState::kNetwork};
}

void DeliveryReporter::add_output_losses(Instant now) {
  const OutputLosses losses = listener_.get_output_losses();
  const auto add_increase = [&](uint64_t total, uint64_t& counted, Cause cause) {
    if (total > counted) enter_gap(now, cause, total - std::exchange(counted, total));
  };
  add_increase(losses.late_packets, counted_losses_.late_packets, {DeliveryState::kHost});
  add_increase(losses.blocked_packets, counted_losses_.blocked_packets, {DeliveryState::kOutput});
  add_increase(losses.unread_packets, counted_losses_.unread_packets, {DeliveryState::kOutput, "no_receiver"});
}

// A fault becomes known after its slots, so its span is dated back. The last fault within the span marks its end.
void DeliveryReporter::add_output_fault(const OutputFault& fault) {
  if (!last_mark_) return;
  const auto create_mark = [&](Instant slot) {
    const Instant time = slot - get_lead();
    return Mark{time, {last_mark_->anchor.position, last_mark_->anchor.timestamp + (time - last_mark_->time)}};
  };
  const Mark start = create_mark(fault.first_slot);
  const bool is_in_gap = current_.state > DeliveryState::kDelivering &&
                         (!first_pending_release_ || start.time - first_pending_release_->time < kRecoveryTime);
  if (is_in_gap && current_.state >= DeliveryState::kReceiverLink && current_.gap_packets == 0) {
    has_news_ |= std::exchange(current_.state, fault.state) != fault.state;
  } else if (is_in_gap && !first_pending_release_ && fault.packet_count == 0) {
    return;
  } else if (!is_in_gap || (current_.state != fault.state && fault.packet_count > 0 && !is_summarizing(event_time_))) {
    const Mark end_of_gap = first_pending_release_.value_or(*last_mark_);
    if (!is_in_gap && current_.state != DeliveryState::kDelivering) close_gap(end_of_gap, DeliveryState::kDelivering);
    add_pending_releases();
    close_gap(is_in_gap ? end_of_gap : start, fault.state);
    first_pending_release_ = create_mark(fault.last_slot);
  }
  current_.gap_packets += fault.packet_count;
  if (first_pending_release_ && first_pending_release_->time < fault.last_slot - get_lead())
    first_pending_release_ = create_mark(fault.last_slot);
}

void DeliveryReporter::end_output(const OutputEnd& end) {
  const Instant start_time = acceptance_time_ + current_.start;
  const Instant time = std::min(event_time_, std::max(end.slot - get_lead(), start_time));
  // The receiver was gone before the last packets of the gap were due.
  if (first_pending_release_ && first_pending_release_->time > time && current_.state != DeliveryState::kDelivering) {
    const double share = to_seconds(time - start_time) / to_seconds(first_pending_release_->time - start_time);
    current_.gap_packets = static_cast<uint64_t>(static_cast<double>(current_.gap_packets) * std::max(share, 0.0));
    add_pending_releases();
  }
  complete_last_span();
  end_time_ = std::min(end_time_, time);
  if (end.disconnect_reason.empty()) return;
  start_span(time, DeliveryState::kDisconnected);
  current_.reason = end.disconnect_reason;
}

// A fault of the holder that begins and ends while no edge has the feed explains no later loss.
void DeliveryReporter::expire_holder_faults(Instant now) {
  if (!has_signal_ && current_.state == DeliveryState::kNetwork) upstream_fault_time_ = now;
  if (upstream_fault_time_ > std::max(release_time_, supplied_edge_time_) &&
      now - std::max(last_mile_time_, stall_time_) > feed_.get_parameters().delay / 5) {
    last_mile_time_ = stall_time_ = kLongAgo;
  }
}

// A subscriber that has the first packet of an epoch has missed nothing of it, and then only waits for a keyframe.
void DeliveryReporter::detect_first_packet(Instant now) {
  if (const Epoch* epoch = feed_.find_newest_epoch(); epoch != nullptr && epoch->get_id() != started_epoch_) {
    if (const Packet* packet = epoch->get_ring().find(epoch->get_info().first_sequence)) {
      started_epoch_ = epoch->get_id();
      const PacketHeader& header = packet->get_header();
      first_packet_ = {epoch->get_slot(*packet) - get_lead(), {{header.epoch, header.sequence}, header.timestamp}};
    }
  }
  if (!first_packet_ || now < first_packet_->time) return;
  last_mark_ = std::exchange(first_packet_, std::nullopt);
  if (current_.state == DeliveryState::kStarting || suspension_reason_) return;
  if (current_.state == DeliveryState::kNetwork) current_.state = DeliveryState::kBetweenEpochs;
  close_gap({std::min(last_mark_->time, event_time_), last_mark_->anchor}, DeliveryState::kStarting);
  keyframe_deadline_ = now + kStartTimeout;
}

void DeliveryReporter::update_state(Instant now) {
  const bool is_starting = release_time_ == kLongAgo;
  const bool lacks_feed = is_starting && now - acceptance_time_ > kJoinTimeout && !is_feed_complete(now);
  // No packet is owed in the usual pauses of a sparse feed.
  const bool lacks_source = is_source_silent_ && now - release_time_ > kMaxBurstPacketCount * packet_interval_;
  if (!has_signal_ || suspension_reason_ || lacks_feed) {
    enter_gap(now, find_cause(now), 0);
    keyframe_deadline_ = std::max(keyframe_deadline_, now + kStartTimeout);
  } else if (lacks_source || (is_starting && now > keyframe_deadline_)) {
    const Cause venue{DeliveryState::kVenue, is_source_silent_ ? "" : "no_keyframe"};
    enter_gap(now, is_feed_complete(now) ? venue : find_cause(now), 0);
  } else if (current_.state != DeliveryState::kDelivering && first_pending_release_) {
    if (current_.state == DeliveryState::kStarting || current_.state == DeliveryState::kBetweenEpochs ||
        (now - first_pending_release_->time >= kRecoveryTime + get_lead() && !is_summarizing(now))) {
      close_gap(*first_pending_release_, DeliveryState::kDelivering);
    }
    return;
  } else if (is_starting && is_reception_fault(current_.state) && !first_packet_ && is_feed_complete(now)) {
    // The packets since the last poll are not known to have been lacking. The wait takes its cause from the gap's end.
    start_span(poll_time_, DeliveryState::kKeyframeWait);
  }
  add_pending_releases();
  // A gap keeps the edge at which it began, until none of its packets were due from there. It may be a wait for a feed
  // that is off air, whose edge must be the current one when a fault begins.
  const bool has_outlasted_edge =
      current_.state == DeliveryState::kNetwork && left_edges_.empty() && !suspension_reason_;
  const bool has_moved = (current_.state <= DeliveryState::kVenue || has_outlasted_edge) && current_.edge != edge_;
  if (has_moved || split_index_ == current_.index || now - acceptance_time_ - current_.start >= kMaxSpanDuration)
    start_span(now, current_.state);
}

bool DeliveryReporter::is_summarizing(Instant now) const {
  return closed_.size() >= kSummarySpanCount && current_.state > DeliveryState::kDelivering &&
         now - acceptance_time_ - current_.start < kSummaryDuration;
}

void DeliveryReporter::enter_gap(Instant now, Cause cause, uint64_t packet_count) {
  if (acceptance_time_ == kNever) return;
  if (listener_.get_release_lead() && is_reception_fault(cause.state) && cause.reason.empty())
    cause.state = DeliveryState::kNetwork;
  if ((current_.state != cause.state || current_.reason != cause.reason) && !is_summarizing(now)) {
    // The packets were due from the edge of one delay ago, whichever the subscriber has tried since.
    const bool is_link_fault = cause.state == DeliveryState::kNetwork || cause.state == DeliveryState::kLastMile;
    const bool was_link_fault = current_.state == DeliveryState::kNetwork || current_.state == DeliveryState::kLastMile;
    const std::string edge = was_link_fault ? current_.edge : left_edges_.empty() ? edge_ : left_edges_.front().second;
    // The releases since a wait belong to no gap.
    if (first_pending_release_ && current_.state >= DeliveryState::kBetweenEpochs)
      close_gap(*first_pending_release_, DeliveryState::kDelivering);
    const bool was_releasing = current_.state == DeliveryState::kDelivering || first_pending_release_;
    add_pending_releases();
    if (was_releasing && last_mark_) {
      close_gap(*last_mark_, cause.state);
    } else {
      // The cause of a gap is unknown for the time in which this process did not run.
      start_span(cause.state == DeliveryState::kHost ? std::min(now, poll_time_) : now, cause.state);
    }
    if (is_link_fault) current_.edge = edge;
    current_.reason = cause.reason;
  }
  add_pending_releases();
  current_.has_two_failed_edges |= current_.state == DeliveryState::kLastMile && has_two_failed_edges_;
  if (current_.state != DeliveryState::kStarting) current_.gap_packets += packet_count;
}

void DeliveryReporter::start_span(Instant time, DeliveryState state) {
  current_.end = std::max(current_.start, time - acceptance_time_);
  if (!current_.end_anchor) current_.end_anchor = find_end_anchor();
  if (closed_.size() == kMaxClosedSpanCount) closed_.erase(closed_.begin());
  closed_.push_back(current_);
  closed_packets_ += current_.released_packets;
  closed_bytes_ += current_.released_bytes;
  current_ = {.index = current_.index + 1, .state = state, .start = current_.end, .edge = edge_};
  // A stall of the host or a blocked output interrupts that cause, and does not end it.
  if (state != DeliveryState::kHost && state != DeliveryState::kOutput)
    is_in_last_mile_gap_ = state == DeliveryState::kLastMile;
  if (state == closed_.back().state) {
    current_.reason = closed_.back().reason;
    current_.has_two_failed_edges = closed_.back().has_two_failed_edges;
  }
  if (last_mark_ && state > DeliveryState::kDelivering) {
    current_.start_anchor = last_mark_->anchor;
    current_.start_anchor->timestamp += acceptance_time_ + current_.start - last_mark_->time;
  }
  has_news_ = true;
}

// Of a gap that no packet ends. The last release may be hours old, and its epoch another, so its anchor may be wrong by
// the drift and by a change of the delay.
std::optional<SpanAnchor> DeliveryReporter::find_end_anchor() const {
  const Epoch* epoch = feed_.find_newest_epoch();
  const Instant time = acceptance_time_ + current_.end + get_lead();
  if (current_.state <= DeliveryState::kDelivering || epoch == nullptr || epoch->get_last_slot() < time ||
      (last_mark_ && last_mark_->anchor.position.epoch == epoch->get_id())) {
    return std::nullopt;
  }
  return SpanAnchor{{epoch->get_id(), epoch->get_info().first_sequence}, epoch->get_timestamp(time)};
}

// The packet of `mark` ends the current span.
void DeliveryReporter::close_gap(const Mark& mark, DeliveryState state) {
  if (current_.state > DeliveryState::kDelivering) current_.end_anchor = mark.anchor;
  start_span(mark.time, state);
}

// What an output gives up after its span has closed is deducted from the following spans.
void DeliveryReporter::add_pending_releases() {
  first_pending_release_.reset();
  const OutputLosses losses = listener_.get_output_losses();
  // The outputs may since have written what they still queued of an earlier subscription.
  const auto count_written = [](uint64_t released, uint64_t closed, uint64_t unwritten, uint64_t& baseline) {
    baseline = std::min(baseline, unwritten);
    return released - std::min(released, closed + unwritten - baseline);
  };
  current_.released_packets =
      count_written(released_packets_, closed_packets_, losses.unwritten_packets, counted_losses_.unwritten_packets);
  current_.released_bytes =
      count_written(released_bytes_, closed_bytes_, losses.unwritten_bytes, counted_losses_.unwritten_bytes);
}

Buffer DeliveryReporter::encode_report(bool is_final) {
  if (current_.state == DeliveryState::kDelivering) add_pending_releases();
  current_.end = std::max(current_.start, std::min(event_time_, end_time_) - acceptance_time_);
  DeliveryReport report{subscription_id_, feed_.get_name(), std::max(current_.end, event_time_ - acceptance_time_),
                        is_final};
  report.host_id = listener_.get_host_id();
  report.release_lead = listener_.get_release_lead();
  report.spans.assign(closed_.begin(), closed_.begin() + count_fitting_spans(closed_.begin(), closed_.end()));
  DeliverySpan& span = report.spans.emplace_back(current_);
  span.end_anchor = find_end_anchor();
  // Unless it goes on, the gap has ended at that release.
  if (first_pending_release_ && span.state > DeliveryState::kDelivering) {
    span.end = std::max(span.start, first_pending_release_->time - acceptance_time_);
    span.end_anchor = first_pending_release_->anchor;
  }
  return encode_message(report);
}

}  // namespace feedrelay
