#include "operations/records/subscription_recorder.h"

#include <algorithm>

#include "core/security/rights.h"
#include "operations/records/attribution.h"

namespace feedrelay {
namespace {

// A report waits at the subscriber for its next review, and at the edge for its batch.
constexpr Duration kOverdueTime = kDeliveryReportInterval + 500ms;
// A span is acknowledged once other nodes have had time to copy it.
constexpr Duration kReplicationTime = 1500ms;
// Checkpoints of a region are this far apart, which bounds their share of the backbone.
constexpr Duration kCheckpointSpacing = 50ms;
// A larger difference is a step of this node's clock, or drift of the subscriber's.
constexpr Duration kMaxClockDifference = 2s;
// A gateway that has started copies its peers' ledgers within this time, unless a peer is down or has a long history.
constexpr Duration kMaxDeferralTime = 3s;
constexpr size_t kMaxDeferredReportCount = 50'000;
constexpr Duration kMaxAge = 10 * 365 * 24h;
// An SRT connection whose receiver has another one counts as ended after this silence.
constexpr Duration kDuplicateTimeout = 8s;

// A client, a feed and Record::receiver_id.
using Receiver = std::tuple<std::string_view, std::string_view, uint32_t>;

Receiver get_receiver(const Record& record) { return {record.series.client, record.subject, record.receiver_id}; }

Record change_status(Record record, RecordStatus status) {
  record.status = status;
  if (status == RecordStatus::kAbandoned) record.silence = 0s;
  return record;
}

Duration get_gap_lead(const DeliverySpan& span) { return std::clamp<Duration>(span.gap_lead, 0s, kMaxSilence); }

bool is_valid_reason(const std::string& reason) {
  const auto is_allowed = [](char character) { return character == '_' || ('a' <= character && character <= 'z'); };
  return reason.size() <= kMaxReasonBytes && std::ranges::all_of(reason, is_allowed);
}

bool needs_confirmation(DeliveryState state) {
  return state == DeliveryState::kNetwork || state == DeliveryState::kBetweenEpochs ||
         state == DeliveryState::kLastMile;
}

// The earlier date of a span prevails, so this gateway's own `estimate` could change totals that are already final.
WallTime select_acceptance_time(std::optional<WallTime> previous, WallTime estimate, std::optional<WallTime> recorded) {
  const WallTime own = previous && abs(estimate - *previous) <= kMaxClockDifference ? *previous : estimate;
  return recorded && abs(*recorded - own) <= kMaxClockDifference ? *recorded : own;
}

bool is_valid_report(const DeliveryReport& report) {
  return !report.spans.empty() && report.age <= kMaxAge &&
         std::ranges::all_of(report.spans, [&](const DeliverySpan& span) {
           return 0s <= span.start && span.start <= span.end && span.end <= report.age &&
                  span.state <= DeliveryState::kDisconnected && is_valid_reason(span.reason) &&
                  (span.edge.empty() || validate_name(span.edge));
         });
}

}  // namespace

void SubscriptionRecorder::receive_batch(const ClockReading& time, const NetworkConfig& config, const std::string& edge,
                                         const ReportBatch& batch, bool publishes_all) {
  for (const ForwardedReport& forwarded : batch.reports) {
    if (forwarded.message.empty()) rejected_clients_.emplace(forwarded.client, edge, forwarded.peer);
    const auto report = decode_message<DeliveryReport>(forwarded.message);
    if (!report || (!publishes_all && extend_record(time.now, forwarded, *report))) continue;
    if (!is_valid_report(*report)) continue;
    if (must_defer(time.now, forwarded, *report)) {
      deferred_reports_.push_back({time.now, edge, forwarded, publishes_all});
      continue;
    }
    const FeedPresence presence = find_feed(time, config, report->feed);
    if (presence == FeedPresence::kPresent) {
      record_report(time, config.delay, edge, forwarded, *report, publishes_all);
    } else if (presence == FeedPresence::kRemoved) {
      record_last_releases(time, config.delay, edge, forwarded, *report, publishes_all);
    }
  }
}

bool SubscriptionRecorder::must_defer(Instant now, const ForwardedReport& forwarded, const DeliveryReport& report) {
  if (now >= deferral_end_ || deferred_reports_.size() == kMaxDeferredReportCount ||
      (report.spans.size() == 1 && !report.is_final) ||
      find_recorded_acceptance_time({forwarded.client, report.subscription_id}, report)) {
    return false;
  }
  deferral_end_ = std::min(deferral_end_, now + kMaxDeferralTime);
  return true;
}

void SubscriptionRecorder::receive_deferred_reports(const ClockReading& time, const NetworkConfig& config) {
  for (DeferredReport& deferred : std::exchange(deferred_reports_, {})) {
    deferred.forwarded.wait += time.now - deferred.arrival_time;
    receive_batch(time, config, deferred.edge, {{std::move(deferred.forwarded)}}, deferred.publishes_all);
  }
}

FeedPresence SubscriptionRecorder::find_feed(const ClockReading& time, const NetworkConfig& config,
                                             const std::string& feed) const {
  if (config.find_feed(feed) != nullptr) return FeedPresence::kPresent;
  return find_recorded_feed_ ? find_recorded_feed_(feed, time.wall_time) : FeedPresence::kUnknown;
}

// The subscriber of a removed feed still releases what it holds. The spans after that are no gap, and end its records.
void SubscriptionRecorder::record_last_releases(const ClockReading& time, Duration delay, const std::string& edge,
                                                const ForwardedReport& forwarded, DeliveryReport report,
                                                bool publishes_all) {
  const auto has_releases = [](const DeliverySpan& span) {
    return span.state == DeliveryState::kDelivering || span.released_packets > 0;
  };
  const bool has_ended = !has_releases(report.spans.back());
  while (!report.spans.empty() && !has_releases(report.spans.back())) report.spans.pop_back();
  if (!report.spans.empty()) record_report(time, delay, edge, forwarded, report, publishes_all);
  const std::shared_ptr<const Record> record = ledger_.share_current_record({forwarded.client, report.subscription_id});
  if (has_ended && record != nullptr && record->subject == report.feed)
    ledger_.merge(change_status(*record, RecordStatus::kAbandoned));
}

bool SubscriptionRecorder::is_checkpoint_due(Instant now, const Subscription& subscription) const {
  return now - subscription.checkpoint_time >=
         std::min(kCheckpointSpacing * std::ssize(subscriptions_), kMaxCheckpointInterval);
}

// Nearly every report only lengthens the current span. Returns false for any other, and when a checkpoint is due.
bool SubscriptionRecorder::extend_record(Instant now, const ForwardedReport& forwarded, const DeliveryReport& report) {
  const auto position = subscriptions_.find(SeriesKey{forwarded.client, report.subscription_id});
  if (position == subscriptions_.end() || report.spans.size() != 1 || report.is_final) return false;
  Subscription& subscription = position->second;
  Record* record = subscription.record.get();
  const DeliverySpan& span = report.spans.front();
  const Duration duration = span.end - span.start;
  if (record == nullptr || record->status != RecordStatus::kOpen || record->index != span.index ||
      duration < record->duration || duration > kMaxRecordDuration || subscription.peer != forwarded.peer ||
      record->state != span.state || (needs_confirmation(span.state) && !record->is_confirmed) ||
      record->certificate != forwarded.certificate || is_checkpoint_due(now, subscription)) {
    return false;
  }
  record->duration = duration;
  record->silence = get_gap_lead(span);
  record->released_packets = span.released_packets;
  record->released_bytes = span.released_bytes;
  record->gap_packets = span.gap_packets;
  record->end_anchor = span.end_anchor;
  subscription.heard_time = now;
  subscription.record_end = record->get_end();
  if (is_leader_) request_split(*record, subscription);
  return true;
}

void SubscriptionRecorder::request_split(const Record& record, const Subscription& subscription) const {
  if (split_selector_.needs_split(record))
    send_(subscription.edge,
          encode_message(DeliveryAcknowledgement{subscription.peer, record.series.id, 0, record.index}));
}

// `edge` has forwarded `span`, of which `record` is the new version.
bool SubscriptionRecorder::is_confirmed(const ClockReading& time, Duration delay, const std::string& edge,
                                        const DeliverySpan& span, const Record& record) const {
  if (!needs_confirmation(span.state)) return false;
  if (const auto held = ledger_.find_record(record.get_key()); held != nullptr && held->is_confirmed) return true;
  // A site that suspends a feed of its own names itself.
  if (span.state == DeliveryState::kLastMile) return span.has_two_failed_edges || !span.reason.empty();
  const Instant start = time.now - (time.wall_time - record.start) - delay;
  const Instant end = time.now - (time.wall_time - record.get_end());
  // A suspended subscription asks any edge for capacity.
  if (!span.reason.empty()) return shortages_.has_regional_shortage(record.subject, start, end);
  return shortages_.has_shortage(record.node, record.subject, start, end) ||
         shortages_.has_shortage(edge, record.subject, start, end);
}

// An edge that lacks capacity makes its subscribers' links fail too. It is the cause if it has reported that when the
// gap began, and when it ended.
bool SubscriptionRecorder::is_within_edge_shortage(const ClockReading& time, Duration delay,
                                                   const Record& record) const {
  if (record.state != DeliveryState::kLastMile || !record.reason.empty() || !record.is_confirmed) return false;
  return std::ranges::all_of(std::array{record.start, record.get_end()}, [&](WallTime wall_slot) {
    const Instant slot = time.now - (time.wall_time - wall_slot);
    return shortages_.lacks_capacity(record.node, slot - delay - kHeartbeatInterval, slot + kHeartbeatInterval);
  });
}

// The spans of a killed process shorten its silence at the start, and do not move its end.
SubscriptionRecorder::Silence SubscriptionRecorder::find_silence(WallTime now, const SeriesKey& series,
                                                                 const DeliveryReport& report) const {
  Silence silence{now};
  for (const DeliverySpan& span : report.spans) {
    const auto held = ledger_.find_record({series, span.index});
    if (held == nullptr) continue;
    if (held->status == RecordStatus::kAbandoned) silence.end = held->get_end() + held->silence;
    if (held->uncovered_silence) silence.uncovered_end = held->get_end() + *held->uncovered_silence;
  }
  return silence;
}

// Subscribers' clocks may be wrong, so they report only durations.
WallTime SubscriptionRecorder::find_acceptance_time(WallTime report_time, Duration delay, const SeriesKey& series,
                                                    const DeliveryReport& report) const {
  // A later process may send a final report, and has only its wall clock for the time between the two.
  for (const DeliverySpan& span : report.spans) {
    const auto held = report.is_final ? ledger_.find_record({series, span.index}) : nullptr;
    if (held != nullptr) return held->start - span.start;
  }
  return report_time - report.age + std::clamp<Duration>(report.release_lead.value_or(0s), 0s, delay);
}

// The acceptance time from which the ledger's finished spans around `report` are dated, if it has one of them.
std::optional<WallTime> SubscriptionRecorder::find_recorded_acceptance_time(const SeriesKey& series,
                                                                            const DeliveryReport& report) const {
  for (const DeliverySpan& span : report.spans) {
    const auto held = ledger_.find_record({series, span.index});
    if (held != nullptr && held->status >= RecordStatus::kClosed) return held->start - span.start;
  }
  const DeliverySpan& first = report.spans.front();
  const auto previous = first.index > 0 ? ledger_.find_record({series, first.index - 1}) : nullptr;
  if (previous == nullptr || previous->status != RecordStatus::kClosed) return std::nullopt;
  return previous->get_end() - first.start;
}

void SubscriptionRecorder::record_report(const ClockReading& time, Duration delay, const std::string& edge,
                                         const ForwardedReport& forwarded, const DeliveryReport& report,
                                         bool publishes_all) {
  const SeriesKey series{forwarded.client, report.subscription_id};
  const auto new_count = std::ranges::count_if(report.spans, [&](const DeliverySpan& span) {
    return ledger_.find_record({series, span.index}) == nullptr;
  });
  if (new_count > 0 && !quota_.admit_records(time.now, edge, forwarded, static_cast<double>(new_count))) {
    // Its records are late, and it is not silent.
    if (const auto known = subscriptions_.find(series); known != subscriptions_.end())
      known->second.heard_time = time.now;
    return;
  }
  Subscription& subscription = subscriptions_[series];
  if (!subscription.acceptance_time) subscription.checkpoint_time = time.now;
  const WallTime estimate = find_acceptance_time(time.wall_time - forwarded.wait, delay, series, report);
  subscription.acceptance_time =
      select_acceptance_time(subscription.acceptance_time, estimate, find_recorded_acceptance_time(series, report));
  subscription.edge = edge;
  subscription.peer = forwarded.peer;
  if (subscription.record == nullptr || subscription.record->status == RecordStatus::kSilent)
    subscription.contact_start = std::max(*subscription.acceptance_time, time.wall_time - kDeliveryReportInterval);
  subscription.heard_time = time.now;

  const bool is_renewed =
      subscription.record != nullptr && subscription.record->certificate != forwarded.certificate && !report.is_final;
  const RecordStatus last_status = report.spans.back().state == DeliveryState::kDisconnected ? RecordStatus::kSilent
                                   : report.is_final                                         ? RecordStatus::kFinal
                                                                                             : RecordStatus::kOpen;
  const Silence silence = report.is_interrupted ? find_silence(time.wall_time, series, report) : Silence{};
  for (const DeliverySpan& span : report.spans) {
    const RecordStatus status = span.index == report.spans.back().index ? last_status : RecordStatus::kClosed;
    Record record{.series = series,
                  .index = span.index,
                  .status = status,
                  .state = span.state,
                  .subject = report.feed,
                  .region = region_,
                  .node = span.edge.empty() ? edge : span.edge,
                  .start = *subscription.acceptance_time + span.start,
                  .duration = span.end - span.start,
                  .silence = get_gap_lead(span),
                  .released_packets = span.released_packets,
                  .released_bytes = span.released_bytes,
                  .gap_packets = span.gap_packets,
                  .certificate = status <= RecordStatus::kSilent ? forwarded.certificate : std::nullopt,
                  .start_anchor = span.start_anchor,
                  .end_anchor = span.end_anchor,
                  .reason = span.reason,
                  .receiver_id = report.release_lead ? report.host_id : 0};
    record.is_confirmed = is_confirmed(time, delay, edge, span, record);
    if (is_within_edge_shortage(time, delay, record)) {
      record.state = DeliveryState::kNetwork;
      // Record::hash_version omits the state, so only the longer duration makes this a new version for every peer.
      record.duration += 1ns;
    }
    if (status == RecordStatus::kFinal && report.is_interrupted) {
      const auto get_offset = [&](WallTime end) {
        return std::clamp<Duration>(end - record.get_end(), 0s, kMaxSilence);
      };
      record.status = RecordStatus::kAbandoned;
      record.silence = get_offset(silence.end);
      if (silence.uncovered_end) record.uncovered_silence = get_offset(*silence.uncovered_end);
    }
    const auto held = ledger_.find_record(record.get_key());
    if (status == RecordStatus::kOpen && held != nullptr && held->is_confirmed == record.is_confirmed &&
        held->state == record.state) {
      ledger_.update(record);
    } else {
      ledger_.merge(record);
    }
    if (is_leader_ || publishes_all) request_split(record, subscription);
  }
  // Every gateway writes checkpoints, because other regions copy from any of them.
  if (publishes_all || is_renewed || is_checkpoint_due(time.now, subscription)) {
    subscription.checkpoint_time = time.now;
    ledger_.publish({series, report.spans.back().index});
  }
  if (is_leader_ || publishes_all) acknowledge_spans(time.now, report, subscription);
}

void SubscriptionRecorder::acknowledge_spans(Instant now, const DeliveryReport& report, Subscription& subscription) {
  if (report.spans.size() == 1) return;
  if (subscription.closed_end <= report.spans.front().index) {
    subscription.closed_end = report.spans[report.spans.size() - 2].index + 1;
    subscription.closed_time = now;
  } else if (now - subscription.closed_time >= kReplicationTime) {
    send_(subscription.edge,
          encode_message(DeliveryAcknowledgement{subscription.peer, report.subscription_id, subscription.closed_end}));
  }
}

// Changes come from reports, and from other gateways.
void SubscriptionRecorder::apply_changes(Instant now) {
  ledger_.visit_changes(applied_change_, Ledger::kNoSource, [&](uint64_t /*change*/, const Record& changed) {
    if (changed.is_event() || changed.region != region_) return true;
    std::shared_ptr<Record> record = ledger_.share_current_record(changed.series);
    if (record == nullptr && !subscriptions_.contains(changed.series)) return true;
    Subscription& subscription = subscriptions_[changed.series];
    if (record != nullptr && std::exchange(subscription.record_end, record->get_end()) != record->get_end())
      subscription.heard_time = now;
    subscription.record = std::move(record);
    return true;
  });
  applied_change_ = ledger_.get_last_change();
}

void SubscriptionRecorder::review(const ClockReading& time, const NetworkConfig& config, bool is_leader) {
  is_leader_ = is_leader;
  if (time.now >= deferral_end_) receive_deferred_reports(time, config);
  apply_changes(time.now);
  quota_.expire(time.now);
  shortages_.expire(time.now);
  absl::erase_if(subscriptions_, [&](const auto& entry) {
    return entry.second.record == nullptr && time.now - entry.second.heard_time > 2 * kSilenceTimeout;
  });
  std::vector<const Record*> silent_records;
  for (auto& [series, subscription] : subscriptions_) {
    if (subscription.record == nullptr) continue;
    // It goes on at another edge, with a renewed certificate.
    if (subscription.rejection_time && subscription.heard_time > *subscription.rejection_time + kOverdueTime)
      subscription.rejection_time.reset();
    if (!rejected_clients_.empty() && rejected_clients_.contains({series.client, subscription.edge, subscription.peer}))
      subscription.rejection_time = time.now;
    const bool is_overdue = is_leader && time.now - subscription.heard_time > kOverdueTime;
    if (is_overdue && !subscription.rejection_time)
      subscription.rejection_time = find_rights_end(time, config, *subscription.record);
    // Until the timeout, its final report may be under way.
    if (subscription.rejection_time && time.now - subscription.heard_time > kSilenceTimeout) {
      abandon_rejected(time, subscription);
    } else if (is_overdue) {
      review_overdue(time, config, subscription);
      if (subscription.record->status == RecordStatus::kSilent) silent_records.push_back(subscription.record.get());
    }
  }
  rejected_clients_.clear();
  if (silent_records.empty()) return;
  const ContactStarts contact_starts = find_contact_starts(time.now, silent_records);
  review_reconnections(contact_starts, silent_records);
  review_duplicates(time.wall_time, contact_starts, silent_records);
  std::erase_if(silent_records, [](const Record* record) { return record->status != RecordStatus::kSilent; });
  if (!silent_records.empty()) abandon_silent(time.wall_time, silent_records);
}

bool SubscriptionRecorder::has_unheard_subscription() const {
  return std::ranges::any_of(subscriptions_, [](const auto& entry) {
    const Subscription& subscription = entry.second;
    return !subscription.acceptance_time && subscription.record != nullptr &&
           subscription.record->status == RecordStatus::kOpen;
  });
}

// An edge reports a rejection only for an open connection. The certificate in `record` outlasts that, and any restart.
std::optional<Instant> SubscriptionRecorder::find_rights_end(const ClockReading& time, const NetworkConfig& config,
                                                             const Record& record) const {
  if (!record.certificate) return std::nullopt;
  Identity identity = record.certificate->to_identity(record.series.client);
  const bool is_revoked = is_revoked_ && is_revoked_(identity);
  WallTime end = identity.expiry;
  if (identity.amendment) {
    const std::optional<Period> period = find_period(identity, record.subject, FeedUse::kLive, record.start);
    end = std::min(end, period ? period->end : time.wall_time);
  }
  if (end <= time.wall_time) return time.now - (time.wall_time - end);
  if (std::ranges::count(config.revoked_serials, identity.serial) > 0 || is_revoked) return time.now;
  return std::nullopt;
}

// A subscription that was silent before its rejection stays affected until then.
void SubscriptionRecorder::abandon_rejected(const ClockReading& time, const Subscription& subscription) {
  const Record& record = *subscription.record;
  Record abandoned = change_status(record, RecordStatus::kAbandoned);
  if (record.status == RecordStatus::kSilent ||
      *subscription.rejection_time - std::max(subscription.heard_time, listen_time_) > kSilenceTimeout) {
    abandoned.silence =
        std::clamp<Duration>(time.to_wall_time(*subscription.rejection_time) - record.get_end(), 0s, kMaxSilence);
    if (record.receiver_id != 0) abandoned.uncovered_silence = record.uncovered_silence.value_or(kReconnectionTime);
  }
  ledger_.merge(abandoned);
}

void SubscriptionRecorder::review_overdue(const ClockReading& time, const NetworkConfig& config,
                                          const Subscription& subscription) {
  const Record& record = *subscription.record;
  if (record.status != RecordStatus::kOpen) return;
  if (time.now - std::max(subscription.heard_time, listen_time_) > kSilenceTimeout) {
    const bool is_owed = find_feed(time, config, record.subject) == FeedPresence::kPresent;
    ledger_.merge(change_status(record, is_owed ? RecordStatus::kSilent : RecordStatus::kAbandoned));
  } else if (!subscription.edge.empty()) {
    send_(subscription.edge, encode_message(DeliveryAcknowledgement{subscription.peer, record.series.id, 0}));
  }
}

SubscriptionRecorder::ContactStarts SubscriptionRecorder::find_contact_starts(
    Instant now, const std::vector<const Record*>& silent_records) const {
  ContactStarts contact_starts;
  for (const Record* record : silent_records) contact_starts.try_emplace(get_receiver(*record), kOngoing);
  for (const auto& [series, subscription] : subscriptions_) {
    const Record* record = subscription.record.get();
    if (record == nullptr || record->status != RecordStatus::kOpen || now - subscription.heard_time > kOverdueTime)
      continue;
    const auto entry = contact_starts.find(get_receiver(*record));
    if (entry != contact_starts.end()) entry->second = std::min(entry->second, subscription.contact_start);
  }
  return contact_starts;
}

// The next connection of an SRT receiver ends the silence of its last one when the wait for a keyframe is over. Removes
// the records that have such a successor from `silent_records`.
void SubscriptionRecorder::review_reconnections(const ContactStarts& contact_starts,
                                                std::vector<const Record*>& silent_records) {
  // By the start of their first records.
  std::map<Receiver, std::multimap<WallTime, std::pair<std::shared_ptr<const Record>, Subscription*>>> successors;
  for (const Record* record : silent_records) {
    if (record->receiver_id != 0) successors.try_emplace(get_receiver(*record));
  }
  if (successors.empty()) return;
  for (auto& [series, subscription] : subscriptions_) {
    const auto first = subscription.is_replacement ? nullptr : ledger_.find_record({series, 0});
    const auto entry = first != nullptr ? successors.find(get_receiver(*first)) : successors.end();
    if (entry != successors.end()) entry->second.emplace(first->start, std::pair(first, &subscription));
  }
  std::vector<Record> ended_records;
  std::ranges::sort(silent_records, {}, &Record::get_end);
  std::erase_if(silent_records, [&](const Record* record) {
    if (record->receiver_id == 0) return false;
    auto& candidates = successors.at(get_receiver(*record));
    const auto successor = candidates.upper_bound(record->get_end());
    if (successor == candidates.end()) return false;
    // The receiver had another connection before this successor, which review_duplicates has yet to record.
    if (!record->uncovered_silence && contact_starts.at(get_receiver(*record)) + kMaxClockDifference < successor->first)
      return false;
    const auto [first, subscription] = candidates.extract(successor).mapped();
    if (first->status == RecordStatus::kOpen) return true;
    subscription->is_replacement = true;
    ended_records.push_back(change_status(*record, RecordStatus::kAbandoned));
    ended_records.back().silence = std::min(first->get_end() - record->get_end(), kMaxSilence);
    return true;
  });
  for (const Record& record : ended_records) ledger_.merge(record);
}

// A subscriber that is killed and restarted returns as a new subscription, which ends the silence of one old one.
void SubscriptionRecorder::abandon_silent(WallTime now, const std::vector<const Record*>& silent_records) {
  const WallTime first_end = (*std::ranges::min_element(silent_records, {}, &Record::get_end))->get_end();
  std::multimap<std::pair<std::string, std::string>, Subscription*> newcomers;  // By client and feed.
  for (auto& [series, subscription] : subscriptions_) {
    if (subscription.acceptance_time > first_end && subscription.record != nullptr && !subscription.is_replacement &&
        subscription.record->receiver_id == 0)
      newcomers.emplace(std::pair{series.client, subscription.record->subject}, &subscription);
  }
  for (const Record* record : silent_records) {
    const auto [first, last] = newcomers.equal_range({record->series.client, record->subject});
    const auto replacement = std::find_if(first, last, [&](const auto& entry) {
      return record->receiver_id == 0 && entry.second->acceptance_time > record->get_end() &&
             entry.second->record.get() != record;
    });
    Duration silence = now - record->get_end();
    if (replacement != last) {
      silence = *replacement->second->acceptance_time - record->get_end();
      replacement->second->is_replacement = true;
      newcomers.erase(replacement);
    } else if (silence < kMaxSilence) {
      continue;
    }
    Record abandoned = change_status(*record, RecordStatus::kAbandoned);
    abandoned.silence = std::min(silence, kMaxSilence);
    ledger_.merge(abandoned);
  }
}

// While its holder has another subscription of the feed, a silent one may be one that the holder no longer needs. For
// an SRT connection, only another one of the same receiver counts.
void SubscriptionRecorder::review_duplicates(WallTime now, const ContactStarts& contact_starts,
                                             const std::vector<const Record*>& silent_records) {
  std::vector<Record> changed_records;
  for (const Record* record : silent_records) {
    const WallTime contact_start = contact_starts.at(get_receiver(*record));
    if (contact_start == kOngoing) continue;
    const Duration silence = std::clamp<Duration>(now - record->get_end(), 0s, kMaxSilence);
    // Not at the first review, in which the other one may turn out to be its replacement.
    const bool has_ended = record->uncovered_silence && record->receiver_id != 0 && silence >= kDuplicateTimeout;
    if (record->uncovered_silence && !has_ended) continue;
    Record& changed =
        changed_records.emplace_back(change_status(*record, has_ended ? RecordStatus::kAbandoned : record->status));
    if (has_ended) changed.silence = silence;
    changed.uncovered_silence =
        record->uncovered_silence.value_or(std::clamp<Duration>(contact_start - record->get_end(), 0s, silence));
  }
  for (const Record& record : changed_records) ledger_.merge(record);
}

}  // namespace feedrelay
