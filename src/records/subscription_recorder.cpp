#include "records/subscription_recorder.h"

#include <algorithm>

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
constexpr Duration kMaxAge = 10 * 365 * 24h;
// New records per connection, so that one client cannot displace the records of all others. A subscription makes two a
// second at most, and repeats a report that exceeds the limit.
constexpr DataRate kMaxRecordRate{50};
constexpr double kMaxRecordBurst = 1000;

Record change_status(Record record, RecordStatus status) {
  record.status = status;
  return record;
}

bool is_valid_report(const DeliveryReport& report, const NetworkConfig& config) {
  return !report.spans.empty() && report.age <= kMaxAge && config.find_feed(report.feed) != nullptr &&
         std::ranges::all_of(report.spans, [&](const DeliverySpan& span) {
           return 0s <= span.start && span.start <= span.end && span.end <= report.age &&
                  (span.edge.empty() || validate_name(span.edge));
         });
}

}  // namespace

void SubscriptionRecorder::receive_batch(const ClockReading& time, const NetworkConfig& config, const std::string& edge,
                                         const ReportBatch& batch, bool publishes_all) {
  for (const ForwardedReport& forwarded : batch.reports) {
    if (forwarded.message.empty()) end_subscriptions(edge, forwarded);
    const auto report = decode_message<DeliveryReport>(forwarded.message);
    if (report && is_valid_report(*report, config)) record_report(time, edge, forwarded, *report, publishes_all);
  }
}

void SubscriptionRecorder::end_subscriptions(const std::string& edge, const ForwardedReport& notice) {
  const auto& current = ledger_.get_current_records();
  for (auto position = subscriptions_.lower_bound({notice.client, 0});
       position != subscriptions_.end() && position->first.client == notice.client; ++position) {
    const auto record = current.find(position->first);
    if (record != current.end() && position->second.edge == edge)
      ledger_.merge(change_status(*record->second, RecordStatus::kAbandoned));
  }
}

void SubscriptionRecorder::record_report(const ClockReading& time, const std::string& edge,
                                         const ForwardedReport& forwarded, const DeliveryReport& report,
                                         bool publishes_all) {
  const SeriesKey series{forwarded.client, report.subscription_id};
  const auto new_count = std::ranges::count_if(report.spans, [&](const DeliverySpan& span) {
    return ledger_.find_record({series, span.index}) == nullptr;
  });
  if (new_count > 0) {
    RecordLimit& limit = record_limits_[{edge, forwarded.peer}];
    limit.bucket.refill(time.now, kMaxRecordRate, kMaxRecordBurst);
    if (limit.bucket.get_balance() < 0) return;
    limit.bucket.consume(static_cast<double>(new_count));
    limit.use_time = time.now;
  }
  Subscription& subscription = subscriptions_[series];
  // Subscribers' clocks may be wrong, so they report only durations.
  const WallTime acceptance_time = time.wall_time - forwarded.wait - report.age;
  if (!subscription.acceptance_time) subscription.checkpoint_time = time.now;
  if (!subscription.acceptance_time || abs(acceptance_time - *subscription.acceptance_time) > kMaxClockDifference)
    subscription.acceptance_time = acceptance_time;
  subscription.feed = report.feed;
  subscription.edge = edge;
  subscription.peer = forwarded.peer;
  subscription.heard_time = time.now;

  const RecordStatus last_status = report.is_final ? RecordStatus::kFinal : RecordStatus::kOpen;
  for (const DeliverySpan& span : report.spans) {
    const Record record{.series = series,
                        .index = span.index,
                        .status = &span == &report.spans.back() ? last_status : RecordStatus::kClosed,
                        .state = span.state,
                        .subject = report.feed,
                        .region = region_,
                        .node = span.edge.empty() ? edge : span.edge,
                        .start = *subscription.acceptance_time + span.start,
                        .duration = span.end - span.start,
                        .released_packets = span.released_packets,
                        .released_bytes = span.released_bytes,
                        .gap_packets = span.gap_packets};
    ledger_.update(record);
  }
  // Every gateway writes checkpoints, because other regions copy from any of them.
  const Duration interval = std::min(kCheckpointSpacing * std::ssize(subscriptions_), kMaxCheckpointInterval);
  if (publishes_all || time.now - subscription.checkpoint_time >= interval) {
    subscription.checkpoint_time = time.now;
    ledger_.publish({series, report.spans.back().index});
  }
  if (is_leader_) acknowledge_spans(time.now, report, subscription);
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

void SubscriptionRecorder::review(const ClockReading& time, const NetworkConfig& config, bool is_leader) {
  is_leader_ = is_leader;
  const auto& current = ledger_.get_current_records();
  std::erase_if(subscriptions_, [&](const auto& entry) {
    return time.now - entry.second.heard_time > 2 * kSilenceTimeout && !current.contains(entry.first);
  });
  std::erase_if(record_limits_, [&](const auto& entry) {
    return time.now - entry.second.use_time > 2 * kMaxRecordRate.get_duration(kMaxRecordBurst);
  });
  if (!is_leader) return;
  std::vector<Record> changed;
  for (const auto& [series, record] : current) {
    if (record->is_event() || record->region != region_) continue;
    const auto [position, is_new] = subscriptions_.try_emplace(series);
    if (is_new) position->second.heard_time = time.now;
    if (std::optional<Record> next = review_subscription(time, *record, position->second)) {
      // The reports of a feed that has left the configuration are ignored.
      if (config.find_feed(record->subject) == nullptr) next->status = RecordStatus::kAbandoned;
      changed.push_back(std::move(*next));
    }
  }
  for (const Record& record : changed) ledger_.merge(record);
}

std::optional<Record> SubscriptionRecorder::review_subscription(const ClockReading& time, const Record& record,
                                                                Subscription& subscription) {
  // A record that grows without a report comes from another gateway.
  const WallTime previous_end = std::exchange(subscription.record_end, record.get_end());
  if (previous_end != WallTime{} && previous_end != record.get_end()) subscription.heard_time = time.now;

  if (record.status == RecordStatus::kSilent) {
    const std::optional<WallTime> replacement_time = take_replacement(record);
    if (!replacement_time && time.wall_time - record.get_end() < kMaxSilence) return std::nullopt;
    Record abandoned = change_status(record, RecordStatus::kAbandoned);
    abandoned.silence = std::min(replacement_time.value_or(time.wall_time) - record.get_end(), kMaxSilence);
    return abandoned;
  }
  const Duration silence = time.now - std::max(subscription.heard_time, listen_time_);
  if (silence > kSilenceTimeout) return change_status(record, RecordStatus::kSilent);
  if (silence > kOverdueTime && !subscription.edge.empty())
    send_(subscription.edge, encode_message(DeliveryAcknowledgement{subscription.peer, record.series.id, 0}));
  return std::nullopt;
}

// A subscriber that is killed and restarted returns as a new subscription. Returns when that was accepted.
std::optional<WallTime> SubscriptionRecorder::take_replacement(const Record& silent) {
  const std::string& client = silent.series.client;
  for (auto position = subscriptions_.lower_bound({client, 0});
       position != subscriptions_.end() && position->first.client == client; ++position) {
    Subscription& other = position->second;
    if (other.acceptance_time > silent.get_end() && !other.is_replacement && other.feed == silent.subject &&
        position->first.id != silent.series.id) {
      other.is_replacement = true;
      return other.acceptance_time;
    }
  }
  return std::nullopt;
}

}  // namespace feedrelay
