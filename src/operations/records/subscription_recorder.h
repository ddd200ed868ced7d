// Turns the delivery reports that reach a gateway into records, and marks the subscriptions that stop reporting.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>
#include <string>
#include <tuple>

#include "core/config/network_config.h"
#include "operations/records/edge_shortages.h"
#include "operations/records/ledger.h"
#include "operations/records/record_messages.h"
#include "operations/records/record_quota.h"
#include "operations/records/split_requests.h"

namespace feedrelay {

// Applies its amendment to `identity`, and returns true if a signed revocation or suspension applies to it.
using RevocationCheck = std::function<bool(Identity& identity)>;

enum class FeedPresence : uint8_t { kUnknown, kPresent, kRemoved };

// What the records show of a feed that the configuration lacks. This gateway may have missed the reload that added it.
using FeedLookup = std::function<FeedPresence(const std::string& feed, WallTime now)>;

class SubscriptionRecorder {
 public:
  // Includes several requests for the overdue report, so that ordinary loss marks nobody.
  static constexpr Duration kSilenceTimeout = kDeliveryReportInterval + 2s;

  SubscriptionRecorder(Ledger& ledger, std::string region, SendToNode send)
      : ledger_(ledger), region_(std::move(region)), send_(std::move(send)) {}

  // `publishes_all` is for an edge that the leader does not hear. Every report is then a change of the ledger, and not
  // only those that change a state, and this gateway acknowledges them.
  void receive_batch(const ClockReading& time, const NetworkConfig& config, const std::string& edge,
                     const ReportBatch& batch, bool publishes_all);
  void receive_shortages(Instant now, const std::string& edge, const EdgeShortages& message) {
    shortages_.receive_shortages(now, edge, message);
  }
  // Call it several times a second. Only the region's leader marks silence.
  void review(const ClockReading& time, const NetworkConfig& config, bool is_leader);
  // Call it once the ledger has been copied from the peers. Until then, or for kMaxDeferralTime, the reports with
  // finished spans wait, because a peer may have dated those.
  void end_deferral() { deferral_end_ = kLongAgo; }
  // True if an open subscription is known only from other nodes' records.
  bool has_unheard_subscription() const;
  // This node could not have received reports until now.
  void restart_timeouts(Instant now) { listen_time_ = now; }
  // The leader has the subscribers close their spans that began before `time`. Call it before each review.
  void set_split_time(WallTime time) { split_selector_ = {ledger_, time}; }
  void set_revocation_check(RevocationCheck is_revoked) { is_revoked_ = std::move(is_revoked); }
  void set_feed_lookup(FeedLookup find_feed) { find_recorded_feed_ = std::move(find_feed); }

 private:
  struct Subscription {
    Instant heard_time;
    std::shared_ptr<Record> record;  // The current one. Null once the subscription has ended.
    WallTime record_end;             // At heard_time.
    Instant checkpoint_time;
    std::optional<WallTime> acceptance_time;  // Unset if only other gateways have heard the subscriber.
    std::string edge;
    PeerId peer{};
    WallTime contact_start;  // It has reported without a silence since then.
    // The spans before this index have been recorded since closed_time.
    uint32_t closed_end = 0;
    Instant closed_time;
    std::optional<Instant> rejection_time;  // When its rights ended, by its edge or by its certificate.
    bool is_replacement = false;            // It has ended the silence of an earlier subscription.
  };
  struct DeferredReport {
    Instant arrival_time;
    std::string edge;
    ForwardedReport forwarded;
    bool publishes_all = false;
  };
  struct Silence {
    WallTime end;
    std::optional<WallTime> uncovered_end{};
  };

  // By client, feed and Record::receiver_id: since when one of its subscriptions has been reporting, or kOngoing.
  using ContactStarts = std::map<std::tuple<std::string_view, std::string_view, uint32_t>, WallTime>;

  Silence find_silence(WallTime now, const SeriesKey& series, const DeliveryReport& report) const;
  WallTime find_acceptance_time(WallTime report_time, Duration delay, const SeriesKey& series,
                                const DeliveryReport& report) const;
  std::optional<WallTime> find_recorded_acceptance_time(const SeriesKey& series, const DeliveryReport& report) const;
  FeedPresence find_feed(const ClockReading& time, const NetworkConfig& config, const std::string& feed) const;
  bool must_defer(Instant now, const ForwardedReport& forwarded, const DeliveryReport& report);
  void receive_deferred_reports(const ClockReading& time, const NetworkConfig& config);
  bool is_checkpoint_due(Instant now, const Subscription& subscription) const;
  bool extend_record(Instant now, const ForwardedReport& forwarded, const DeliveryReport& report);
  bool is_confirmed(const ClockReading& time, Duration delay, const std::string& edge, const DeliverySpan& span,
                    const Record& record) const;
  bool is_within_edge_shortage(const ClockReading& time, Duration delay, const Record& record) const;
  void record_report(const ClockReading& time, Duration delay, const std::string& edge,
                     const ForwardedReport& forwarded, const DeliveryReport& report, bool publishes_all);
  void record_last_releases(const ClockReading& time, Duration delay, const std::string& edge,
                            const ForwardedReport& forwarded, DeliveryReport report, bool publishes_all);
  void acknowledge_spans(Instant now, const DeliveryReport& report, Subscription& subscription);
  void request_split(const Record& record, const Subscription& subscription) const;
  void apply_changes(Instant now);
  std::optional<Instant> find_rights_end(const ClockReading& time, const NetworkConfig& config,
                                         const Record& record) const;
  void abandon_rejected(const ClockReading& time, const Subscription& subscription);
  void review_overdue(const ClockReading& time, const NetworkConfig& config, const Subscription& subscription);
  ContactStarts find_contact_starts(Instant now, const std::vector<const Record*>& silent_records) const;
  void review_reconnections(const ContactStarts& contact_starts, std::vector<const Record*>& silent_records);
  void abandon_silent(WallTime now, const std::vector<const Record*>& silent_records);
  void review_duplicates(WallTime now, const ContactStarts& contact_starts,
                         const std::vector<const Record*>& silent_records);

  Ledger& ledger_;
  std::string region_;
  SendToNode send_;
  RevocationCheck is_revoked_;
  FeedLookup find_recorded_feed_;
  absl::flat_hash_map<SeriesKey, Subscription> subscriptions_;
  uint64_t applied_change_ = 0;
  std::set<std::tuple<std::string, std::string, PeerId>>
      rejected_clients_;  // With their connections, since the last review.
  std::vector<DeferredReport> deferred_reports_;
  Instant deferral_end_ = kNever;  // kNever before the first deferral.
  RecordQuota quota_;
  ShortageLog shortages_;
  Instant listen_time_ = kLongAgo;
  SplitSelector split_selector_;
  bool is_leader_ = false;
};

}  // namespace feedrelay
